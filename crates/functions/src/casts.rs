//! What a value needs before Arrow casts it: to be handed over in a form that Arrow gets right, and, if the script did
//! not ask for the cast, to be checked for anything that the cast would lose.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayData, ArrayRef, AsArray, NullArray, make_array, new_empty_array};
use datafusion::arrow::compute::kernels::cmp::distinct;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Fields, Float64Type, Int64Type, TimeUnit};
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::common::{Result, ScalarValue, exec_err, plan_err};
use datafusion::functions::datetime::to_local_time;
use datafusion::logical_expr::{Expr, ScalarFunctionArgs, lit};

use crate::intervals::AS_INTERVAL;
use crate::numbers::{DECIMAL_AS_DOUBLE, NEAREST_WHOLE};
use crate::precision::digits_and_scale;
use crate::simple::{Body::Arrays, Naming, Simple, as_first, cast};
use crate::texts::{
    LIST_AS_TEXT, TIME_AS_TEXT, TIME_OF_DAY, WITH_SECONDS, WITH_UNITS, WITHOUT_EXPONENT, WITHOUT_FRACTION,
    WITHOUT_SEPARATORS, WRITTEN_DAY, without_exponent,
};
use crate::times::{TIMESTAMP, UTC, tick_of};

pub(crate) const ALL: [Simple; 6] =
    [PREPARED_ITEMS, HELD_BY_DOUBLE, UNCHANGED_BY_CAST, WITHOUT_VALUES, WHOLE_MICROSECONDS, NEAREST_FLOAT];

/// `value`, made ready for a cast. Arrow's casts cut off a fraction where DuckDB's and PostgreSQL's round, and spell
/// times in another way.
pub fn prepared(value: Expr, from: &DataType, to: &DataType) -> Result<Expr> {
    Ok(match preparation(from, to) {
        Some(function) => function.call([value]),
        None if respelled(from, to)? != *from
            || from.is_nested() && has_part(from, to, |from, to| drops_zone(from, to) || nests_text(from, to))
            || has_part(from, to, |from, to| preparation(from, to).is_some() || is_coarser(from, to)) =>
        {
            PREPARED_ITEMS.call([value, any_value_of(to)?])
        }
        None => value,
    })
}

/// A constant that tells a function a type. It is not NULL where that can be helped, which would make the call nullable.
fn any_value_of(data_type: &DataType) -> Result<Expr> {
    // DataFusion panics as it makes a default map.
    fn has_map(data_type: &DataType) -> bool {
        let has_inner = |fields: Vec<(FieldRef, DataType)>| fields.iter().any(|(_, inner)| has_map(inner));
        matches!(data_type, DataType::Map(..)) || paired_fields(data_type, data_type).is_some_and(has_inner)
    }
    if has_map(data_type) { ScalarValue::try_new_null(data_type) } else { ScalarValue::new_default(data_type) }.map(lit)
}

fn preparation(from: &DataType, to: &DataType) -> Option<Simple> {
    Some(match (from, to) {
        (DataType::Decimal128(_, 1..) | DataType::Decimal256(_, 1..), _) if to.is_integer() => NEAREST_WHOLE,
        (DataType::Decimal128(16.., 1..), DataType::Float64) => DECIMAL_AS_DOUBLE,
        _ if from.is_floating() && to.is_integer() => NEAREST_WHOLE,
        _ if from.is_string() && to.is_integer() => WITHOUT_FRACTION,
        _ if from.is_string() && to.is_decimal() => WITHOUT_EXPONENT,
        _ if from.is_string() && to.is_floating() => WITHOUT_SEPARATORS,
        (_, DataType::Timestamp(..)) if from.is_string() => WITH_SECONDS,
        (_, DataType::Date32) if from.is_string() => WRITTEN_DAY,
        (_, DataType::Time32(_) | DataType::Time64(_)) if from.is_string() => TIME_OF_DAY,
        (_, DataType::Interval(_)) if from.is_string() => WITH_UNITS,
        (DataType::Timestamp(..) | DataType::Time32(_) | DataType::Time64(_), _) if to.is_string() => TIME_AS_TEXT,
        _ if from.is_list() && to.is_string() => LIST_AS_TEXT,
        (DataType::Duration(_), DataType::Interval(_)) => AS_INTERVAL,
        _ => return None,
    })
}

fn is_coarser(from: &DataType, to: &DataType) -> bool {
    matches!((from, to), (DataType::Timestamp(given, _), DataType::Timestamp(kept, _)) if given > kept)
}

