//! Converts between our iterators of batches and DataFusion's streams, so that its operators can run inside a task.
//!
//! The streams block while they are polled. That is safe, because the task's thread has nothing else to do.

use std::sync::{Arc, Mutex};

use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::StreamExt;

use crate::batches::{BATCH_ROWS, Batches};
use crate::expression::DATAFUSION;

fn from_stream(mut stream: SendableRecordBatchStream) -> Batches {
    Box::new(std::iter::from_fn(move || pollster::block_on(stream.next())).fuse())
}

pub(crate) fn as_stream(schema: SchemaRef, batches: Batches) -> SendableRecordBatchStream {
    Box::pin(RecordBatchStreamAdapter::new(schema, futures::stream::iter(batches)))
}

pub(crate) fn execute(plan: &dyn ExecutionPlan, batch_rows: usize) -> Result<Batches> {
    let context = match batch_rows {
        BATCH_ROWS => DATAFUSION.clone(),
        _ => {
            let config = DATAFUSION.session_config().clone().with_batch_size(batch_rows);
            Arc::new(TaskContext::default().with_session_config(config))
        }
    };
    Ok(from_stream(plan.execute(0, context)?))
}

pub(crate) fn as_plan(schema: SchemaRef, batches: Batches) -> Result<Arc<dyn ExecutionPlan>> {
    let partitions = vec![Arc::new(Once(schema.clone(), Mutex::new(Some(batches)))) as _];
    Ok(Arc::new(StreamingTableExec::try_new(schema, partitions, None, [], false, None)?))
}

struct Once(SchemaRef, Mutex<Option<Batches>>);

impl std::fmt::Debug for Once {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("input")
    }
}

impl PartitionStream for Once {
    fn schema(&self) -> &SchemaRef {
        &self.0
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let batches = self.1.lock().ok().and_then(|mut batches| batches.take());
        let twice = || Box::new(std::iter::once(Err(internal_datafusion_err!("an input was read twice")))) as _;
        as_stream(self.0.clone(), batches.unwrap_or_else(twice))
    }
}
