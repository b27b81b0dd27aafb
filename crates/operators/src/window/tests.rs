//! The planner's tests cover windows from SQL. This is for a size that only a summary can stand for.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array};
use arrow::datatypes::Int64Type;

use super::*;
use crate::schema_of;

fn batch(columns: &[&[i64]]) -> RecordBatch {
    let arrays = columns.iter().map(|column| Arc::new(Int64Array::from(column.to_vec())) as ArrayRef);
    RecordBatch::try_new(schema_of(&vec![DataType::Int64; columns.len()]), arrays.collect()).unwrap()
}

#[test]
fn ranks_pass_32_bits() {
    const BILLION: i64 = 1_000_000_000;
    let call = |function| {
        let frame = Frame { units: Units::Range, start: Bound::Unbounded, end: Bound::Current };
        WindowCall { function, arguments: Vec::new(), filter: None, frame, ordered: true }
    };
    let functions =
        [WindowFunction::RowNumber, WindowFunction::Rank, WindowFunction::DenseRank, WindowFunction::Ntile(60)];
    let window = Window { keys: Vec::new(), order: vec![SortKey::ascending(0)], calls: functions.map(call).into() };

    // Order values, rows and further groups. The piece's first row ties with a billion rows before it.
    let before = batch(&[&[1, 7], &[50 * BILLION, BILLION], &[5 * BILLION, 0]]);
    let after = batch(&[&[9], &[9 * BILLION - 2], &[0]]);
    let inputs = [batch(&[&[8, 7]]), before, after];
    let schemas = inputs.each_ref().map(RecordBatch::schema);
    let inputs = inputs.map(|input| Box::new(std::iter::once(Ok(input))) as Batches);
    let output = Selection::all(schema_of(&vec![DataType::Int64; 5]));
    let rows =
        window.evaluate(inputs.into(), &schemas, output, Memory { planned: 1 << 20, actual: 1 << 20, shrinks: 0 });
    let rows = rows.unwrap().next().unwrap().unwrap();

    let column = |index| rows.column(index).as_primitive::<Int64Type>().values().to_vec();
    assert_eq!(column(0), [7, 8]);
    assert_eq!(column(1), [51 * BILLION + 1, 51 * BILLION + 2]);
    assert_eq!(column(2), [50 * BILLION + 1, 51 * BILLION + 2]);
    assert_eq!(column(3), [5 * BILLION + 2, 5 * BILLION + 3]);
    assert_eq!(column(4), [52, 52]);
}
