//! Fetches a query's rows and prints them as they arrive, in order and in bounded memory.
//!
//! Fetching, unpacking, decoding, rendering and writing all overlap, and those in the middle take several threads. Arrow is
//! neither decoded nor rendered.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamDecoder;
use bytes::Bytes;
use futures::channel::mpsc::{Sender, channel};
use futures::future::{RemoteHandle, pending, ready};
use futures::stream::BoxStream;
use futures::{FutureExt, SinkExt, Stream, StreamExt, TryStreamExt, stream};
use reweave_operators::packed_rows::unpack;
use reweave_protocol::Client;
use reweave_protocol::api::JobStatus;

use crate::is_closed_pipe;
use crate::rows::{Format, Printer};

const PARTS_AT_ONCE: usize = 4;
const PARTS_UNPACKED_AT_ONCE: usize = 8;
const MOST_RENDERING_THREADS: usize = 16;
const END_OF_STREAM: [u8; 8] = [0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0];

/// Stops after `most` rows, and says so if there were more. It also stops once nobody reads them.
pub async fn print_rows(client: &Client, status: &JobStatus, format: Format, most: Option<usize>) -> Result<()> {
    let printed = with_parts(client, status, async |parts| match format {
        Format::Arrow => pass_on(parts).await,
        _ => print(parts, format, most).await,
    });
    printed.await.or_else(|error| if is_closed_pipe(&error) { Ok(()) } else { Err(error) })
}

/// Appends each part to the next of the files in turn. One file takes one write at a time, which is slower than the rows come.
pub async fn deal_rows(client: &Client, status: &JobStatus, files: &[PathBuf]) -> Result<()> {
    let (mut ends, mut turns) = (vec![0; files.len()], (0..files.len()).cycle());
    let write = |part: Bytes| {
        let turn = turns.next().expect("there are files");
        let (file, start) = (files[turn].clone(), ends[turn]);
        ends[turn] += part.len() as u64;
        on_thread(move || Ok(File::options().write(true).open(file)?.write_all_at(&part, start)?))
    };
    with_parts(client, status, |parts| parts.map_ok(write).try_buffer_unordered(files.len()).try_collect()).await
}

/// Gives `take` the parts in order, each as an Arrow stream.
async fn with_parts<Taking: Future<Output = Result<()>>>(
    client: &Client,
    status: &JobStatus,
    take: impl FnOnce(BoxStream<'static, Result<Bytes>>) -> Taking,
) -> Result<()> {
    let (sender, parts) = channel(PARTS_AT_ONCE - 1);
    let unpacked = async |part: Result<Vec<u8>>| on_thread(|| Ok(unpack(part?.into())?)).await;
    let fetching = async {
        fetch(client, status, sender).await;
        pending().await
    };
    tokio::select! {
        taken = take(parts.then(|part| part).map(unpacked).buffered(PARTS_UNPACKED_AT_ONCE).boxed()) => taken,
        never = fetching => never,
    }
}

/// Requests run to their end whether or not their answers are awaited. One left half done while the reader pauses would time out.
async fn fetch(client: &Client, status: &JobStatus, answers: Sender<RemoteHandle<Result<Vec<u8>>>>) {
    let requests = stream::unfold((0..status.row_parts, answers), |(mut parts, mut answers)| async move {
        let (request, answer) = client.rows(status, parts.next()?).map(|part| Ok(part?)).remote_handle();
        answers.feed(answer).await.ok()?;
        Some((request, (parts, answers)))
    });
    requests.for_each_concurrent(PARTS_AT_ONCE, |request| request).await
}

/// Each part is a whole Arrow stream, with the same schema and no dictionaries. So one stream is the first's schema, the
/// batches of all, and an end.
async fn pass_on(parts: impl Stream<Item = Result<Bytes>>) -> Result<()> {
    let write = |is_first: bool, part: Bytes| {
        on_thread(move || {
            let schema_bytes = 8 + u32::from_le_bytes(part.get(4..8).context("a part is empty")?.try_into()?) as usize;
            let messages =
                part.get(if is_first { 0 } else { schema_bytes }..).and_then(|it| it.strip_suffix(&END_OF_STREAM));
            std::io::stdout().write_all(messages.context("a part is cut short")?)?;
            Ok(false)
        })
    };
    parts.try_fold(true, write).await?;
    on_thread(|| Ok(std::io::stdout().write_all(&END_OF_STREAM).and_then(|()| std::io::stdout().flush())?)).await
}

async fn print(parts: impl Stream<Item = Result<Bytes>>, format: Format, most: Option<usize>) -> Result<()> {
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
    // All that is ready is written at once, since a change of threads takes about as long as the write of one batch.
    let print_some = async |mut printer: Printer, batches: Vec<Result<_>>| {
        let batches = batches.into_iter().collect::<Result<Vec<_>>>()?;
        on_thread(move || batches.into_iter().try_for_each(|batch| printer.print(batch)).map(|()| printer)).await
    };
    let printer = rendered.ready_chunks(threads).map(Ok).try_fold(printer, print_some).await?;
    on_thread(move || printer.finish()).await?;
    if let (true, Some(most)) = (is_cut, most) {
        say!("only the first {most} rows are shown: for all of them, use the format csv, or redirect the output");
    }
    Ok(())
}

/// The batches point into the part.
fn decode(part: Bytes) -> Result<(SchemaRef, Vec<RecordBatch>)> {
    let (mut decoder, mut part, mut batches) = (StreamDecoder::new(), Buffer::from(part), Vec::new());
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
