//! What kind of server this is, by the numbers of `SqlInfo` in FlightSql.proto.
//!
//! The list is long because the JDBC driver throws an exception when a tool asks for a fact that is missing.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Int32Array, Int64Array, StringArray, UInt32Array, UnionArray, make_array, new_empty_array,
    new_null_array,
};
use arrow::datatypes::{DataType, Field, UnionFields};
use arrow::error::ArrowError;

const TEXTS: &[(u32, &str)] = &[
    (0, "Reweave"),                 // the server's name
    (1, env!("CARGO_PKG_VERSION")), // its version
    (2, arrow::ARROW_VERSION),
    (504, "\""),      // quotes a name
    (513, "\\"),      // escapes a wildcard in a pattern
    (529, "schema"),  // our word for a schema
    (531, "catalog"), // and for a catalog
];
/// The facts that are true: support for SQL, for cancelling, and for the syntax of ordinary queries.
const TRUE: &[u32] = &[4, 9, 506, 515, 516, 518, 520, 521, 523, 524, 532, 539];
/// The facts that are false: being read-only, and support for Substrait, ingestion, lasting definitions, procedures,
/// transactions, batches and named parameters.
const FALSE: &[u32] = &[3, 5, 10, 500, 501, 502, 519, 527, 536, 537, 556, 563, 565, 566, 572, 573, 574, 575, 576];
/// The facts that are 0: the limits, since there are none, and the level of isolation, since there are no transactions.
const ZERO: &[u32] =
    &[541, 542, 543, 544, 545, 546, 547, 548, 549, 550, 551, 552, 553, 554, 555, 557, 558, 559, 560, 561, 562];
const CHOICES: &[(u32, i32)] = &[
    (8, 0),        // transactions: none
    (503, 3),      // unquoted names are put in lower case
    (507, 0),      // nulls sort high
    (522, 0b11),   // GROUP BY takes any column
    (525, 0b1),    // ODBC's minimum grammar
    (526, 0b1),    // entry-level SQL-92
    (528, 0b110),  // all outer joins
    (533, 0),      // no procedures, indexes or privileges in schemas
    (534, 0),      // nor in catalogs
    (535, 0),      // no cursors
    (538, 0b1111), // all kinds of subquery
    (540, 0b11),   // UNION and UNION ALL
];
/// The conversions that CONVERT can do: none.
const CONVERSIONS: u32 = 517;

/// The types that a fact may have.
pub fn kinds() -> UnionFields {
    let list = |name, item| Field::new_list(name, Field::new_list_field(item, true), true);
    let keys = Field::new("keys", DataType::Int32, false);
    let kinds = [
        Field::new("string_value", DataType::Utf8, false),
        Field::new("bool_value", DataType::Boolean, false),
        Field::new("bigint_value", DataType::Int64, false),
        Field::new("int32_bitmask", DataType::Int32, false),
        list("string_list", DataType::Utf8),
        Field::new_map("int32_to_int32_list_map", "entries", keys, list("values", DataType::Int32), false, true),
    ];
    (0..).zip(kinds.map(Arc::new)).collect()
}

/// The numbers and values of the `wanted` facts, or of all.
pub fn columns(wanted: &[u32]) -> Result<Vec<ArrayRef>, ArrowError> {
    let types: Vec<_> = kinds().iter().map(|(_, kind)| kind.data_type().clone()).collect();
    let flags = TRUE.iter().map(|_| true).chain(FALSE.iter().map(|_| false));
    let empty_map = new_null_array(&types[5], 1).to_data().into_builder().nulls(None).build()?;
    let facts: [(Vec<u32>, ArrayRef); 6] = [
        (numbers(TEXTS), Arc::new(StringArray::from_iter_values(TEXTS.iter().map(|(_, text)| text)))),
        ([TRUE, FALSE].concat(), Arc::new(BooleanArray::from(flags.collect::<Vec<_>>()))),
        (ZERO.into(), Arc::new(Int64Array::from_value(0, ZERO.len()))),
        (numbers(CHOICES), Arc::new(Int32Array::from_iter_values(CHOICES.iter().map(|(_, choice)| *choice)))),
        (Vec::new(), new_empty_array(&types[4])),
        (vec![CONVERSIONS], make_array(empty_map)),
    ];
    let (numbers, kind_of_each, rows): (Vec<u32>, Vec<i8>, Vec<i32>) = (facts.iter().zip(0..))
        .flat_map(|((numbers, _), kind)| numbers.iter().zip(0..).map(move |(number, row)| (*number, kind, row)))
        .filter(|(number, ..)| wanted.is_empty() || wanted.contains(number))
        .collect();
    let values = facts.map(|(_, values)| values).into();
    let values = UnionArray::try_new(kinds(), kind_of_each.into(), Some(rows.into()), values)?;
    Ok(vec![Arc::new(UInt32Array::from(numbers)), Arc::new(values)])
}

fn numbers<T>(facts: &[(u32, T)]) -> Vec<u32> {
    facts.iter().map(|(number, _)| *number).collect()
}