/// Prepares what is inside a list or a struct, or needs to know its new unit. The second argument is any value of the type that is cast to.
const PREPARED_ITEMS: Simple = Simple {
    name: "prepared_items",
    naming: Naming::Argument,
    result: |arguments| {
        let [from, to] = arguments else { return None };
        respelled(map_parts(&new_empty_array(from), to, prepare_item).ok()?.data_type(), to).ok()
    },
    body: Arrays(|values, _| {
        let to = values[1].data_type();
        let prepared = map_parts(&values[0], to, prepare_item)?;
        Ok(make_array(renamed(prepared.to_data(), &respelled(prepared.data_type(), to)?)?))
    }),
};

fn drops_zone(from: &DataType, to: &DataType) -> bool {
    matches!((from, to), (DataType::Timestamp(_, Some(zone)), DataType::Timestamp(_, None)) if &**zone != UTC)
}

/// Whether text is cast to a list or a struct. Only NULL can be, as a file's column is text if it has no value.
pub fn nests_text(from: &DataType, to: &DataType) -> bool {
    from.is_string() && to.is_nested()
}

/// A time that loses its zone goes by that zone's clocks, as one that is not nested does.
fn prepare_item(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    if nests_text(values.data_type(), to) {
        return as_nulls(values).map_or_else(|| exec_err!("text cannot be cast to {to}, unless it is NULL"), Ok);
    }
    let (DataType::Timestamp(unit, _), true) = (values.data_type(), drops_zone(values.data_type(), to)) else {
        return prepare(values, to);
    };
    let field = |data_type| Arc::new(Field::new("time", data_type, true));
    let local = to_local_time().invoke_with_args(ScalarFunctionArgs {
        args: vec![values.clone().into()],
        arg_fields: vec![field(values.data_type().clone())],
        number_rows: values.len(),
        return_field: field(DataType::Timestamp(*unit, None)),
        config_options: Arc::default(),
    })?;
    prepare(&local.into_array(values.len())?, to)
}

/// `from`, with each field named as its namesake in `to` is. The cast goes by exact names, and gives NULL for one that it misses.
fn respelled(from: &DataType, to: &DataType) -> Result<DataType> {
    let respell = |field: &FieldRef, to: &FieldRef| {
        Result::<_>::Ok((**field).clone().with_data_type(respelled(field.data_type(), to.data_type())?))
    };
    let (DataType::Struct(given), DataType::Struct(wanted)) = (from, to) else {
        let mut result = from.clone();
        if let Some((items, to)) = items_of(&mut result).zip(items_of(&mut to.clone())) {
            *items = respell(items, to)?.into();
        }
        return Ok(result);
    };
    let mut fields = given.to_vec();
    for (at, field) in given.iter().enumerate() {
        let Some(to) = namesake(field, given, wanted) else { continue };
        if to.name() != field.name() && fields.iter().any(|other| other.name() == to.name()) {
            return plan_err!("several fields are named {} but for their case; quote the one that you mean", to.name());
        }
        fields[at] = respell(field, to)?.with_name(to.name()).into();
    }
    Ok(DataType::Struct(fields.into()))
}

/// The field that one of the `given` is cast to: that of its very name, or else one in another case that has no such source.
pub fn namesake<'a>(field: &FieldRef, given: &Fields, wanted: &'a Fields) -> Option<&'a FieldRef> {
    let is_alike = |it: &&FieldRef| it.name().to_lowercase() == field.name().to_lowercase();
    let in_other_case = || wanted.iter().filter(is_alike).find(|it| given.find(it.name()).is_none());
    wanted.find(field.name()).map(|(_, found)| found).or_else(in_other_case)
}

/// The same values, as a type that differs only in the names of its fields.
fn renamed(values: ArrayData, to: &DataType) -> Result<ArrayData> {
    let Some(fields) = paired_fields(to, to).filter(|_| values.data_type() != to) else { return Ok(values) };
    let children =
        values.child_data().iter().zip(fields).map(|(it, (field, _))| renamed(it.clone(), field.data_type()));
    let children = children.collect::<Result<_>>()?;
    Ok(values.into_builder().data_type(to.clone()).child_data(children).build()?)
}

/// The same for values that are at hand, and not nested.
pub fn prepare(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    match preparation(values.data_type(), to) {
        Some(Simple { result, body: Arrays(body), .. }) if let Some(result) = result(&[values.data_type().clone()]) => {
            body(std::slice::from_ref(values), &result)
        }
        // Arrow cuts towards 1970, which moves an earlier time up.
        _ if is_coarser(values.data_type(), to) => {
            let (ticks, unit) = (cast(values, &DataType::Int64)?, (tick_of(to) / tick_of(values.data_type())) as i64);
            let floor = |ticks: i64| ticks.saturating_sub(ticks.rem_euclid(unit));
            cast(&(Arc::new(ticks.as_primitive::<Int64Type>().unary::<_, Int64Type>(floor)) as _), values.data_type())
        }
        _ => Ok(values.clone()),
    }
}

