//! For many groups, DataFusion's `corr` subtracts sums of squares. That leaves only noise where values are large and
//! close, as times in seconds are.
//!
//! Workers must run the replacement, so it is in `reweave-functions`, as `moments.rs`.

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT round(corr(value + 1e9, value % 3 + 1e9), 2) FROM range(6) GROUP BY value < 9",
        "NULL",
        "0.48",
    );
}
