//! No operator may turn small batches of wide rows into large ones.

use std::iter;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue};
use itertools::Itertools;

use crate::batches::{BATCH_BYTES, BATCH_ROWS, Batches, Pace, WORST_BATCH_BYTES, at_most, bytes_of};
use crate::memory::Memory;
use crate::selection::Selection;
use crate::*;

pub(crate) const PLENTY: Memory = Memory { planned: u64::MAX, actual: u64::MAX, shrinks: 0 };
const WIDE: usize = BATCH_BYTES / 100;

fn batch(columns: Vec<ArrayRef>) -> RecordBatch {
    RecordBatch::try_new(schema_of(columns.iter().map(|column| column.data_type())), columns).unwrap()
}

fn once(batch: &RecordBatch) -> Batches {
    Box::new(iter::once(Ok(batch.clone())))
}

fn ones(rows: usize) -> ArrayRef {
    Arc::new(Int64Array::from_value(1, rows))
}

#[test]
fn a_slice_of_lists_counts_only_its_own_values() {
    let lists = (0..16).map(|_| Some(iter::repeat_n(Some(1), BATCH_BYTES / 8 / 5)));
    let lists = batch(vec![Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists))]);
    assert_eq!(at_most(16, once(&lists)).map(|batch| batch.unwrap().num_rows()).collect_vec(), [4; 4]);
}

#[test]
fn a_pace_slows_down_for_work_that_widens() {
    let steps = |row_bytes: usize, most_rows: usize| {
        let mut pace = Pace::new(once(&batch(vec![ones(100)])), most_rows);
        let work = |rows: &RecordBatch| Ok((rows.num_rows(), rows.num_rows() * row_bytes));
        iter::from_fn(|| pace.step(work).unwrap()).collect_vec()
    };
    assert_eq!(steps(BATCH_BYTES / 20, BATCH_ROWS), [64, 20, 16]);
    assert_eq!(steps(1, 32), [32, 32, 32, 4]);
}

#[test]
fn a_join_repeats_a_wide_row_in_short_batches() {
    let wide = batch(vec![ones(1), Arc::new(StringArray::from(vec!["x".repeat(BATCH_BYTES / 100)]))]);
    let many = batch(vec![ones(1000)]);
    for (build, keys) in [0, 1].into_iter().cartesian_product([vec![0], Vec::new()]) {
        let keys = [keys.clone(), keys];
        let join = Join { kind: JoinKind::Inner, keys, null_equals_null: false, condition: None, build };
        let output = Selection { columns: vec![1], schema: schema_of([wide.column(1).data_type()]) };
        let joined = join.open(vec![once(&wide), once(&many)], &[wide.schema(), many.schema()], output, PLENTY);
        let sizes = joined.unwrap().map(|batch| bytes_of(&batch.unwrap())).collect_vec();
        assert!(sizes.len() >= 10 && sizes.iter().all(|&bytes| bytes <= BATCH_BYTES), "{sizes:?}");
    }
}

fn texts(lengths: impl IntoIterator<Item = usize>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(lengths.into_iter().map(|length| "x".repeat(length))))
}

fn text_at(column: usize) -> Selection {
    Selection { columns: vec![column], schema: schema_of(&[DataType::Utf8]) }
}

/// Counts the rows of batches of one column of texts, and their letters.
#[track_caller]
fn count_within(most_bytes: usize, batches: Result<Batches>) -> (usize, usize) {
    batches.unwrap().map(Result::unwrap).fold((0, 0), |(rows, letters), batch| {
        assert!(bytes_of(&batch) <= most_bytes, "a batch of {} bytes", bytes_of(&batch));
        (rows + batch.num_rows(), letters + bytes_of(&batch) - size_of::<i32>() * batch.num_rows())
    })
}

#[test]
fn a_join_that_has_shrunk_repeats_a_late_wide_row_in_short_batches() {
    let widths = [1, 3000, 20_000, 200_000, 1];
    let streamed = widths.map(|width| batch(vec![ones(1), texts([width])]));
    let held = batch(vec![Arc::new(Int64Array::from_iter_values((0..1003).map(|row| i64::from(row >= 3))))]);
    for (keys, rows) in [(vec![0], 5003), (Vec::new(), 5015)] {
        let (copies, keys) = (rows / 5, [keys.clone(), keys]);
        let join = Join { kind: JoinKind::Full, keys, null_equals_null: false, condition: None, build: 1 };
        let inputs = vec![Box::new(streamed.clone().into_iter().map(Ok)) as _, once(&held)];
        let joined =
            join.open(inputs, &[streamed[0].schema(), held.schema()], text_at(1), Memory { shrinks: 1, ..PLENTY });
        assert_eq!(count_within(2 * WORST_BATCH_BYTES, joined), (rows, copies * widths.iter().sum::<usize>()));
    }
}

#[test]
fn an_unnest_repeats_a_wide_row_in_short_batches() {
    let lists = ListArray::from_iter_primitive::<Int64Type, _, _>([2, 1000].map(|items| Some(vec![Some(1); items])));
    let rows = batch(vec![Arc::new(lists), texts([1, WIDE])]);
    let unnest = Unnest { lists: vec![(0, 1)], structs: Vec::new(), keeps_null: false, keeps_empty: false };
    assert_eq!(count_within(BATCH_BYTES, Ok(unnest.open(once(&rows), text_at(1)))), (1002, 2 + 1000 * WIDE));
}

#[test]
fn a_window_repeats_a_wide_value_in_short_batches() {
    let constant = |value: ScalarValue| Expression::constant(value).unwrap();
    let function = |name: &str, setting: Option<ScalarValue>| {
        let setting = setting.map(|value| Argument { data_type: value.data_type(), constant: Some(constant(value)) });
        let arguments = iter::once(Argument { data_type: DataType::Utf8, constant: None }).chain(setting).collect();
        Function { name: name.into(), arguments, order: Vec::new(), distinct: false, ignore_nulls: false }
    };
    let rows = batch(vec![texts(iter::once(WIDE).chain([0; 999])), texts([0; 1000])]);
    for (function, arguments) in [
        (WindowFunction::Edge { last: false, ignore_nulls: false }, vec![0]),
        (
            WindowFunction::Shift { by: -999, default: Some(constant("x".repeat(WIDE).into())), ignore_nulls: false },
            vec![0],
        ),
        (WindowFunction::Aggregate(function("max", None)), vec![0]),
        (WindowFunction::WholeKey(function("nth_value", Some(1i64.into()))), vec![0, 1]),
        (WindowFunction::WholeKey(function("string_agg", Some("".into()))), vec![0, 1]),
    ] {
        let frame = Frame { units: Units::Rows, start: Bound::Unbounded, end: Bound::Current };
        let call = WindowCall { function, arguments, filter: None, frame, ordered: false };
        let window = Window { keys: Vec::new(), order: Vec::new(), calls: vec![call] };
        let results = window.evaluate(vec![once(&rows)], &[rows.schema()], text_at(2), PLENTY);
        assert_eq!(count_within(BATCH_BYTES, results), (1000, 1000 * WIDE), "{window:?}");
    }
}

#[test]
fn a_pace_slows_down_before_rows_that_are_wider_than_the_last() {
    let mut pace = Pace::new(once(&batch(vec![texts([1; 2000].into_iter().chain([WIDE; 50]))])), BATCH_ROWS);
    let hundredfold = |rows: &RecordBatch| Ok((100 * bytes_of(rows), 100 * bytes_of(rows)));
    assert!(iter::from_fn(|| pace.step(hundredfold).unwrap()).all(|bytes| bytes <= WORST_BATCH_BYTES));
}
