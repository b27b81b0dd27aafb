//! Writes all of a task's rows to one draft. It is uploaded as it grows, so it may be larger than the task's memory.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use bytes::Bytes;
use datafusion::common::{Result, exec_datafusion_err, exec_err};
use datafusion::execution::SendableRecordBatchStream;
use futures::TryStreamExt;
use itertools::Itertools;
use object_store::buffered::BufWriter;
use parquet::arrow::ArrowWriter;
use parquet::file::metadata::KeyValue;
use reweave_functions::lookalikes::stored;
use reweave_storage::{Access, Stores};
use tokio::io::AsyncWriteExt;

use super::record::Tally;
use super::{DRAFT, Export};
use crate::output::write::{conform, properties};
use crate::output::{Destination, WrittenFile};
use crate::types::adapt;
use crate::{Error, Format, printing};

const PART_BYTES: usize = 8 << 20;
const PARTS_AT_ONCE: usize = 3;
const MAX_ROW_GROUP_BYTES: usize = 128 << 20;
/// S3 copies no larger object in one request, which is how a folder's part gets its name. One file passes through the coordinator.
const MAX_BYTES_IN_A_BUCKET: u64 = 5_000_000_000;

/// No rows make no draft, unless the export is one file. A draft's `statistics` are the digest of its bytes.
pub async fn write(
    to: &Destination,
    export: Export,
    [job_tag, attempt_tag]: [&str; 2],
    rows: SendableRecordBatchStream,
    stores: &Stores,
    memory: usize,
) -> Result<Vec<WrittenFile>> {
    let (store, site) = stores.open(&to.location, Access::Write).map_err(Error::from)?;
    let path = format!("{DRAFT}{job_tag}-{attempt_tag}").replace(|it: char| !it.is_ascii_alphanumeric(), "-");
    let upload = BufWriter::with_capacity(store, site.join(&*path), PART_BYTES).with_max_concurrency(PARTS_AT_ONCE);
    let mut draft = Draft { to, upload, tally: Tally::default(), file: WrittenFile { path, ..WrittenFile::default() } };
    let mut writing = std::pin::pin!(async {
        if let Err(error) = draft.fill(export, rows, memory).await {
            let _ = draft.upload.abort().await;
            return Err(error);
        }
        if draft.file.rows == 0 && !export.is_one_file {
            return Ok(Vec::new());
        }
        match draft.upload.shutdown().await.map_err(|error| error.downcast::<object_store::Error>()) {
            Ok(()) => Ok(vec![WrittenFile { statistics: draft.tally.contents().digest, ..draft.file }]),
            Err(Ok(error)) => Err(Error::caused(&to.location, &error).into()),
            Err(Err(error)) => Err(Error::caused(&to.location, &error).into()),
        }
    });
    // The upload spawns its parts, and a task's thread has no runtime of its own.
    std::future::poll_fn(|context| {
        let _runtime = stores.runtime().enter();
        writing.as_mut().poll(context)
    })
    .await
}

struct Draft<'a> {
    to: &'a Destination,
    upload: BufWriter,
    tally: Tally,
    file: WrittenFile,
}

impl Draft<'_> {
    async fn fill(&mut self, export: Export, mut rows: SendableRecordBatchStream, memory: usize) -> Result<()> {
        let schema = &self.to.schema;
        let notes = schema.metadata().get(stored::KEY).map(|it| vec![KeyValue::new(stored::KEY.into(), it.clone())]);
        let mut parquet = match export.format {
            Format::Parquet => Some(
                ArrowWriter::try_new(
                    Vec::new(),
                    schema.clone(),
                    Some(properties(schema)?.into_builder().set_key_value_metadata(notes).build()),
                )
                .map_err(ArrowError::from)?,
            ),
            _ => None,
        };
        if export.has_header {
            self.add(printing::csv_header(schema)).await?;
        }
        while let Some(batch) = rows.try_next().await? {
            self.file.rows += batch.num_rows() as u64;
            let bytes = match &mut parquet {
                Some(writer) => {
                    writer.write(&conform(&batch, self.to)?).map_err(ArrowError::from)?;
                    if writer.memory_size() > MAX_ROW_GROUP_BYTES.min(memory / 3) {
                        writer.flush().map_err(ArrowError::from)?;
                    }
                    std::mem::take(writer.inner_mut())
                }
                None => {
                    let columns =
                        batch.columns().iter().zip(schema.fields()).map(|(it, to)| adapt(it, to.data_type(), false));
                    let batch = RecordBatch::try_new(Arc::clone(schema), columns.try_collect()?)?;
                    let lines = if export.format == Format::Csv { printing::csv_lines } else { printing::json_lines };
                    lines(&batch).map_err(|error| exec_datafusion_err!("{error:#}"))?
                }
            };
            self.add(bytes).await?;
        }
        parquet.iter_mut().try_for_each(crate::columnar::seal).map_err(ArrowError::from)?;
        self.add(parquet.map(ArrowWriter::into_inner).transpose().map_err(ArrowError::from)?.unwrap_or_default()).await
    }

    async fn add(&mut self, bytes: Vec<u8>) -> Result<()> {
        self.file.bytes += bytes.len() as u64;
        if self.to.location.has_host() && self.file.bytes > MAX_BYTES_IN_A_BUCKET {
            return exec_err!("a file that is exported to a bucket can have 5 GB at most; export to a folder");
        }
        self.tally.add(&bytes);
        let mut bytes = Bytes::from(bytes);
        while !bytes.is_empty() {
            let part = bytes.split_to(bytes.len().min(PART_BYTES));
            self.upload.put(part).await.map_err(|error| Error::caused(&self.to.location, &error))?;
        }
        Ok(())
    }
}
