//! Copies a whole output from a peer, when the scheduler wants a second holder for it.
//!
//! Invariant: a copy is offered to readers only once every block of it has been verified. A copy that fails is not
//! tried again here, since the output can always be recomputed.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use reweave_cache::with_room;
use reweave_protocol::fetch::{End, Part, Want};
use reweave_scheduler::TaskId;
use reweave_shuffle::verify;

use crate::Worker;
use crate::block_store::{Chunk, StoredOutput};
use crate::client::{self, FetchContext, Recipient};
use crate::source::{Source, SourceUse};

/// How often a copy checks its source. Nothing waits for a copy, so it gives up if fetches from that source are
/// failing.
const CHECK: Duration = Duration::from_secs(1);

pub async fn copy(worker: &Worker, log: u64, task: TaskId, source: Arc<Source>) -> io::Result<StoredOutput> {
    let source = SourceUse::new(source);
    let temp = worker.folder.temp_path(&format!("job{}-stage{}-task{}.shuffle", task.job, task.stage, task.index));
    let (file, temp) = worker.writers.run(|| Ok((with_room(|| File::create_new(&temp.path))?, temp))).await?;
    let mut download = Download { worker, task, file: Arc::new(file), length: 0, end: None };
    let trouble = async {
        tokio::time::sleep(CHECK).await;
        while !source.0.is_failing() {
            tokio::time::sleep(CHECK).await;
        }
    };
    tokio::select! {
        // A copy has the most urgent rank, because a draining source may have only seconds left.
        fetched = client::fetch(worker, FetchContext { log, job: task.job, rank: 0 }, &source.0, &mut download) => fetched?,
        _ = trouble => return Err(io::Error::other("its holder does not answer")),
    }
    let Some(End::Whole(digest)) = download.end else { return Err(io::Error::other("its holder cannot read it")) };

    let (file, length) = (download.file, download.length);
    let held = Arc::new(
        worker.writers.run(move || file.set_len(length).and_then(|()| StoredOutput::open(temp, digest))).await?,
    );
    let mut reading = worker.block_store.read_all(held.clone());
    while let Some(chunk) = reading.next().await? {
        verify(&chunk.data).map_err(io::Error::other)?;
        if chunk.sections.iter().any(|section| section.end.is_some_and(|end| end != End::Whole(digest))) {
            return Err(io::Error::other("the copy differs from the original"));
        }
    }
    Ok(Arc::into_inner(held).expect("the reading has ended"))
}

struct Download<'a> {
    worker: &'a Worker,
    task: TaskId,
    file: Arc<File>,
    length: u64,
    end: Option<End>,
}

impl Recipient for Download<'_> {
    fn wants(&mut self) -> Vec<Want> {
        if self.end.is_some() {
            return Vec::new();
        }
        self.length = 0;
        vec![Want { stage: self.task.stage, part: Part::File, producers: vec![self.task.index] }]
    }

    async fn take(&mut self, chunk: Chunk) -> io::Result<()> {
        let (file, offset) = (self.file.clone(), self.length);
        self.length += chunk.data.len() as u64;
        self.end = chunk.sections.last().and_then(|section| section.end);
        self.worker.writers.run(move || with_room(|| file.write_all_at(&chunk.data, offset))).await
    }
}
