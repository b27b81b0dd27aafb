//! A part of a large result, packed as a shuffle is. That is often under half the size of Arrow.
//!
//! Rows are synced to `--state` before anybody gets them, so a large result takes as long as its bytes do. The command unpacks
//! them by itself, and the coordinator does so for all other clients.
//!
//! ```text
//! | MAGIC | the size once unpacked: u32 | the size of the next: u32 | an Arrow stream without rows | blocks |
//! ```

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::{Buf, Bytes};
use itertools::Itertools;
use reweave_shuffle::{Output, Reader, Routing, Spread, Writer};

/// An Arrow stream begins with four bytes of ones. Parts outlive an upgrade, so another format of blocks needs another number.
const MAGIC: [u8; 4] = *b"RWP1";
/// Smaller parts are not worth it. Larger ones have huge rows, which must not be in memory twice.
const PACKED_BYTES: std::ops::Range<usize> = 1 << 20..16 << 20;
const RUN_BYTES: u64 = 1 << 20;

/// Returns `None` unless that saves a quarter of the `bytes` that the batches take.
pub(crate) fn pack(schema: &SchemaRef, batches: &[RecordBatch], bytes: usize) -> Result<Option<Vec<u8>>, ArrowError> {
    let is_flat =
        |it: &DataType| it.is_primitive() || matches!(it, DataType::Boolean | DataType::Utf8 | DataType::Binary);
    if !PACKED_BYTES.contains(&bytes) || !schema.fields().iter().all(|field| is_flat(field.data_type())) {
        return Ok(None);
    }
    let (columns, routing) = (as_arrow(schema, &[], 0)?, Routing::new(Vec::new(), Vec::new(), Spread::Even(1)));
    let mut part = Vec::with_capacity(bytes / 2);
    part.extend([MAGIC, (bytes as u32).to_le_bytes(), (columns.len() as u32).to_le_bytes()].concat());
    part.extend(columns);
    let mut writer = Writer::new(&mut part, &routing, RUN_BYTES, u64::MAX / 2, 0);
    batches.iter().try_for_each(|batch| writer.write(batch.clone()))?;
    writer.finish()?;
    part.truncate(Output::index_start(&part, part.len() as u64)? as usize);
    Ok((part.len() <= bytes / 4 * 3).then_some(part))
}

pub(crate) fn as_arrow(schema: &SchemaRef, batches: &[RecordBatch], bytes: usize) -> Result<Vec<u8>, ArrowError> {
    let mut stream = StreamWriter::try_new(Vec::with_capacity(bytes + bytes / 16), schema)?;
    batches.iter().try_for_each(|batch| stream.write(batch))?;
    stream.into_inner()
}

/// About what a part takes as an Arrow stream, or `None` if it is one.
pub fn unpacked_bytes(part: &[u8]) -> Option<usize> {
    Some(part.strip_prefix(&MAGIC)?.try_get_u32_le().ok()? as usize)
}

/// A part as an Arrow stream, whether or not it is packed.
pub fn unpack(mut part: Bytes) -> Result<Bytes, ArrowError> {
    let Some(bytes) = unpacked_bytes(&part) else { return Ok(part) };
    part.advance(MAGIC.len() + size_of::<u32>());
    let length = part.try_get_u32_le().ok().map(|it| it as usize).filter(|&length| length <= part.len());
    let columns = part.split_to(length.ok_or_else(|| ArrowError::IpcError("a part is cut short".into()))?);
    let schema = StreamReader::try_new(&columns[..], None)?.schema();
    let types = schema.fields().iter().map(|field| field.data_type().clone()).collect_vec();
    let mut stream = StreamWriter::try_new(Vec::with_capacity(bytes + bytes / 16), &schema)?;
    let (blocks, all) = (Box::new(std::iter::once(Ok(part))), (0..types.len()).collect_vec());
    Reader::new(blocks, &types, &all, schema, 0..u64::MAX).try_for_each(|batch| stream.write(&batch?))?;
    Ok(stream.into_inner()?.into())
}

/// Should the format of blocks change, this part must still be read, or else be refused by its number.
#[test]
fn a_part_that_an_earlier_build_stored_is_read() {
    let stream = unpack(Bytes::from_static(include_bytes!("packed_rows.bin"))).unwrap();
    let batches: Vec<RecordBatch> = StreamReader::try_new(&stream[..], None).unwrap().try_collect().unwrap();
    let shown = |batch: &RecordBatch, row| {
        batch.columns().iter().map(|column| arrow::util::display::array_value_to_string(column, row).unwrap()).join("|")
    };
    let rows = batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |row| shown(batch, row)));
    let expected = |n: usize| {
        let (rest, padding) = (["", "1", "2"][n % 3], "x".repeat(3000 + n % 2));
        format!("{}|{rest}|{:?}|{}|{n}.00|row {n}|{padding}", n * n, n as f64 / 4.0, n.is_multiple_of(2))
    };
    itertools::assert_equal(rows, (0..500).map(expected));
}
