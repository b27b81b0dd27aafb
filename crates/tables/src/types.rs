//! The types that tables have, and the casts that bring a file's columns to them. A cast never makes up a value.

use std::borrow::Borrow;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, IntervalMonthDayNanoArray, ListArray, MapArray, StringArray, StructArray,
    TimestampNanosecondArray, new_null_array,
};
use arrow::compute::CastOptions;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, IntervalMonthDayNano, TimeUnit};
use datafusion::common::exec_err;
use datafusion::common::nested_struct::cast_column;
use datafusion::common::utils::datafusion_strsim::normalized_levenshtein;
use datafusion::error::Result;
use datafusion::logical_expr::binary::type_union_resolution;

use crate::encoded::{expanded, is_encoded};

/// How Parquet stores a UUID. Tables have it as text, as `uuid()` and files of text do.
pub(crate) const UUID: DataType = DataType::FixedSizeBinary(16);

/// Options for a cast that fails where Arrow would otherwise put a NULL.
pub(crate) fn strictly() -> CastOptions<'static> {
    CastOptions { safe: false, ..CastOptions::default() }
}

/// The one type that tables use for this kind of value. It has no views, dictionaries or large offsets, and no metadata.
pub(crate) fn plain(data_type: &DataType) -> DataType {
    use DataType::*;
    let child = |field: &FieldRef| Arc::new(Field::new(field.name(), plain(field.data_type()), true));
    match data_type {
        Float16 => Float32,
        Utf8View | LargeUtf8 => Utf8,
        BinaryView | LargeBinary => Binary,
        Dictionary(_, values) => plain(values),
        RunEndEncoded(_, values) => plain(values.data_type()),
        Decimal32(precision, scale) | Decimal64(precision, scale) => Decimal128(*precision, *scale),
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
            DataType::new_list(plain(item.data_type()), true)
        }
        Struct(fields) => Struct(fields.iter().map(child).collect()),
        Map(entries, _) => match entries.data_type() {
            Struct(pair) => map_of(plain(pair[0].data_type()), plain(pair[1].data_type())),
            _ => data_type.clone(),
        },
        _ => data_type.clone(),
    }
}

/// The type in which a query's result has such values. Rows of a dictionary or a view share their values, and so may take
/// any amount of memory once they are sliced or copied. Many drivers cannot read them either.
pub fn unshared(data_type: &DataType) -> DataType {
    fn shares(data_type: &DataType) -> bool {
        use DataType::*;
        match data_type {
            Utf8View | BinaryView | Dictionary(..) | RunEndEncoded(..) | ListView(_) | LargeListView(_) => true,
            List(item) | LargeList(item) | FixedSizeList(item, _) | Map(item, _) => shares(item.data_type()),
            Struct(fields) => fields.iter().any(|field| shares(field.data_type())),
            _ => false,
        }
    }
    if shares(data_type) { plain(data_type) } else { data_type.clone() }
}

pub(crate) fn map_of(key: DataType, value: DataType) -> DataType {
    let pair = vec![Field::new("key", key, false), Field::new("value", value, true)];
    DataType::Map(Arc::new(Field::new_struct("entries", pair, false)), false)
}

/// Finds a field by its exact name, or else in any case, since SQL lowers names and files often do not.
pub(crate) fn find(fields: &[impl Borrow<Field>], name: &str) -> Option<usize> {
    let names = || fields.iter().map(|field| field.borrow().name());
    names().position(|other| other == name).or_else(|| names().position(|other| is_same_name(other, name)))
}

/// Whether two names differ at most in case, in any alphabet.
pub(crate) fn is_same_name(first: &str, second: &str) -> bool {
    let [ours, theirs] = [first, second].map(|name| name.chars().flat_map(char::to_lowercase));
    first.eq_ignore_ascii_case(second) || !first.is_ascii() && ours.eq(theirs)
}

