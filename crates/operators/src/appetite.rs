//! What one step of an expression takes while it runs, where that can be many times its arguments.
//!
//! The [fuse](crate::fuse) cannot look inside a call, so these steps say beforehand what they may take. The functions
//! are finite: each is here, or is listed by a test as modest or as having a result that `reweave_functions` bounds. The
//! factors are rounded up from what DataFusion's code took.
//!
//! Like the fuse, a forecast here stops only a task that would fill its worker. So it may be high, and still refuse no
//! query that has room.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::{cast, kernels::length::length};
use arrow::datatypes::{DataType, Float64Type, Int64Type, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::logical_expr::Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, LikeExpr, TryCastExpr};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use itertools::Itertools;

use crate::batches::{bytes_in, items_of, widest_row};
use crate::fuse::check_room_for;
use crate::patterns;

const BLAMING_CAST: &str = "blaming_cast";
/// An error quotes the text that it could not read, with escapes, and is copied on its way up.
const QUOTED: Appetite = Appetite::PerByte(16);
/// An item's place in a hash table, and its encoding.
const SET_ITEM_BYTES: usize = 80;

#[derive(Clone, Debug)]
pub(crate) enum Appetite {
    /// This much for each byte of the widest row.
    PerByte(usize),
    /// The same, for the arguments after the first.
    PerByteOfSetting(usize),
    Sets,
    Cast(DataType),
    Join,
    Resize,
    Zip,
    Like {
        ignores_case: bool,
    },
    Regex {
        flags: usize,
        copies_groups: bool,
    },
}

impl Appetite {
    pub fn of(node: &PhysicalExprRef, input: &Schema) -> Result<Option<Self>> {
        let call = node.downcast_ref::<ScalarFunctionExpr>();
        if let Some(call) = call.filter(|call| call.name() != BLAMING_CAST) {
            return Ok(Self::of_function(call.name()));
        }
        if let Some(like) = node.downcast_ref::<LikeExpr>() {
            return Ok(Some(Self::Like { ignores_case: like.case_insensitive() }));
        }
        if let Some(RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch) = node.downcast_ref().map(BinaryExpr::op)
        {
            return Ok(Self::of_function("regexp_like"));
        }
        let strict = node.downcast_ref().map(CastExpr::cast_type).or(call.map(ScalarFunctionExpr::return_type));
        let Some(to) = strict.or_else(|| node.downcast_ref().map(TryCastExpr::cast_type)) else { return Ok(None) };
        let from = node.children()[0].data_type(input)?;
        Ok(match to {
            _ if from.is_nested() || to.is_nested() => Some(Self::Cast(to.clone())),
            DataType::FixedSizeBinary(_) => Some(Self::Cast(to.clone())),
            DataType::Dictionary(_, values) if values.is_string() => None,
            DataType::Interval(_) if from.is_string() => Some(Self::PerByte(32)),
            _ if from.is_string() && strict.is_some() && !to.is_string() && !to.is_binary() => Some(QUOTED),
            _ => None,
        })
    }

    pub fn of_function(name: &str) -> Option<Self> {
        Some(match name {
            "upper" | "lower" | "initcap" => Self::PerByte(5),
            "array_has_all" | "array_has_any" => Self::PerByte(4),
            "levenshtein" => Self::PerByteOfSetting(8),
            "btrim" | "ltrim" | "rtrim" | "lpad" | "rpad" => Self::PerByteOfSetting(5),
            "digest" | "encode" | "decode" | "array_sort" => Self::PerByteOfSetting(16),
            "find_in_set" => Self::PerByteOfSetting(64),
            "as_interval" => Self::PerByte(32),
            "to_time" => Self::PerByte(256),
            "to_date" | "to_unixtime" | "from_unixtime" | "timezone" => QUOTED,
            "date_or_time" | "date_part" | "date_trunc" | "date_diff" => QUOTED,
            _ if name.starts_with("to_timestamp") => QUOTED,
            "array_distinct" | "array_union" | "array_intersect" | "array_except" => Self::Sets,
            "list_as_text" | "time_as_text" | "with_seconds" | "without_fraction" => Self::Cast(DataType::Utf8),
            "array_to_string" => Self::Join,
            "array_resize" => Self::Resize,
            "arrays_zip" => Self::Zip,
            "regexp_like" => Self::Regex { flags: 2, copies_groups: false },
            "regexp_extract" => Self::Regex { flags: 3, copies_groups: true },
            "regexp_match" => Self::Regex { flags: 2, copies_groups: true },
            "regexp_count" | "regexp_replace" => Self::Regex { flags: 3, copies_groups: false },
            "regexp_instr" => Self::Regex { flags: 4, copies_groups: false },
            _ => return None,
        })
    }

