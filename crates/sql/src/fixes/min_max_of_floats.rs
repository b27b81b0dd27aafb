//! DataFusion's grouped `min` and `max` start from the largest finite float, so the `max` of -inf is -1.8e308. They
//! also let the order of the rows decide whether a NaN wins.
//!
//! Workers must run the replacements, so those are in `reweave-functions`, as `min_max.rs`. Once this bug is gone, they
//! are needed only for intervals.

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT max(column2::DOUBLE) FROM (VALUES (1, '-inf')) GROUP BY column1",
        "-1.7976931348623157e308",
        "-inf",
    );
}
