//! Uploads the Python package's data frames ahead of their job.
//!
//! A frame may be one batch of gigabytes, whose slices would each carry all of its dictionaries and views. So it is cut into
//! parts of plain types here, at the client's own expense.

use std::os::fd::AsRawFd;

use anyhow::Result;
use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use arrow::ipc::writer::StreamWriter;
use futures::{StreamExt, TryStreamExt, stream};
use reweave_protocol::Client;
use reweave_protocol::api::{Frame, LARGEST_FRAME_PART, Submission};
use reweave_tables::frames::{PART_BYTES, decode, plain_batches};
use tokio::sync::mpsc;

use crate::usage;

/// So many of the largest parts fit in what a coordinator lets one user have on the way.
const PARTS_AT_ONCE: usize = 3;

/// Each frame is a name, and a file with an Arrow IPC stream.
pub async fn upload(client: &Client, submission: &Submission, frames: &[(String, String)]) -> Result<Vec<Frame>> {
    let mut uploaded = Vec::new();
    for (name, file) in frames {
        let (sender, mut parts) = mpsc::channel(1);
        let stream = map(file).map_err(|error| usage(format!("cannot read {file}: {error}")))?;
        let cutting = tokio::task::spawn_blocking(move || cut(stream, |part| Ok(sender.blocking_send(part)?)));
        let parts = stream::poll_fn(|context| parts.poll_recv(context));
        let parts = parts.map(|part| client.upload(submission, part)).buffered(PARTS_AT_ONCE).try_collect().await?;
        cutting.await?.map_err(|error| usage(format!("{name}: {error}")))?;
        uploaded.push(Frame { name: name.clone(), parts });
    }
    Ok(uploaded)
}

/// The map lasts as long as the process.
fn map(path: &str) -> std::io::Result<&'static [u8]> {
    let file = std::fs::File::open(path)?;
    let length = file.metadata()?.len() as usize;
    // SAFETY: the file has no name, its writer has finished, and it is never unmapped.
    unsafe {
        match libc::mmap(std::ptr::null_mut(), length, libc::PROT_READ, libc::MAP_PRIVATE, file.as_raw_fd(), 0) {
            libc::MAP_FAILED => Err(std::io::Error::last_os_error()),
            start => Ok(std::slice::from_raw_parts(start.cast(), length)),
        }
    }
}

fn cut(stream: &'static [u8], send: impl Fn(Vec<u8>) -> Result<()>) -> Result<()> {
    let (schema, batches) = decode(stream.into())?;
    let mut batches = batches.into_iter().flat_map(|batch| plain_batches(batch, schema.clone())).peekable();
    loop {
        send(next_part(&schema, &mut batches)?)?;
        if batches.peek().is_none() {
            return Ok(());
        }
    }
}

fn next_part(
    schema: &Schema,
    batches: &mut impl Iterator<Item = reweave_tables::Result<RecordBatch>>,
) -> Result<Vec<u8>> {
    let mut part = StreamWriter::try_new(Vec::with_capacity(2 * PART_BYTES), schema)?;
    for batch in batches {
        part.write(&batch?)?;
        if part.get_ref().len() >= PART_BYTES {
            break;
        }
    }
    let part = part.into_inner()?;
    anyhow::ensure!(part.len() <= LARGEST_FRAME_PART, "a row of a data frame may take 16 MiB");
    Ok(part)
}