    /// Fails if the worker has no room for the step to be taken on `rows` rows of these.
    pub fn check(&self, arguments: &[ColumnarValue], rows: usize) -> Result<()> {
        let arrays: Vec<ArrayRef> = arguments.iter().map(|argument| argument.to_array(1)).try_collect()?;
        // A constant is copied for each row, unless all are constants.
        let rows = if arguments.iter().any(|argument| matches!(argument, ColumnarValue::Array(_))) { rows } else { 1 };
        let copies = |array: &ArrayRef| rows / array.len().max(1);
        let per_byte = |arrays: &[ArrayRef], factor: usize| {
            let all: usize = arrays.iter().map(|array| bytes_in(array, 0..array.len())).sum();
            check_room_for(all * factor).or_else(|_| check_room_for(widest_row(arrays) * factor))
        };
        let bytes = match self {
            Self::PerByte(factor) => return per_byte(&arrays, *factor),
            Self::PerByteOfSetting(factor) => return per_byte(&arrays[1..], *factor),
            Self::Like { ignores_case } => return patterns::check_likes(&arrays[1], *ignores_case),
            Self::Regex { flags, copies_groups } => {
                let copied = if *copies_groups { bytes_in(&arrays[0], 0..arrays[0].len()) } else { 0 };
                return patterns::check_regexes(&arrays[1], arrays.get(*flags), copied * copies(&arrays[0]));
            }
            Self::Sets => {
                let longest = |lists| Result::<usize>::Ok(lengths(lists)?.into_iter().max().unwrap_or(0));
                arrays.iter().map(longest).sum::<Result<usize>>()? * SET_ITEM_BYTES
            }
            Self::Cast(to) => cast_bytes(&arrays[0], to),
            Self::Join => {
                let stand_in = widest_row(arrays.get(2..).unwrap_or_default());
                2 * copies(&arrays[0]) * joined_bytes(&arrays[0], stand_in)?
            }
            Self::Resize => {
                let counts = cast(&arrays[1], &DataType::Int64)?;
                let counts = counts.as_primitive::<Int64Type>().iter().flatten().map(|count| count.max(0) as usize);
                let item_bytes = copies(&arrays[1]) * fixed_bytes(arrays[0].data_type());
                counts.fold(0, usize::saturating_add).saturating_mul(item_bytes)
            }
            // Every list is padded to the longest of its row.
            Self::Zip => {
                let lengths: Vec<Vec<usize>> = arrays.iter().map(lengths).try_collect()?;
                let longest = |row| lengths.iter().filter_map(|of: &Vec<_>| of.get(row).or(of.first())).max().copied();
                let item_bytes: usize = arrays.iter().map(|lists| fixed_bytes(lists.data_type())).sum();
                (0..rows).filter_map(longest).sum::<usize>().saturating_mul(item_bytes)
            }
        };
        check_room_for(bytes)
    }
}

/// Empty, if these are not lists.
fn lengths(lists: &ArrayRef) -> Result<Vec<usize>> {
    let Some(Ok(lengths)) = items_of(lists).map(|_| length(lists)) else { return Ok(Vec::new()) };
    let lengths = cast(&lengths, &DataType::Int64)?;
    Ok(lengths.as_primitive::<Int64Type>().iter().map(|length| length.unwrap_or(0) as usize).collect())
}

/// What a value of this type takes even if it is NULL, where the query chooses that. A list counts as one item.
pub(crate) fn fixed_bytes(data_type: &DataType) -> usize {
    match data_type {
        DataType::FixedSizeBinary(bytes) => *bytes as usize,
        DataType::FixedSizeList(item, count) => fixed_bytes(item.data_type()).saturating_mul(*count as usize),
        DataType::List(item) | DataType::LargeList(item) | DataType::Map(item, _) => fixed_bytes(item.data_type()),
        DataType::Struct(fields) => fields.iter().map(|it| fixed_bytes(it.data_type())).fold(0, usize::saturating_add),
        other => other.primitive_width().unwrap_or(4),
    }
}

fn cast_bytes(values: &ArrayRef, to: &DataType) -> usize {
    let within = match (to, items_of(values), values.as_struct_opt()) {
        _ if to.is_string() => 2 * text_bytes(values),
        (DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _), Some(items), _) => {
            cast_bytes(&items, item.data_type())
        }
        (DataType::Map(entry, _), Some(entries), _) => cast_bytes(&entries, entry.data_type()),
        (DataType::Struct(fields), _, Some(structs)) => {
            let source = |index, name| structs.column_by_name(name).or(structs.columns().get(index));
            let fields = fields.iter().enumerate();
            let bytes = fields.filter_map(|(index, it)| Some(cast_bytes(source(index, it.name())?, it.data_type())));
            bytes.fold(0, usize::saturating_add)
        }
        _ => 0,
    };
    within.max(fixed_bytes(to).saturating_mul(values.len()))
}