/// What is left of a name without its case and its punctuation.
pub(crate) fn letters(name: &str) -> String {
    name.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "")
}

/// Whether two names differ at most in case and in how they join their words, as `user_id` and `userId` do. `_id` is not `id`.
pub(crate) fn is_respelled(first: &str, second: &str) -> bool {
    let [ours, theirs] = [first, second].map(|name| {
        let kept = name.bytes().enumerate().filter(|(at, byte)| *at == 0 || !b"_- ".contains(byte));
        kept.map(|(_, byte)| byte.to_ascii_lowercase())
    });
    ours.eq(theirs)
}

/// Where the file lacks this one of the `declared` fields, or a part of it, and has an undeclared name that is nearly the same.
/// Each is a path, in lower case and without lists, and the words for its problem.
pub(crate) fn misspellings(field: &Field, declared: &Fields, stored: &Fields) -> Vec<(String, String)> {
    fn within(declared: &DataType, stored: &DataType) -> Vec<(String, String)> {
        use DataType::*;
        match (declared, stored) {
            (Struct(declared), Struct(stored)) => {
                declared.iter().flat_map(|it| misspellings(it, declared, stored)).collect()
            }
            (List(declared), List(stored) | LargeList(stored)) => within(declared.data_type(), stored.data_type()),
            _ => Vec::new(),
        }
    }
    let name = field.name();
    if let Some(at) = find(stored, name) {
        let inner = within(field.data_type(), stored[at].data_type()).into_iter();
        return inner.map(|(path, problem)| (format!("{}.{path}", name.to_lowercase()), problem)).collect();
    }
    let remedy = "declare that in its place, or beside it if they are two columns";
    let other = stored.iter().map(|it| it.name()).find(|it| is_near_name(name, it) && find(declared, it).is_none());
    Vec::from_iter(other.map(|other| (name.to_lowercase(), format!("it has no {name}, but it has {other}: {remedy}"))))
}

/// As `user_id` and `userId` are, or `amount` and `ammount`. But `line1` and `line2` are two columns.
fn is_near_name(first: &str, second: &str) -> bool {
    let [ours, theirs] = [first, second].map(|name| name.chars().filter(char::is_ascii_digit));
    ours.eq(theirs) && normalized_levenshtein(&letters(first), &letters(second)) > 0.75
}

/// Finds the stored field for one of the `wanted`. Of the columns `a` and `A`, a file with only `a` lacks the other.
pub(crate) fn find_stored(stored: &Fields, wanted: &Fields, name: &str) -> Option<usize> {
    find(stored, name).filter(|&at| stored[at].name() == name || wanted.find(stored[at].name()).is_none())
}

/// Adds another file's columns to `fields`, and widens those that both have.
pub(crate) fn merge(fields: &mut Vec<Field>, more: &Fields) -> Result<(), String> {
    for field in more {
        let (name, new) = (field.name(), plain(field.data_type()));
        // Names that differ only in case are one column, unless a file has both.
        let known = find(fields, name).map(|at| &mut fields[at]);
        match known.filter(|known| known.name() == name || more.find(known.name()).is_none()) {
            None => fields.push(Field::new(name, new, true)),
            Some(known) => {
                let conflict = || format!("column {name} is {new} here, but {} in other files", known.data_type());
                known.set_data_type(widen(known.data_type(), &new).ok_or_else(conflict)?);
            }
        }
    }
    Ok(())
}

