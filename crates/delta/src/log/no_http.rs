//! Keeps Delta's library to the store that it is given.
//!
//! A checkpoint may name any URL as its sidecar. If that looks like a signed one, the library fetches it by itself,
//! from any server, and so past the allowed prefixes. Only its reader of Parquet does so, but that can be replaced only
//! by wrapping all that leads to it.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use delta_kernel::schema::SchemaRef;
use delta_kernel::{
    DeltaResult, DeltaResultIteratorStatic, Engine, EngineData, Error, EvaluationHandler, FileDataReadResultIterator,
    FileMeta, JsonHandler, ParquetFooter, ParquetHandler, PredicateRef, StorageHandler,
};
use deltalake_core::DeltaTableError;
use deltalake_core::kernel::transaction::TransactionError;
use deltalake_core::logstore::{CommitOrBytes, LogStore, LogStoreConfig, LogStoreRef};
use object_store::ObjectStore;
use url::Url;
use uuid::Uuid;

pub(super) struct NoHttp<T>(pub T);

fn check(file: &FileMeta) -> DeltaResult<()> {
    match file.location.scheme() {
        "http" | "https" => Err(Error::generic("its log names a file by an HTTP address, which is not allowed")),
        _ => Ok(()),
    }
}

impl ParquetHandler for NoHttp<Arc<dyn ParquetHandler>> {
    fn read_parquet_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        predicate: Option<PredicateRef>,
    ) -> DeltaResult<FileDataReadResultIterator> {
        files.iter().try_for_each(check)?;
        self.0.read_parquet_files(files, schema, predicate)
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> DeltaResult<ParquetFooter> {
        check(file)?;
        self.0.read_parquet_footer(file)
    }

    fn write_parquet_file(&self, file: Url, data: DeltaResultIteratorStatic<Box<dyn EngineData>>) -> DeltaResult<()> {
        self.0.write_parquet_file(file, data)
    }
}

impl Engine for NoHttp<Arc<dyn Engine>> {
    fn parquet_handler(&self) -> Arc<dyn ParquetHandler> {
        Arc::new(NoHttp(self.0.parquet_handler()))
    }

    fn evaluation_handler(&self) -> Arc<dyn EvaluationHandler> {
        self.0.evaluation_handler()
    }

    fn storage_handler(&self) -> Arc<dyn StorageHandler> {
        self.0.storage_handler()
    }

    fn json_handler(&self) -> Arc<dyn JsonHandler> {
        self.0.json_handler()
    }
}

#[async_trait]
impl LogStore for NoHttp<LogStoreRef> {
    fn engine(&self, operation: Option<Uuid>) -> Arc<dyn Engine> {
        Arc::new(NoHttp(self.0.engine(operation)))
    }

    fn name(&self) -> String {
        self.0.name()
    }

    fn config(&self) -> &LogStoreConfig {
        self.0.config()
    }

    fn object_store(&self, operation: Option<Uuid>) -> Arc<dyn ObjectStore> {
        self.0.object_store(operation)
    }

    fn root_object_store(&self, operation: Option<Uuid>) -> Arc<dyn ObjectStore> {
        self.0.root_object_store(operation)
    }

    async fn get_latest_version(&self, start: u64) -> Result<u64, DeltaTableError> {
        deltalake_core::logstore::get_latest_version(self, start).await
    }

    async fn read_commit_entry(&self, version: u64) -> Result<Option<Bytes>, DeltaTableError> {
        self.0.read_commit_entry(version).await
    }

    async fn write_commit_entry(&self, version: u64, entry: CommitOrBytes, id: Uuid) -> Result<(), TransactionError> {
        self.0.write_commit_entry(version, entry, id).await
    }

    async fn abort_commit_entry(&self, version: u64, entry: CommitOrBytes, id: Uuid) -> Result<(), TransactionError> {
        self.0.abort_commit_entry(version, entry, id).await
    }
}