/// `value`, which fails the job if a cast to `to` would change it.
pub fn checked(value: Expr, from: &DataType, to: &DataType) -> Result<Expr> {
    Ok(match has_part(from, to, may_lose) {
        true => UNCHANGED_BY_CAST.call([value, any_value_of(to)?]),
        false => value,
    })
}

/// Whether the cast can give another value. One that is merely out of range fails by itself.
fn may_lose(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        _ if let Some(kept) = scale(to) => {
            from.is_string() || from.is_floating() || scale(from).is_some_and(|given| given > kept)
        }
        (DataType::Int64 | DataType::UInt64, DataType::Float64) => true,
        (DataType::Float64, DataType::Float32) => true,
        (_, DataType::Float32) => from.is_integer() && from.primitive_width() > Some(2),
        _ if is_coarser(from, to) => true,
        (DataType::Timestamp(..), DataType::Date32) => true,
        (_, DataType::Date32 | DataType::Timestamp(TimeUnit::Second | TimeUnit::Millisecond, _)) => from.is_string(),
        _ => false,
    }
}

/// The digits after the point, of an exact number.
pub fn scale(data_type: &DataType) -> Option<i8> {
    digits_and_scale(data_type).map(|(_, scale)| scale).or(data_type.is_integer().then_some(0))
}

pub const UNCHANGED_BY_CAST: Simple = Simple {
    name: "unchanged_by_cast",
    naming: Naming::Argument,
    result: as_first,
    body: Arrays(|values, _| map_parts(&values[0], values[1].data_type(), refuse_changes)),
};

fn refuse_changes(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let first_changed = |values: &ArrayRef| {
        let returned = cast(&cast(values, to)?, values.data_type())?;
        Result::<_>::Ok(distinct(values, &returned)?.values().set_indices().next())
    };
    let changed = match scale(to) {
        _ if !may_lose(values.data_type(), to) => None,
        Some(scale) if values.data_type().is_string() => {
            let is_too_fine = |text: &str| {
                let plain = without_exponent(text.trim());
                plain.split_once('.').is_some_and(|(_, last)| last.trim_end_matches('0').len() as i64 > scale.into())
            };
            cast(values, &DataType::Utf8)?.as_string::<i32>().iter().position(|text| text.is_some_and(is_too_fine))
        }
        None if values.data_type().is_string() => first_changed(&cast(&prepare(values, to)?, &TIMESTAMP)?)?,
        _ => first_changed(values)?,
    };
    let Some(row) = changed else { return Ok(values.clone()) };
    let value = array_value_to_string(values, row)?;
    exec_err!("'{value}' is needed as {to} here, which cannot hold all of it; CAST it to the type that you mean")
}

/// A double keeps any number of so many digits.
const DOUBLE_DIGITS: usize = f64::DIGITS as usize;

/// `value`, which fails the job if a cast to `to` makes a double of a decimal that has more digits than that keeps.
pub fn held_by_double(value: Expr, from: &DataType, to: &DataType) -> Result<Expr> {
    Ok(if has_part(from, to, may_round) { HELD_BY_DOUBLE.call([value, any_value_of(to)?]) } else { value })
}

fn may_round(from: &DataType, to: &DataType) -> bool {
    to.is_floating() && digits_and_scale(from).is_some_and(|(digits, _)| usize::from(digits) > DOUBLE_DIGITS)
}

pub const HELD_BY_DOUBLE: Simple = Simple {
    name: "held_by_double",
    naming: Naming::Argument,
    result: as_first,
    body: Arrays(|values, _| map_parts(&values[0], values[1].data_type(), refuse_long_decimals)),
};

fn refuse_long_decimals(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    if !may_round(values.data_type(), to) {
        return Ok(values.clone());
    }
    let is_long = |text: &&str| {
        let written = if text.contains('.') { text.trim_end_matches('0') } else { text };
        written.bytes().filter(u8::is_ascii_digit).skip_while(|it| *it == b'0').count() > DOUBLE_DIGITS
    };
    match cast(values, &DataType::Utf8)?.as_string::<i32>().iter().flatten().find(is_long) {
        Some(long) => exec_err!(
            "{long} meets a double on its way into the table, and has more digits than a double keeps; \
            CAST the double to its column's type, or the decimal to DOUBLE if it may be rounded"
        ),
        None => Ok(values.clone()),
    }
}

/// `value`, whose parts have the type NULL where `to` has. It fails the job if one of those has a value.
pub fn without_values(value: Expr, to: &DataType, column: &str) -> Result<Expr> {
    Ok(WITHOUT_VALUES.call([value, any_value_of(to)?, lit(column)]))
}

