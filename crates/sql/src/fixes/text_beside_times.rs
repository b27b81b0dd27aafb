//! DataFusion refuses text beside a date or a time in `coalesce`, `greatest` and `least`, as in `coalesce(day,
//! '2027-01-04')`, or turns the date into text.
//!
//! Here the text is read as a value of the other's type.

use datafusion::arrow::datatypes::DataType;

pub fn applies_to(function: &str) -> bool {
    matches!(function, "coalesce" | "greatest" | "least")
}

/// The types of a call's arguments, with that of the date or time among them in place of each text.
pub fn read_as_times(types: &[DataType]) -> Vec<DataType> {
    let time = types.iter().find(|given| given.is_temporal());
    types.iter().map(|given| time.filter(|_| given.is_string()).unwrap_or(given).clone()).collect()
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT coalesce(NULL::DATE, '2027-01-04')", "error: coalesce", "2027-01-04");
}