/// About what these take as text, which repeats the names of fields for each value.
fn text_bytes(values: &ArrayRef) -> usize {
    let within = match (items_of(values), values.as_struct_opt()) {
        (Some(items), _) => text_bytes(&items),
        (_, Some(structs)) => {
            let names: usize = structs.fields().iter().map(|field| field.name().len()).sum();
            names * values.len() + structs.columns().iter().map(text_bytes).sum::<usize>()
        }
        _ => bytes_in(values, 0..values.len()) * if values.data_type().is_string() { 1 } else { 2 },
    };
    within + 2 * values.len()
}

/// What `array_to_string` writes for NULLs, and for floats, which it gives no exponent.
fn joined_bytes(values: &ArrayRef, stand_in: usize) -> Result<usize> {
    let within = match items_of(values) {
        Some(items) => joined_bytes(&items, stand_in)?,
        None if values.data_type().is_floating() => {
            let floats = cast(values, &DataType::Float64)?;
            let powers = floats.as_primitive::<Float64Type>().values().iter().map(|float| float.abs().log10().abs());
            powers.filter(|power| power.is_finite()).sum::<f64>() as usize
        }
        None => 0,
    };
    Ok(within + values.logical_null_count() * stand_in)
}

/// A function that a new DataFusion brings must be read, and tried on huge values, before it is listed here.
#[test]
fn every_function_has_been_weighed() {
    // Each takes a few times its arguments at most, or has a bound. An aggregate's state is counted by its operator.
    const OTHERS: &str = "
        abs acos acosh any_value approx_distinct approx_median approx_percentile_cont
        approx_percentile_cont_with_weight array_add array_agg array_any_match array_any_value array_append array_avg
        array_compact array_concat array_dims array_distance array_element array_filter array_first array_has
        array_length array_max array_min array_ndims array_normalize array_pop_back array_pop_front array_position
        array_positions array_prepend array_product array_remove array_remove_all array_remove_n array_repeat
        array_replace array_replace_all array_replace_n array_reverse array_scale array_slice array_subtract array_sum
        array_transform arrow_cast arrow_field arrow_metadata arrow_try_cast arrow_typeof ascii asin asinh atan atan2
        atanh avg bit_and bit_length bit_or bit_xor bool_and bool_or canonical_float cardinality cast_to_type cbrt
        ceil character_length checked_add checked_divide checked_multiply checked_negate checked_precision
        checked_remainder checked_shift_left checked_shift_right checked_subtract chr coalesce concat concat_ws
        concatenate contains corr cos cosh cosine_distance cot count covar_pop covar_samp cume_dist current_date
        current_time date_bin decimal_as_double degrees dense_rank empty ends_with epoch_ms exp factorial
        file_row_index first_value flatten floor gcd generate_series get_field greatest grouping inner_product
        input_file_name interval_length isnan iszero json_extract json_extract_string mode sort_key split
        lag last_value lcm lead least left ln log log10 log2
        make_array make_date make_time map map_entries map_extract map_keys map_values max md5 median min named_struct
        nanvl nearest_whole now nth_value ntile nullable nullif nvl nvl2 octet_length of_one_row overlay percent_rank
        percentile_cont percentile_disc pi power radians random range rank regr_avgx regr_avgy regr_count
        regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy repeat replace reverse right round row_number
        scale_interval sealed sha224 sha256 sha384 sha512 signum sin sinh spelled_out split_part sqrt
        starts_with stddev stddev_pop string_agg string_to_array strpos struct substr substr_index sum tan tanh
        to_char to_hex to_local_time translate trunc try_cast_to_type union_extract union_tag unscaled uuid var
        var_pop version with_metadata without_hidden_values xor";
    let state = reweave_functions::session_state();
    let scalars = state.scalar_functions().values().map(|it| it.name());
    let names = scalars
        .filter(|name| Appetite::of_function(name).is_none() && *name != BLAMING_CAST)
        .chain(state.higher_order_functions().values().map(|it| it.name()))
        .chain(state.aggregate_functions().values().map(|it| it.name()))
        .chain(state.window_functions().values().map(|it| it.name()))
        .chain(state.table_functions().keys().map(String::as_str));
    let unknown = names.filter(|name| !OTHERS.split_whitespace().contains(name)).sorted().dedup().join(" ");
    assert_eq!(unknown, "");
}
