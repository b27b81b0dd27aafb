//! Fetches a query's rows and prints them as they arrive, in order and in bounded memory.
//!
//! Fetching, decoding, rendering and writing all overlap, and the two in the middle take several threads.

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamDecoder;
use futures::channel::mpsc::{Sender, channel};
use futures::future::{join_all, pending, ready};
use futures::{SinkExt, Stream, StreamExt, TryStreamExt, stream};
use reweave_protocol::Client;
use reweave_protocol::api::JobStatus;

use crate::is_closed_pipe;
use crate::rows::{Format, Printer};

const PARTS_AT_ONCE: usize = 4;
const MOST_RENDERING_THREADS: usize = 16;

/// Stops after `most` rows, and says so if there were more. It also stops once nobody reads them.
pub async fn print_rows(client: &Client, status: &JobStatus, format: Format, most: Option<usize>) -> Result<()> {
    let (sender, parts) = channel(0);
    let fetching = async {
        fetch(client, status, sender).await;
        pending().await
    };
    let printed = tokio::select! {
        printed = print(parts, format, most) => printed,
        never = fetching => never,
    };
    printed.or_else(|error| if is_closed_pipe(&error) { Ok(()) } else { Err(error) })
}

/// Requests run to their end before any answer is passed on. One left half done while the reader pauses would time out.
async fn fetch(client: &Client, status: &JobStatus, mut parts: Sender<Result<Vec<u8>>>) {
    for first in (0..status.row_parts).step_by(PARTS_AT_ONCE) {
        let requests = (first..status.row_parts).take(PARTS_AT_ONCE).map(|part| client.rows(status, part));
        for part in join_all(requests).await {
            let _ = parts.send(part.map_err(Into::into)).await;
        }
    }
}

async fn print(parts: impl Stream<Item = Result<Vec<u8>>>, format: Format, most: Option<usize>) -> Result<()> {
    let parts = parts
        .map(async |part| {
            let part = part?;
            on_thread(|| decode(part)).await
        })
        .buffered(PARTS_AT_ONCE);
    let mut parts = std::pin::pin!(parts);
    let Some((schema, first)) = parts.try_next().await? else { return Ok(()) };
    let later = parts.map_ok(|(_, batches)| stream::iter(batches).map(anyhow::Ok)).try_flatten();

    let (mut room, mut is_cut) = (most.unwrap_or(usize::MAX), false);
    let shown = stream::iter(first).map(Ok).chain(later).scan((), |(), batch| {
        let was_cut = is_cut;
        let shown = batch.map(|batch| {
            let rows = batch.num_rows().min(room);
            is_cut |= rows < batch.num_rows();
            room -= rows;
            batch.slice(0, rows)
        });
        ready((!was_cut).then_some(shown))
    });
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(MOST_RENDERING_THREADS));
    let rendered = shown
        .map(async |batch| {
            let batch = batch?;
            on_thread(move || format.render(batch)).await
        })
        .buffered(threads);

    let printer = on_thread(move || Printer::new(format, schema)).await?;
    let print_one = async |mut printer: Printer, batch| on_thread(move || printer.print(batch).map(|()| printer)).await;
    let printer = rendered.try_fold(printer, print_one).await?;
    on_thread(move || printer.finish()).await?;
    if let (true, Some(most)) = (is_cut, most) {
        say!("only the first {most} rows are shown: for all of them, use the format csv, or redirect the output");
    }
    Ok(())
}

/// The batches point into the part.
fn decode(part: Vec<u8>) -> Result<(SchemaRef, Vec<RecordBatch>)> {
    let (mut decoder, mut part, mut batches) = (StreamDecoder::new(), Buffer::from_vec(part), Vec::new());
    while let Some(batch) = decoder.decode(&mut part)? {
        batches.push(batch);
    }
    decoder.finish()?;
    Ok((decoder.schema().context("a part is empty")?, batches))
}

/// A write waits for as long as the reader pauses, and must not keep signals from being heard.
async fn on_thread<T: Send + 'static>(print: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let print = std::sync::Arc::new(std::sync::Mutex::new(Some(print)));
    let print_once = move || print.lock().ok().and_then(|mut print| print.take()).context("it was begun twice")?();
    // Tokio panics if it cannot start a thread, and this one must then do.
    let print_here = print_once.clone();
    match std::panic::catch_unwind(move || tokio::task::spawn_blocking(print_once)) {
        Ok(printing) => printing.await?,
        Err(_) => print_here(),
    }
    .context("cannot print the rows")
}