/// The `known` fields, with a file's type wherever they have none.
pub(crate) fn with_missing_types(known: &Fields, stored: &Fields) -> Fields {
    fn within(known: &DataType, stored: &DataType) -> DataType {
        use DataType::*;
        match (known, stored) {
            (Null, _) => plain(stored),
            (Struct(known), Struct(stored)) => Struct(with_missing_types(known, stored)),
            (List(known), List(stored)) => DataType::new_list(within(known.data_type(), stored.data_type()), true),
            (Map(known, _), Map(stored, _))
                if let (Struct(known), Struct(stored)) = (known.data_type(), stored.data_type()) =>
            {
                let [key, value] = [0, 1].map(|at| within(known[at].data_type(), stored[at].data_type()));
                map_of(key, value)
            }
            _ => known.clone(),
        }
    }
    let typed = |field: &FieldRef| {
        let may_lack = field.data_type().is_null() || field.data_type().is_nested();
        match may_lack.then(|| find_stored(stored, known, field.name())).flatten() {
            Some(at) => Arc::new(Field::new(field.name(), within(field.data_type(), stored[at].data_type()), true)),
            None => field.clone(),
        }
    };
    known.iter().map(typed).collect()
}

/// Whether a file has values where the `sampled` type is `Null`, and they are of another kind than the table has `guessed`.
pub(crate) fn belies_guess(column: &ArrayRef, sampled: &DataType, guessed: &DataType) -> bool {
    use DataType::*;
    let inner = |column: &ArrayRef, sampled: &FieldRef, guessed: &FieldRef| {
        belies_guess(column, sampled.data_type(), guessed.data_type())
    };
    match (column.data_type(), sampled, guessed) {
        (stored, Null, _) => {
            let is_same = plain(stored) == *guessed || stored.is_integer() && guessed.is_integer();
            !is_same && column.logical_null_count() < column.len()
        }
        (Struct(stored), Struct(sampled), Struct(guessed)) => sampled.iter().zip(guessed).any(|(field, guessed)| {
            find_stored(stored, sampled, field.name())
                .is_some_and(|at| inner(column.as_struct().column(at), field, guessed))
        }),
        (List(_), List(sampled), List(guessed)) => inner(column.as_list::<i32>().values(), sampled, guessed),
        (Map(..), Map(sampled, _), Map(guessed, _))
            if let (Struct(sampled), Struct(guessed)) = (sampled.data_type(), guessed.data_type()) =>
        {
            (0..2).any(|at| inner(column.as_map().entries().column(at), &sampled[at], &guessed[at]))
        }
        _ => false,
    }
}

/// The name of a column of a file, or of a field within one, that the table has no place for.
pub(crate) fn unknown_field(stored: &Fields, known: &Fields) -> Option<String> {
    fn within(stored: &DataType, known: &DataType) -> Option<String> {
        use DataType::*;
        match (stored, known) {
            (Struct(stored), Struct(known)) => unknown_field(stored, known),
            (List(stored), List(known)) | (Map(stored, _), Map(known, _)) => {
                within(stored.data_type(), known.data_type())
            }
            _ => None,
        }
    }
    let mut places = vec![None; stored.len()];
    for (at, field) in known.iter().enumerate() {
        // Files mostly have the table's order, and a search for each of thousands of columns would be slow.
        let is_in_order = stored.get(at).is_some_and(|stored| stored.name() == field.name());
        if let Some(at) = if is_in_order { Some(at) } else { find_stored(stored, known, field.name()) } {
            places[at] = Some(field.data_type());
        }
    }
    stored.iter().zip(places).find_map(|(field, known)| match known {
        Some(known) => within(&plain(field.data_type()), known).map(|inner| format!("{}.{inner}", field.name())),
        None => Some(field.name().clone()),
    })
}

