//! The rows of a file that a table counts as deleted, by their numbers. Delta's kernel finds and decodes them.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::error::ArrowError;
use delta_kernel::actions::deletion_vector::{DeletionVectorDescriptor, DeletionVectorStorageType};
use object_store::prefix::PrefixStore;
use reweave_storage::{Access, Stores};
use roaring::RoaringTreemap;
use serde_json::Value;

use super::Log;
use crate::file::DeletionVector;
use crate::{Error, Result};

pub(crate) struct DeletedRows(RoaringTreemap);

impl DeletionVector {
    pub fn locate(descriptor: Value, log: &Log) -> Result<Self> {
        let descriptor: deltalake_core::kernel::DeletionVectorDescriptor =
            serde_json::from_value(descriptor).map_err(|error| log.explain(error))?;
        let descriptor = DeletionVectorDescriptor::try_from(descriptor).map_err(|error| log.explain(error))?;
        let folder = deltalake_core::table::normalize_table_url(&log.location);
        let (location, inline) = match descriptor.absolute_path(&folder).map_err(|error| log.explain(error))? {
            Some(file) => (log.resolve(file.as_str())?, None),
            None => (log.location.clone(), Some(descriptor.path_or_inline_dv)),
        };
        let (offset, bytes, rows) = (descriptor.offset, descriptor.size_in_bytes, descriptor.cardinality);
        Ok(DeletionVector { location, inline, offset, bytes, rows })
    }

    pub async fn read(&self, stores: &Stores) -> Result<DeletedRows> {
        let (storage_type, path_or_inline_dv) = match self.inline.clone() {
            Some(inline) => (DeletionVectorStorageType::Inline, inline),
            None => (DeletionVectorStorageType::PersistedAbsolute, "memory:///".into()),
        };
        let (offset, size_in_bytes, cardinality) = (self.offset, self.bytes, self.rows);
        let descriptor =
            DeletionVectorDescriptor { storage_type, path_or_inline_dv, offset, size_in_bytes, cardinality };
        // A shallow clone's vectors lie with the table that it was cloned from, so each is opened as a location.
        let log = Log::open(&self.location, Access::Read, stores).await?;
        // The kernel does not decode a bucket's URL, and so would miss a name with a space. It is therefore given a
        // store whose root is the file.
        let log = Log { store: Arc::new(PrefixStore::new(log.store, log.root)), root: Default::default(), ..log };
        let read = stores.runtime().spawn_blocking(move || {
            descriptor.read(log.engine().storage_handler(), &log.location).map_err(|error| log.explain(error))
        });
        match read.await.ok().transpose()? {
            Some(rows) if rows.len() == cardinality as u64 => Ok(DeletedRows(rows)),
            _ => Err(Error::about(&self.location, "a deletion vector is corrupt")),
        }
    }
}

impl DeletedRows {
    pub fn contains(&self, row: u64) -> bool {
        self.0.contains(row)
    }

    /// Returns a filter for consecutive batches of the file, of which the first starts at `row`.
    pub fn filter_from(self: Arc<Self>, mut row: u64) -> impl FnMut(RecordBatch) -> Result<RecordBatch, ArrowError> {
        move |batch| {
            let kept = BooleanBuffer::collect_bool(batch.num_rows(), |index| !self.0.contains(row + index as u64));
            row += batch.num_rows() as u64;
            filter_record_batch(&batch, &BooleanArray::new(kept, None))
        }
    }
}
