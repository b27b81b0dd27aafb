//! DataFusion simplifies `array_has` of a constant list to IN, which gives NULL for a miss if the list holds a NULL.
//!
//! Here it is never simplified.

pub fn applies_to(function: &str) -> bool {
    function == "array_has"
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT array_has([1, NULL], value) FROM range(1)", "NULL", "false");
}