fn widen(old: &DataType, new: &DataType) -> Option<DataType> {
    use DataType::*;
    match (old, new) {
        _ if old == new => Some(old.clone()),
        (Null, other) | (other, Null) => Some(other.clone()),
        // Not every writer marks its UUIDs as such.
        (&UUID, Utf8) | (Utf8, &UUID) => Some(Utf8),
        (List(old), List(new)) => Some(DataType::new_list(widen(old.data_type(), new.data_type())?, true)),
        (Struct(old), Struct(new)) => {
            let mut fields = old.iter().map(|field| (**field).clone()).collect();
            merge(&mut fields, new).ok().map(|()| Struct(fields.into()))
        }
        (Map(old, _), Map(new, _)) => match (old.data_type(), new.data_type()) {
            (Struct(old), Struct(new)) => {
                let [key, value] = [0, 1].map(|at| widen(old[at].data_type(), new[at].data_type()));
                Some(map_of(key?, value?))
            }
            _ => None,
        },
        // A union would drop the zone, and take nanoseconds, which end in 2262.
        (Date32, time @ Timestamp(..)) | (time @ Timestamp(..), Date32) => Some(time.clone()),
        // A union would make a decimal of a float, or a 32-bit float of a large integer.
        _ if old.is_numeric() && new.is_numeric() && (old.is_floating() || new.is_floating()) => Some(Float64),
        // Text and numbers have a common type in a SQL union, but in files they are a mistake.
        _ => type_union_resolution(&[old.clone(), new.clone()]).filter(|_| old.is_string() == new.is_string()),
    }
}

/// Casts a file's column to the table's type, matching the fields of structs by name. A type that `is_inferred` from other
/// files was nobody's choice, so it may not round or cut a value.
pub(crate) fn adapt(column: &ArrayRef, to: &DataType, is_inferred: bool) -> Result<ArrayRef> {
    use DataType::*;
    let (from, nulls) = (column.data_type(), column.nulls().cloned());
    let inner = |column: &ArrayRef, to: &FieldRef| adapt(column, to.data_type(), is_inferred);
    Ok(match (from, to) {
        _ if from == to => column.clone(),
        // A writer must give a type even to a column without values: DuckDB makes it of integers, and pandas of doubles.
        _ if column.logical_null_count() == column.len() => new_null_array(to, column.len()),
        _ if is_encoded(column, &plain(from)) => adapt(&expanded(column, &plain(from))?, to, is_inferred)?,
        (Struct(stored), Struct(fields)) => {
            let child = |field: &FieldRef| match find_stored(stored, fields, field.name()) {
                Some(at) => inner(column.as_struct().column(at), field),
                None => Ok(new_null_array(field.data_type(), column.len())),
            };
            let children = fields.iter().map(child).collect::<Result<_>>()?;
            Arc::new(StructArray::try_new_with_length(fields.clone(), children, nulls, column.len())?)
        }
        (List(_), List(item)) => {
            let list = column.as_list::<i32>();
            Arc::new(ListArray::try_new(item.clone(), list.offsets().clone(), inner(list.values(), item)?, nulls)?)
        }
        (Map(..), Map(entries, _)) if let Struct(pair) = entries.data_type() => {
            let map = column.as_map();
            let children = vec![inner(map.keys(), &pair[0])?, inner(map.values(), &pair[1])?];
            let pairs = StructArray::try_new(pair.clone(), children, None)?;
            Arc::new(MapArray::try_new(entries.clone(), map.offsets().clone(), pairs, nulls, false)?)
        }
        (FixedSizeBinary(12), Interval(_)) => {
            Arc::new(IntervalMonthDayNanoArray::from_unary(column.as_fixed_size_binary(), parquet_interval))
        }
        (FixedSizeBinary(12), Timestamp(TimeUnit::Nanosecond, _)) => {
            let times = column.as_fixed_size_binary().iter().map(|bytes| bytes.map(int96_nanoseconds).transpose());
            adapt(&(Arc::new(times.collect::<Result<TimestampNanosecondArray>>()?) as _), to, is_inferred)?
        }
        (&UUID, Utf8) => {
            let text = |bytes: &[u8]| uuid::Uuid::from_bytes(bytes.as_chunks().0[0]).to_string();
            Arc::new(column.as_fixed_size_binary().iter().map(|bytes| bytes.map(text)).collect::<StringArray>())
        }
        // These lose nothing, although a NaN may not come back with the same bits.
        (Float16, Float32 | Float64) | (Float32, Float64) => cast_column(column, to, &strictly())?,
        // As in a query, since nothing says what the number counts.
        _ if from.is_numeric() && to.is_temporal() || from.is_temporal() && to.is_numeric() => {
            return exec_err!(
                "it is {from}, but the table has {to}: declare it as it is stored, and convert it in the query"
            );
        }
        (_, List(_)) if !from.is_nested() && *from != Null => {
            return exec_err!("it is {from}, but the table has a list");
        }
        _ => {
            // The cast is a query's, except that it rounds nothing to an integer.
            let prepared =
                if to.is_integer() { column.clone() } else { reweave_functions::casts::prepare(column, to)? };
            let misfit =
                || exec_err!("its {from} values do not fit in {to}, which other files have: declare the columns");
            let adapted = cast_column(&prepared, to, &strictly())
                .or_else(|error| if is_inferred { misfit() } else { Err(error) })?;
            let is_changed = || cast_column(&adapted, from, &strictly()).ok().as_ref() != Some(column);
            if to.is_integer() && from.is_numeric() && !from.is_integer() && is_changed() {
                return exec_err!("its {from} values are not whole numbers, but the table has {to}");
            }
            // Some casts can be undone and still change the meaning, as that of a Boolean to a number does.
            let loses_zone = matches!(from, Timestamp(_, Some(_))) && !matches!(to, Timestamp(_, Some(_)));
            if is_inferred && *from != Null && (loses_zone || widen(to, &plain(from)).is_none() || is_changed()) {
                return misfit();
            }
            adapted
        }
    })
}