const WITHOUT_VALUES: Simple = Simple {
    name: "without_values",
    naming: Naming::Argument,
    result: |arguments| {
        Some(map_parts(&new_empty_array(arguments.first()?), arguments.get(1)?, drop_type).ok()?.data_type().clone())
    },
    body: Arrays(|values, _| {
        map_parts(&values[0], values[1].data_type(), drop_type).or_else(|_| {
            exec_err!(
                "{} had no value in the rows that were sampled, but has one later; declare the file's columns, or CAST it",
                array_value_to_string(&values[2], 0)?
            )
        })
    }),
};

fn drop_type(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    // A CSV file may write a missing number as `""`.
    let is_blank = |text: Option<&str>| text.is_none_or(|it| it.trim().is_empty());
    match values.as_string_opt::<i32>() {
        _ if !to.is_null() => Ok(values.clone()),
        Some(texts) if texts.iter().all(is_blank) => Ok(Arc::new(NullArray::new(values.len()))),
        _ => as_nulls(values).map_or_else(|| exec_err!("it has a value"), Ok),
    }
}

fn as_nulls(values: &ArrayRef) -> Option<ArrayRef> {
    (values.logical_null_count() == values.len()).then(|| Arc::new(NullArray::new(values.len())) as _)
}

/// The text of a time, which fails the job if it has digits that a table's timestamp would lose.
pub const WHOLE_MICROSECONDS: Simple = Simple {
    name: "whole_microseconds",
    naming: Naming::Argument,
    result: as_first,
    body: Arrays(|values, _| {
        let is_too_fine = |text: &&str| {
            let fraction = text.rsplit_once('.').map_or("", |(_, fraction)| fraction);
            fraction.bytes().take_while(u8::is_ascii_digit).skip(6).any(|digit| digit != b'0')
        };
        match cast(&values[0], &DataType::Utf8)?.as_string::<i32>().iter().flatten().find(is_too_fine) {
            Some(text) => exec_err!("'{text}' is finer than a table's microseconds; cast it to TIMESTAMP in the query"),
            None => Ok(values[0].clone()),
        }
    }),
};

/// A double that is written as some FLOAT is, such as 0.1, becomes exactly that FLOAT. Any other stays as it is.
pub const NEAREST_FLOAT: Simple = Simple {
    name: "nearest_float",
    naming: Naming::Argument,
    result: |_| Some(DataType::Float64),
    body: Arrays(|values, doubles| {
        let nearest = |double: f64| match double as f32 {
            float if float.to_string().parse() == Ok(double) => float.into(),
            _ => double,
        };
        Ok(Arc::new(cast(&values[0], doubles)?.as_primitive::<Float64Type>().unary::<_, Float64Type>(nearest)))
    }),
};

/// The field of the items of a list, or of the entries of a map.
pub fn items_of(data_type: &mut DataType) -> Option<&mut FieldRef> {
    match data_type {
        DataType::List(items)
        | DataType::LargeList(items)
        | DataType::FixedSizeList(items, _)
        | DataType::Map(items, _) => Some(items),
        _ => None,
    }
}

/// The fields inside `from`, each with the type that a cast gives it. `None` unless both types nest in the same way.
fn paired_fields(from: &DataType, to: &DataType) -> Option<Vec<(FieldRef, DataType)>> {
    let (DataType::Struct(given), DataType::Struct(wanted)) = (from, to) else {
        return Some(vec![(items_of(&mut from.clone())?.clone(), items_of(&mut to.clone())?.data_type().clone())]);
    };
    let wanted = |field: &FieldRef| namesake(field, given, wanted).unwrap_or(field).data_type().clone();
    Some(given.iter().map(|field| (field.clone(), wanted(field))).collect())
}

/// Whether a cast, or one that it makes inside a list or a struct, passes `test`.
pub fn has_part(from: &DataType, to: &DataType, test: fn(&DataType, &DataType) -> bool) -> bool {
    match paired_fields(from, to) {
        Some(fields) => fields.iter().any(|(field, to)| has_part(field.data_type(), to, test)),
        None => test(from, to),
    }
}

/// Changes the values that are innermost in lists and structs, each with the type that it has in `to`.
pub(crate) fn map_parts(
    values: &ArrayRef,
    to: &DataType,
    change: fn(&ArrayRef, &DataType) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let Some(pairs) = paired_fields(values.data_type(), to) else { return change(values, to) };
    let data = values.to_data();
    let (mut fields, mut children) = (Vec::new(), Vec::new());
    for ((mut field, to), child) in pairs.into_iter().zip(data.child_data()) {
        let child = map_parts(&make_array(child.clone()), &to, change)?;
        Arc::make_mut(&mut field).set_data_type(child.data_type().clone());
        fields.push(field);
        children.push(child.to_data());
    }
    let mut data_type = values.data_type().clone();
    match items_of(&mut data_type) {
        Some(items) => *items = fields.remove(0),
        None => data_type = DataType::Struct(Fields::from(fields)),
    }
    Ok(make_array(data.into_builder().data_type(data_type).child_data(children).build()?))
}
