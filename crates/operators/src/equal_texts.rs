//! Tests whether texts are equal to a constant.
//!
//! Arrow calls `memcmp` for each text of the right length, behind a branch that is hard to predict. Here vectors compare
//! the lengths, and the first eight bytes of the texts that are left are compared as one word.

use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, StringArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Schema};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{ColumnarValue, Operator, Volatility, create_udf};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};

use crate::narrow::numbers::bits_of;

/// The name of the function that takes the comparison's place.
pub(crate) const EQUALS_TEXT: &str = "equals_text";

pub(crate) fn by_words(expression: PhysicalExprRef, schema: &Schema) -> Result<PhysicalExprRef> {
    use Operator::{Eq, IsDistinctFrom, IsNotDistinctFrom, NotEq};
    let replace = |part: PhysicalExprRef| {
        if let Some(test) = part.downcast_ref::<BinaryExpr>()
            && let operator @ (Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom) = *test.op()
            && let Some(constant) = test.right().downcast_ref::<Literal>().and_then(|it| it.value().try_as_str()?)
            && test.left().is::<Column>()
            && test.left().data_type(schema)? == DataType::Utf8
        {
            let constant = constant.to_owned();
            let body = move |texts: &[ColumnarValue]| {
                let texts = texts[0].to_array(1)?;
                let (equal, nulls) = match (equal_to(texts.as_string(), constant.as_bytes()), texts.nulls()) {
                    (equal, Some(nulls)) if matches!(operator, IsDistinctFrom | IsNotDistinctFrom) => {
                        (&equal & nulls.inner(), None)
                    }
                    (equal, nulls) => (equal, nulls.cloned()),
                };
                let results = if matches!(operator, Eq | IsNotDistinctFrom) { equal } else { !&equal };
                Ok(ColumnarValue::Array(Arc::new(BooleanArray::new(results, nulls))))
            };
            let function =
                create_udf(EQUALS_TEXT, vec![DataType::Utf8], DataType::Boolean, Volatility::Immutable, Arc::new(body));
            let (texts, result) = (vec![test.left().clone()], part.return_field(schema)?);
            let call = ScalarFunctionExpr::new(EQUALS_TEXT, function.into(), texts, result, Arc::default());
            return Ok(Transformed::yes(Arc::new(call) as _));
        }
        Ok(Transformed::no(part))
    };
    expression.transform_up(replace).data()
}

fn equal_to(texts: &StringArray, constant: &[u8]) -> BooleanBuffer {
    let (offsets, bytes, length) = (texts.value_offsets(), texts.value_data(), constant.len() as i32);
    let as_long = bits_of(&offsets[..texts.len()], &offsets[1..], |start, end| end - start == length);
    let head = &constant[..constant.len().min(8)];
    let (word, mask) =
        head.iter().rev().fold((0, 0), |(word, mask), &byte| (word << 8 | u64::from(byte), mask << 8 | 255));
    let is_equal =
        |start: usize| match bytes[start..].first_chunk().map(|first| u64::from_le_bytes(*first) & mask == word) {
            Some(begins_alike) if constant.len() <= 8 || !begins_alike => begins_alike,
            _ => bytes[start..].starts_with(constant),
        };
    let among = |(chunk, mut left): (usize, u64)| {
        let mut equal = 0_u64;
        while left != 0 {
            let row = left.trailing_zeros() as usize;
            equal |= u64::from(is_equal(offsets[chunk * 64 + row] as usize)) << row;
            left &= left - 1;
        }
        equal.to_le()
    };
    BooleanBuffer::new(as_long.bit_chunks().iter_padded().enumerate().map(among).collect(), 0, texts.len())
}
