//! Prepares rows for `DISTINCT` calls that skip NULLs, by making a value NULL wherever it repeats within its key.
//!
//! Grouping by the keys and the values would do as well. But it would merge the states of the calls beside them once for each
//! value, and those are about to be merged by the keys anyway.
//!
//! Invariant: every row comes out, in order, and only its values may change.

use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::nullif;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;

use crate::batches::Batches;
use crate::memory::Memory;
use crate::packed_keys::group_table;

/// The rows begin with so many `keys`, and then so many `values`.
pub(crate) fn blank(input: Batches, schema: &SchemaRef, [keys, values]: [usize; 2], memory: Memory) -> Result<Batches> {
    let mut table = group_table(schema.project(&Vec::from_iter(0..keys + values))?.into())?;
    let (mut groups, mut is_seen) = (Vec::new(), Vec::new());
    Ok(Box::new(input.map(move |batch| {
        let (schema, mut columns, rows) = batch?.into_parts();
        table.intern(&columns[..keys + values], &mut groups)?;
        is_seen.resize(table.len(), false);
        memory.must_hold(table.size() + is_seen.capacity(), "the state of an aggregate")?;
        let repeats = BooleanBuffer::collect_bool(rows, |row| std::mem::replace(&mut is_seen[groups[row]], true));
        let repeats = BooleanArray::from(repeats);
        for column in &mut columns[keys..keys + values] {
            *column = nullif(column, &repeats)?;
        }
        Ok(RecordBatch::try_new(schema, columns)?)
    })))
}

#[cfg(test)]
#[test]
fn each_value_of_a_key_stays_once_whether_or_not_the_rows_spill() {
    use arrow::array::{AsArray, Int64Array};
    use arrow::datatypes::{DataType, Int64Type};
    use itertools::Itertools;

    use crate::pipeline::{Sources, open};
    use crate::{Node, Operator};

    const ROWS: i64 = 300_000;
    // A third of the rows are one value of one key, which no spill can divide.
    let row = |number: i64| if number % 3 == 0 { [0, -1, number] } else { [number % 7, number % 20_000, number] };
    let column = |at: usize| std::sync::Arc::new(Int64Array::from_iter_values((0..ROWS).map(|it| row(it)[at]))) as _;
    let held = crate::encoded::batch_of((0..3).map(column).collect(), ROWS as usize).unwrap();
    let node = |operator, inputs| Node {
        operator,
        inputs,
        columns: vec![0, 1, 2],
        types: vec![DataType::Int64; 3],
        label: None,
    };
    let plan = node(Operator::BlankRepeats { keys: 1, values: 1 }, vec![node(Operator::Held(0), Vec::new())]);
    for planned in [1 << 30, 2 << 20] {
        let scratch = tempfile::tempdir().unwrap();
        let mut sources = Sources {
            index: 0,
            files: None,
            reads: Vec::new().into_iter(),
            held: vec![held.clone()],
            memory: Memory { planned, actual: planned, shrinks: 0 },
            scratch: scratch.path().join("spills"),
            rows_in: Default::default(),
            profiler: crate::profile::Profiler::start(),
        };
        let batches: Vec<_> = open(&plan, &mut sources).unwrap().try_collect().unwrap();
        let all = |at: usize| batches.iter().flat_map(move |batch| batch.column(at).as_primitive::<Int64Type>());
        assert_eq!(sources.scratch.exists(), planned < 1 << 30);
        assert!(all(2).flatten().sorted().eq(0..ROWS));
        let kept = all(0).zip(all(1)).filter_map(|(key, value)| key.zip(value));
        assert!(kept.sorted().eq((0..ROWS).map(|it| (row(it)[0], row(it)[1])).sorted().dedup()));
    }
}
