//! `median` and `percentile_cont` over a moving frame.
//!
//! An accumulator goes through all its values for each result, so a running median would take the square of its rows.
//! Here the values are ranked once, and a Fenwick tree counts which of the ranks are in the frame.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array};
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use datafusion::common::{Result, ScalarValue};

use super::frames::SharedFrame;
use crate::indexed::Indexed;
use crate::sort::sorted_order;
use crate::{Expression, Function};

/// How far the wanted value is from the least to the greatest, if the call is one that is computed here.
pub fn fraction_of(function: &Function) -> Result<Option<f64>> {
    let setting = function.arguments.get(1).and_then(|argument| argument.constant.as_ref());
    let fraction = match (function.name.as_str(), setting.map(Expression::value).transpose()?) {
        _ if function.distinct => return Ok(None),
        ("median", _) => 0.5,
        ("percentile_cont", Some(ScalarValue::Float64(Some(fraction @ 0.0..=1.0)))) => fraction,
        _ => return Ok(None),
    };
    let result = function.result_type()?;
    Ok((result.is_floating() || matches!(result, DataType::Decimal128(..)) && fraction == 0.5).then_some(fraction))
}

/// The result for each row. The values and the filter are in sorted order.
pub fn over_frames(
    fraction: f64,
    values: &ArrayRef,
    filter: Option<&BooleanArray>,
    frames: &[SharedFrame],
    result: &DataType,
) -> Result<Indexed> {
    let by_rank = sorted_order(&[(values.clone(), SortOptions::default())], values.len())?.rows;
    let mut counted =
        Counted { ranks: vec![None; values.len()], tree: vec![0; values.len() + 1], frame: 0..0, size: 0 };
    for (rank, row) in by_rank.iter().map(|&row| row as usize).enumerate() {
        let counts = values.is_valid(row) && filter.is_none_or(|filter| filter.value(row));
        counted.ranks[row] = counts.then_some(rank as u32);
    }
    // For each frame, the rows with the two values around the wanted position, and the weight of the second.
    let neighbours = frames.iter().map(|SharedFrame { frame, .. }| {
        (!frame.is_empty()).then(|| counted.move_to(frame.start as usize..frame.end as usize))?;
        let index = fraction * f64::from((counted.size as u32).checked_sub(1)?);
        let [low, high] = [index.floor(), index.ceil()].map(|nth| by_rank[counted.nth_rank(nth as i32)] as usize);
        Some((low, high, index.fract()))
    });
    let results: ArrayRef = if let DataType::Decimal128(..) = result {
        let digits = values.as_primitive::<Decimal128Type>();
        let middles = neighbours.map(|it| it.map(|(low, high, _)| digits.value(low).midpoint(digits.value(high))));
        Arc::new(middles.collect::<Decimal128Array>().with_data_type(result.clone()))
    } else {
        let floats = cast(values, &DataType::Float64)?;
        let interpolate = |(low, high, weight): (usize, usize, f64)| {
            let [low, high] = [low, high].map(|row| floats.as_primitive::<Float64Type>().value(row));
            if low == high { low } else { low * (1.0 - weight) + high * weight }
        };
        cast(&neighbours.map(|it| it.map(interpolate)).collect::<Float64Array>(), result)?
    };
    let places = frames.iter().zip(0..).flat_map(|(shared, place)| std::iter::repeat_n(place, shared.rows as usize));
    Ok(Indexed::new(results, places.collect::<Vec<u32>>().into()))
}

/// The ranks of the values in one frame.
struct Counted {
    /// The rank of each row, unless it is NULL or the filter leaves it out.
    ranks: Vec<Option<u32>>,
    tree: Vec<i32>,
    frame: Range<usize>,
    size: i32,
}

impl Counted {
    /// Either end may move backwards, as those of a frame in months do.
    fn move_to(&mut self, frame: Range<usize>) {
        let held = std::mem::replace(&mut self.frame, frame.clone());
        (held.end..frame.end).chain(frame.start..held.start).for_each(|row| self.add(row, 1));
        (held.start..frame.start).chain(frame.end..held.end).for_each(|row| self.add(row, -1));
    }

    fn add(&mut self, row: usize, change: i32) {
        let Some(rank) = self.ranks[row] else { return };
        let mut node = rank as usize + 1;
        while let Some(count) = self.tree.get_mut(node) {
            *count += change;
            node += 1 << node.trailing_zeros();
        }
        self.size += change;
    }

    /// The rank that has `nth` of the frame's ranks below it.
    fn nth_rank(&self, mut nth: i32) -> usize {
        let mut rank = 0;
        for step in (0..=self.tree.len().ilog2()).rev().map(|bit| 1 << bit) {
            if let Some(count) = self.tree.get(rank + step).filter(|&&count| count <= nth) {
                (rank, nth) = (rank + step, nth - count);
            }
        }
        rank
    }
}
