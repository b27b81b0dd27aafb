//! The memory that an expression takes without its result showing it: copies of constants, and compiled patterns.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::physical_expr::expressions::{BinaryExpr, LikeExpr, Literal};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use itertools::Itertools;

use crate::batches::{BATCH_ROWS, WORST_BATCH_BYTES};
use crate::fuse;

/// Smaller constants may be thousands, in a list after IN, and are not copied there.
const WIDE_CONSTANT_BYTES: usize = 1 << 10;
/// What a class such as `\w` compiles to, and what the library allows a whole pattern.
const CLASS_BYTES: usize = 64 << 10;
const MOST_PATTERN_BYTES: usize = 10 << 20;
/// What a character of a pattern takes while it is being read.
const READ_BYTES: usize = 256;

/// How many rows these may be given at once. Most functions begin by copying a constant for each.
pub(crate) fn rows_for_constants<'a>(expressions: impl IntoIterator<Item = &'a PhysicalExprRef>) -> usize {
    fn constant_bytes(expression: &PhysicalExprRef) -> usize {
        match expression.downcast_ref::<Literal>() {
            Some(literal) => Some(literal.value().size()).filter(|&bytes| bytes >= WIDE_CONSTANT_BYTES).unwrap_or(0),
            None => expression.children().into_iter().map(constant_bytes).sum(),
        }
    }
    let bytes: usize = expressions.into_iter().map(constant_bytes).sum();
    (WORST_BATCH_BYTES / bytes.max(1)).clamp(1, BATCH_ROWS)
}

/// A regular expression that comes from a column is compiled for each distinct value, and all are kept until the batch
/// ends. This has them weighed first, so that a batch with too many is tried again with fewer rows.
pub(crate) fn with_patterns_weighed(expression: PhysicalExprRef, input: &Schema) -> Result<PhysicalExprRef> {
    let weighed = |node: PhysicalExprRef| {
        let operator = node.downcast_ref::<BinaryExpr>().map(BinaryExpr::op);
        let is_match = matches!(operator, Some(RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch))
            || node.downcast_ref::<ScalarFunctionExpr>().is_some_and(|call| call.name().starts_with("regexp_"));
        let weigh = if is_match { weigh_regexes } else { weigh_likes };
        if !is_match && node.downcast_ref::<LikeExpr>().is_none() {
            return Ok(Transformed::no(node));
        }
        let mut arguments = node.children().into_iter().cloned().collect_vec();
        let (name, text) = ("patterns", arguments[1].data_type(input)?);
        let function = create_udf(name, vec![text.clone()], text.clone(), Volatility::Immutable, Arc::new(weigh));
        let (patterns, field) = (vec![arguments[1].clone()], Field::new(name, text, true).into());
        arguments[1] = Arc::new(ScalarFunctionExpr::new(name, function.into(), patterns, field, Arc::default()));
        node.with_new_children(arguments).map(Transformed::yes)
    };
    expression.transform_up(weighed).data()
}

/// The library limits what a pattern compiles to, but only once it has read all of it.
fn weigh_reading(patterns: &ColumnarValue, bytes: impl Fn(&str) -> usize) -> Result<ArrayRef> {
    let patterns = cast(&patterns.to_array(1)?, &DataType::Utf8)?;
    fuse::check_room_for(patterns.as_string::<i32>().iter().flatten().map(bytes).max().unwrap_or(0))?;
    Ok(patterns)
}

fn weigh_likes(arguments: &[ColumnarValue]) -> Result<ColumnarValue> {
    weigh_reading(&arguments[0], |pattern| pattern.matches(['%', '_']).count() * READ_BYTES)?;
    Ok(arguments[0].clone())
}

fn weigh_regexes(arguments: &[ColumnarValue]) -> Result<ColumnarValue> {
    let classes = |pattern: &str| pattern.matches(['\\', '[']).count();
    let patterns = weigh_reading(&arguments[0], |it| it.len() * READ_BYTES + classes(it) * CLASS_BYTES / 8)?;
    if let ColumnarValue::Array(_) = &arguments[0] {
        let bytes = patterns.as_string::<i32>().iter().flatten().unique().map(compiled_bytes).sum();
        reweave_functions::budget::demand("regular expressions from a column", bytes)?;
    }
    Ok(arguments[0].clone())
}

/// A high guess: every count in braces is taken to repeat the whole pattern.
fn compiled_bytes(pattern: &str) -> usize {
    let once = (pattern.matches(['\\', '[']).count() * CLASS_BYTES) + (pattern.len() + 64) * 64;
    let count = |braced: &str| braced.split('}').next()?.split(',').filter_map(|n| n.trim().parse().ok()).max();
    let counts = pattern.split('{').skip(1).filter_map(count);
    counts.fold(once, |bytes, count: usize| bytes.saturating_mul(count.max(1))).min(MOST_PATTERN_BYTES)
}
