//! DataFusion folds a constant however large it is. The list of `generate_series(1, 5000000)` is then copied, hashed
//! and written out by every rule, which takes fifty times as long as a task needs to make it.
//!
//! While planning, the functions that can make a large value from small ones fail if they do. The optimizer leaves a
//! call that fails as it is, so a task computes it.

use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::ColumnarValue;

const MAX_FOLDED_BYTES: usize = 1 << 20;

pub fn applies_to(function: &str) -> bool {
    matches!(function, "range" | "generate_series" | "repeat" | "array_repeat" | "array_resize" | "lpad" | "rpad")
}

pub fn refuse_large(result: ColumnarValue) -> Result<ColumnarValue> {
    let bytes = match &result {
        ColumnarValue::Scalar(value) => value.size(),
        ColumnarValue::Array(values) => values.get_buffer_memory_size() / values.len().max(1),
    };
    if bytes > MAX_FOLDED_BYTES { exec_err!("a constant in VALUES may be 1 MiB long; use SELECT") } else { Ok(result) }
}

#[test]
fn datafusion_has_this_bug() {
    let query = "SELECT unnest(generate_series(1, 200000)) AS x";
    let is_folded = |plan: datafusion::logical_expr::LogicalPlan| plan.to_string().contains("199999");
    assert!(!is_folded(crate::tests::plan_of(query)));
    assert!(is_folded(crate::tests::stock_plan(query)), "DataFusion may have mended this bug");
}
