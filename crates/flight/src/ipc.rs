//! Between record batches and Flight's messages, each of which is one message of an Arrow IPC stream.

use arrow::array::RecordBatch;
use arrow::datatypes::{FieldRef, Schema};
use arrow::error::ArrowError;
use arrow::ipc::writer::{DictionaryTracker, EncodedData, IpcDataGenerator, IpcWriteContext, IpcWriteOptions};
use arrow_flight::{FlightData, FlightInfo};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tonic::Streaming;

use crate::replies::{LARGEST_MESSAGE, Replies, Result, internal, invalid};

/// Many gRPC clients refuse a message of more than 4 MiB.
const MESSAGE_BYTES: usize = 2 << 20;

/// Some rows of a result.
pub enum Piece {
    Batch(RecordBatch),
    /// A batch as its task has encoded it.
    Encoded(FlightData),
}

/// The batches of a part of a result, unless one is too large for a message. A part has no dictionaries.
pub fn encoded_batches(mut part: Bytes) -> Option<Vec<Piece>> {
    let mut batches = Vec::new();
    let mut take = |bytes: usize| (bytes <= part.len()).then(|| part.split_to(bytes));
    while let header_bytes @ 1.. = u32::from_le_bytes(*take(8)?.last_chunk()?) {
        let data_header = take(header_bytes as usize)?;
        let message = arrow::ipc::root_as_message(&data_header).ok()?;
        let data_body = take(message.bodyLength() as usize).filter(|body| body.len() <= MESSAGE_BYTES)?;
        if message.header_as_schema().is_none() {
            batches.push(Piece::Encoded(FlightData { data_header, data_body, ..FlightData::default() }));
        }
    }
    Some(batches)
}

/// The first batch gives the schema. A batch is read only when the client has made room for it.
pub fn encode(batches: Replies<Piece>) -> Replies<FlightData> {
    let mut encoder = None;
    let encode = move |piece: Result<Piece>| -> Result<Vec<FlightData>> {
        let (batch, mut messages) = match piece? {
            Piece::Batch(batch) => (batch, Vec::new()),
            Piece::Encoded(message) => return Ok(vec![message]),
        };
        let encoder = encoder.get_or_insert_with(|| Encoder::start(batch.schema_ref(), &mut messages));
        encoder.add(batch, &mut messages).map_err(internal)?;
        Ok(messages.into_iter().map(FlightData::from).collect())
    };
    batches.map(encode).map_ok(|messages| stream::iter(messages).map(Ok)).try_flatten().boxed()
}

/// The types as a query's result has them.
pub fn plain_schema(schema: &Schema) -> Schema {
    let plain = |field: &FieldRef| field.as_ref().clone().with_data_type(reweave_sql::unshared(field.data_type()));
    Schema::new_with_metadata(schema.fields().iter().map(plain).collect::<Vec<_>>(), schema.metadata().clone())
}

/// The library's encoder cuts a batch by the mean size of its rows, so a run of long ones would overfill a message.
struct Encoder {
    dictionaries: DictionaryTracker,
    options: IpcWriteOptions,
    context: IpcWriteContext,
}

impl Encoder {
    fn start(schema: &Schema, messages: &mut Vec<EncodedData>) -> Self {
        let (mut dictionaries, options) = (DictionaryTracker::new(false), IpcWriteOptions::default());
        messages.push(IpcDataGenerator {}.schema_to_bytes_with_dictionary_tracker(schema, &mut dictionaries, &options));
        Self { dictionaries, options, context: IpcWriteContext::default() }
    }

    /// Halves the batch until it fits in a message.
    fn add(&mut self, batch: RecordBatch, messages: &mut Vec<EncodedData>) -> std::result::Result<(), ArrowError> {
        let rows = batch.num_rows();
        if rows == 0 {
            return Ok(());
        }
        let (dictionaries, data) =
            IpcDataGenerator {}.encode(&batch, &mut self.dictionaries, &self.options, &mut self.context)?;
        messages.extend(dictionaries);
        if data.arrow_data.len() <= MESSAGE_BYTES || rows == 1 {
            messages.push(data);
            return Ok(());
        }
        drop(data);
        self.add(batch.slice(0, rows / 2), messages)?;
        self.add(batch.slice(rows / 2, rows - rows / 2), messages)
    }
}

/// A schema as it stands in other messages.
pub fn schema_bytes(schema: &Schema) -> Result<Bytes> {
    Ok(FlightInfo::new().try_with_schema(&plain_schema(schema)).map_err(internal)?.schema)
}

/// The values that a client binds, as an IPC stream, which only a planner process decodes.
pub async fn read_parameters(first: FlightData, rest: Streaming<FlightData>) -> Result<Bytes> {
    let (mut messages, mut stream) = (stream::iter([Ok(first)]).chain(rest), Vec::new());
    while let Some(message) = messages.try_next().await? {
        append(&message, &mut stream)?;
        if stream.len() > LARGEST_MESSAGE {
            return Err(invalid("the parameters are too large"));
        }
    }
    Ok(stream.into())
}

/// Adds a message to an IPC stream, and returns its header, if it has one.
pub fn append<'a>(message: &'a FlightData, stream: &mut Vec<u8>) -> Result<Option<arrow::ipc::Message<'a>>> {
    let FlightData { data_header: header, data_body: body, .. } = message;
    if header.is_empty() {
        return Ok(None);
    }
    // Arrow's reader allocates whatever size a message claims, and a failed allocation would end the process.
    let message = arrow::ipc::root_as_message(header).map_err(invalid)?;
    let batch = message.header_as_record_batch().or_else(|| message.header_as_dictionary_batch()?.data());
    if message.bodyLength() != body.len() as i64 || batch.is_some_and(|batch| batch.compression().is_some()) {
        return Err(invalid("rows and parameters must be whole and uncompressed"));
    }
    // Polars sends the addresses of Python objects as such bytes, and does not say so.
    let columns = || message.header_as_schema().and_then(|schema| schema.fields()).into_iter().flatten();
    if let Some(column) = columns().find(|it| it.type_as_fixed_size_binary().is_some_and(|it| it.byteWidth() == 8)) {
        return Err(invalid(format!(
            "{:.100} may hold Python objects, of which Polars sends only the addresses: convert it to text or plain binary",
            column.name().unwrap_or_default()
        )));
    }
    // ADBC's driver sends categorical periods as their numbers, without their type.
    if let Some(column) = columns().find(has_categorical_integers) {
        return Err(invalid(format!(
            "{:.100} is a categorical of integers, and the driver sends one of periods as the same: convert it to its \
             values' type, or to text",
            column.name().unwrap_or_default()
        )));
    }
    for piece in [&[0xff; 4], &(header.len() as u32).to_le_bytes(), &header[..], &body[..]] {
        stream.extend_from_slice(piece);
    }
    Ok(Some(message))
}

fn has_categorical_integers(field: &arrow::ipc::Field) -> bool {
    field.dictionary().is_some() && field.type_as_int().is_some()
        || field.children().is_some_and(|children| children.iter().any(|it| has_categorical_integers(&it)))
}