/// DuckDB writes infinite dates and times as the greatest number or its negative, of which every
/// function would make a finite value. In nanoseconds that number is also a real time, pandas' latest, and is read as that.
pub(crate) fn has_infinite_time(column: &dyn Array) -> bool {
    fn is_in(data: &ArrayData) -> bool {
        // Folding, which does not stop early, lets the compiler use vector instructions.
        match data.data_type() {
            DataType::Date32 => {
                let days = data.buffer::<i32>(0)[..data.len()].iter();
                days.fold(false, |found, days| found | (days.unsigned_abs() >= i32::MAX as u32))
            }
            DataType::Timestamp(unit, _) if *unit != TimeUnit::Nanosecond => {
                let times = data.buffer::<i64>(0)[..data.len()].iter();
                times.fold(false, |found, time| found | (time.unsigned_abs() >= i64::MAX as u64))
            }
            _ => data.child_data().iter().any(is_in),
        }
    }
    (column.data_type().is_temporal() || column.data_type().is_nested()) && is_in(&column.to_data())
}

/// Parquet stores an interval as months, days and milliseconds.
fn parquet_interval(bytes: &[u8]) -> IntervalMonthDayNano {
    let [months, days, milliseconds] = [0, 1, 2].map(|at| u32::from_le_bytes(bytes.as_chunks().0[at]));
    IntervalMonthDayNano::new(months as i32, days as i32, i64::from(milliseconds) * 1_000_000)
}

/// An INT96 timestamp is the nanoseconds of its day, and then the day's Julian number.
fn int96_nanoseconds(bytes: &[u8]) -> Result<i64> {
    const FIRST_DAY_OF_1970: i128 = 2_440_588;
    let (time, day) = (i64::from_le_bytes(bytes.as_chunks().0[0]), i32::from_le_bytes(bytes.as_chunks().0[2]));
    let nanoseconds = (i128::from(day) - FIRST_DAY_OF_1970) * 86_400_000_000_000 + i128::from(time);
    i64::try_from(nanoseconds)
        .or_else(|_| exec_err!("nanoseconds hold only times of the years 1677 to 2262: declare it as TIMESTAMP"))
}

/// The bytes of just these rows, even if they are a slice of larger buffers.
pub(crate) fn bytes_of(column: &dyn Array) -> usize {
    column.to_data().get_slice_memory_size().unwrap_or_else(|_| column.get_array_memory_size())
}
