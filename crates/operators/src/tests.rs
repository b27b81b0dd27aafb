//! No operator may turn small batches of wide rows into large ones.

use std::iter;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray};
use arrow::datatypes::Int64Type;
use datafusion::common::resources_err;
use itertools::Itertools;

use crate::batches::{BATCH_BYTES, Batches, Pace, at_most, bytes_of};
use crate::memory::Memory;
use crate::pipeline::Selection;
use crate::{Join, JoinKind, schema_of};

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
fn a_pace_slows_down_for_work_that_widens_or_refuses() {
    let steps = |row_bytes: usize, most_rows: usize| {
        let mut pace = Pace::new(once(&batch(vec![ones(100)])));
        let work = |rows: &RecordBatch| match rows.num_rows() {
            rows if rows > most_rows => resources_err!("too many"),
            rows => Ok((rows, rows * row_bytes)),
        };
        iter::from_fn(|| pace.step(work).unwrap()).collect_vec()
    };
    assert_eq!(steps(BATCH_BYTES / 20, usize::MAX), [64, 20, 16]);
    assert_eq!(steps(1, 40), [32, 32, 32, 4]);
}

#[test]
fn a_join_repeats_a_wide_row_in_short_batches() {
    let wide = batch(vec![ones(1), Arc::new(StringArray::from(vec!["x".repeat(BATCH_BYTES / 100)]))]);
    let many = batch(vec![ones(1000)]);
    for (build, keys) in [0, 1].into_iter().cartesian_product([vec![0], Vec::new()]) {
        let keys = [keys.clone(), keys];
        let join = Join { kind: JoinKind::Inner, keys, null_equals_null: false, condition: None, build };
        let output = Selection { columns: vec![1], schema: schema_of([wide.column(1).data_type()]) };
        let memory = Memory { planned: u64::MAX, actual: u64::MAX };
        let joined = join.open(vec![once(&wide), once(&many)], &[wide.schema(), many.schema()], output, memory);
        let sizes = joined.unwrap().map(|batch| bytes_of(&batch.unwrap())).collect_vec();
        assert!(sizes.len() >= 10 && sizes.iter().all(|&bytes| bytes <= BATCH_BYTES), "{sizes:?}");
    }
}
