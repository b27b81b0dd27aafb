//! The outputs that this worker holds, and how a request for them is read off the disk.
//!
//! An output in the block store never changes. A reader that has begun one keeps its file alive, even if it is dropped.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::RwLock;
use reweave_protocol::fetch::{CHUNK_BYTES, End, Part, Piece, Want};
use reweave_scheduler::{Digest, JobId, Product, TaskId};
use reweave_shuffle::{Corrupt, Output, whole_blocks};
#[cfg(target_os = "linux")]
use rustix::io::{ReadWriteFlags, preadv2};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::folder::{DiskQueue, Place};
use crate::meter::Meter;

/// How many threads read the disk at once.
const READERS: usize = 8;
/// Bounds the seeks behind one chunk, and so the time between chunks.
const PIECES_PER_CHUNK: usize = 2048;
/// Noting the time of a read can make even a cached one wait for the file system's journal.
#[cfg(target_os = "linux")]
const NO_ACCESS_TIME: i32 = libc::O_NOATIME;
#[cfg(not(target_os = "linux"))]
const NO_ACCESS_TIME: i32 = 0;

/// What the coordinator is told of a finished attempt.
#[derive(Clone)]
pub struct TaskResult {
    pub product: Product,
    pub report: Bytes,
}

pub struct StoredOutput {
    pub digest: Digest,
    pub bytes: u64,
    /// What was reported when it was made. A copy has none. This and the index are dropped if the block store has no room.
    pub made: Option<TaskResult>,
    index: Option<Output>,
    room: Option<OwnedSemaphorePermit>,
    kept: OnceLock<(File, OwnedSemaphorePermit)>,
    place: Place,
}

impl StoredOutput {
    /// Reads the file's index, so it blocks.
    pub fn open(place: Place) -> io::Result<Self> {
        let index = Output::open(&place.path)?;
        let (digest, bytes) = (index.digest, index.bytes);
        Ok(Self { digest, bytes, made: None, index: Some(index), room: None, kept: OnceLock::new(), place })
    }

    fn spans(&self, part: &Part, reach: Reach, spans: &mut VecDeque<Range<u64>>) -> io::Result<()> {
        match (part, &self.index) {
            (Part::File, _) => spans.push_back(0..self.bytes),
            (Part::Buckets(buckets), Some(index)) => {
                spans.extend(buckets.iter().flat_map(|buckets| index.spans(buckets.clone())))
            }
            (Part::Buckets(_), None) if reach == Reach::Cache => return Err(io::ErrorKind::WouldBlock.into()),
            (Part::Buckets(buckets), None) => match Output::open(&self.place.path)? {
                index if index.digest == self.digest => {
                    spans.extend(buckets.iter().flat_map(|buckets| index.spans(buckets.clone())))
                }
                _ => return Err(io::Error::other(Corrupt)),
            },
        }
        Ok(())
    }
}

pub struct BlockStore {
    outputs: RwLock<BTreeMap<TaskId, Arc<StoredOutput>>>,
    room: Arc<Semaphore>,
    descriptors: Arc<Semaphore>,
    readers: DiskQueue,
}

impl BlockStore {
    /// It may keep `room` bytes in memory, and `descriptors` files open.
    pub fn new(room: usize, descriptors: usize, meter: &Meter) -> Self {
        Self {
            outputs: RwLock::default(),
            room: Arc::new(Semaphore::new(room)),
            descriptors: Arc::new(Semaphore::new(descriptors)),
            readers: DiskQueue::new(READERS, meter),
        }
    }

    /// Stores `held` unless the task has an output here already. Returns the one that stays.
    pub fn keep(&self, task: TaskId, mut held: StoredOutput) -> Arc<StoredOutput> {
        let bytes =
            held.index.as_ref().map_or(0, Output::index_bytes) + held.made.as_ref().map_or(0, |made| made.report.len());
        held.room = self.room.clone().try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX)).ok();
        if held.room.is_none() {
            (held.index, held.made) = (None, None);
        }
        self.outputs.write().entry(task).or_insert_with(|| Arc::new(held)).clone()
    }

    pub fn remove(&self, task: TaskId) {
        self.outputs.write().remove(&task);
    }

    pub fn retain_jobs(&self, is_live: impl Fn(JobId) -> bool) {
        self.outputs.write().retain(|task, _| is_live(task.job));
    }

    pub fn is_empty(&self) -> bool {
        self.outputs.read().is_empty()
    }

    pub fn inventory(&self) -> Vec<(TaskId, Digest)> {
        self.outputs.read().iter().map(|(task, held)| (*task, held.digest)).collect()
    }

    /// Begins to answer a request.
    pub fn read(&self, job: JobId, wants: &[Want]) -> Reading {
        let outputs = self.outputs.read();
        let mut segments = VecDeque::new();
        for Want { stage, part, producers } in wants {
            let held = producers.iter().map(|&index| outputs.get(&TaskId { job, stage: *stage, index }).cloned());
            segments.extend(held.map(|held| (held, part.clone())));
        }
        self.reading(segments)
    }

    /// Begins to read all the blocks of an output that need not be in the block store.
    pub fn read_all(&self, held: Arc<StoredOutput>) -> Reading {
        self.reading([(Some(held), Part::Buckets(std::iter::once(0..u32::MAX).collect()))].into())
    }

    fn reading(&self, segments: VecDeque<(Option<Arc<StoredOutput>>, Part)>) -> Reading {
        let cursor = Cursor { segments, spans: VecDeque::new(), descriptors: self.descriptors.clone() };
        Reading { cursor: Some(cursor), readers: self.readers.clone() }
    }
}

#[derive(Default)]
pub struct Chunk {
    pub pieces: Vec<Piece>,
    /// The pieces, end to end.
    pub data: Vec<u8>,
}

pub struct Reading {
    /// Away while a chunk is being read.
    cursor: Option<Cursor>,
    readers: DiskQueue,
}

impl Reading {
    pub async fn next(&mut self) -> io::Result<Option<Chunk>> {
        let Some(mut cursor) = self.cursor.take().filter(|cursor| !cursor.segments.is_empty()) else { return Ok(None) };
        // Handing over to another thread costs more than reading a small segment from the page cache.
        let mut chunk = cursor.next_chunk(Reach::Cache)?;
        if chunk.pieces.is_empty() {
            (chunk, cursor) = self.readers.run(move || Ok((cursor.next_chunk(Reach::Disk)?, cursor))).await?;
        } else if !cursor.segments.is_empty() {
            tokio::task::yield_now().await;
        }
        self.cursor = Some(cursor);
        Ok(Some(chunk))
    }
}

/// How far a read may go for its bytes.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    /// It fails rather than wait.
    Cache,
    Disk,
}

struct Cursor {
    segments: VecDeque<(Option<Arc<StoredOutput>>, Part)>,
    /// What is left of the first segment, or nothing if it has not been begun.
    spans: VecDeque<Range<u64>>,
    descriptors: Arc<Semaphore>,
}

impl Cursor {
    /// From the disk there is always at least one piece.
    fn next_chunk(&mut self, reach: Reach) -> io::Result<Chunk> {
        let mut chunk = Chunk::default();
        while let Some((held, part)) = self.segments.pop_front() {
            let start = chunk.data.len();
            let end = match held.as_deref().map(|held| self.read_segment(held, &part, reach, &mut chunk.data)) {
                Some(Ok(end)) => end,
                Some(Err(_)) if reach == Reach::Cache => None,
                // That says nothing against the output.
                Some(Err(error))
                    if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)) =>
                {
                    return Err(error);
                }
                Some(Err(_)) | None => {
                    self.spans.clear();
                    chunk.data.truncate(start);
                    Some(End::Bad)
                }
            };
            let length = (chunk.data.len() - start) as u32;
            if length > 0 || end.is_some() {
                chunk.pieces.push(Piece { length, end });
            }
            if end.is_none() {
                self.segments.push_front((held, part));
            }
            if end.is_none() || chunk.pieces.len() == PIECES_PER_CHUNK {
                break;
            }
        }
        Ok(chunk)
    }

    /// Appends as much of a segment as the chunk has room for.
    fn read_segment(
        &mut self,
        held: &StoredOutput,
        part: &Part,
        reach: Reach,
        data: &mut Vec<u8>,
    ) -> io::Result<Option<End>> {
        if self.spans.is_empty() {
            held.spans(part, reach, &mut self.spans)?;
        }
        let mut opened = None;
        while let Some(span) = self.spans.front_mut() {
            let file = match (&mut opened, held.kept.get()) {
                (_, Some((file, _))) => file,
                (Some(file), _) => file,
                _ if reach == Reach::Cache => return Err(io::ErrorKind::WouldBlock.into()),
                (opened, _) => {
                    let file = File::options().read(true).custom_flags(NO_ACCESS_TIME).open(&held.place.path)?;
                    match self.descriptors.clone().try_acquire_owned() {
                        Ok(permit) => &held.kept.get_or_init(|| (file, permit)).0,
                        Err(_) => opened.insert(file),
                    }
                }
            };
            span.start += read_span(file, span, part, reach, data)?;
            if !span.is_empty() {
                return Ok(None);
            }
            self.spans.pop_front();
        }
        Ok(Some(End::Whole(held.digest)))
    }
}

/// Appends the start of `span` and returns its length, or fails and appends nothing. An empty chunk takes something.
fn read_span(file: &File, span: &Range<u64>, part: &Part, reach: Reach, data: &mut Vec<u8>) -> io::Result<u64> {
    let (start, left) = (data.len(), (span.end - span.start) as usize);
    let mut room = CHUNK_BYTES.saturating_sub(start);
    loop {
        data.resize(start + room.min(left), 0);
        let read = match reach {
            Reach::Cache => read_cached(file, &mut data[start..], span.start),
            Reach::Disk => file.read_exact_at(&mut data[start..], span.start),
        };
        read.inspect_err(|_| data.truncate(start))?;
        if room < left && *part != Part::File {
            data.truncate(start + whole_blocks(&data[start..]));
        }
        if !data.is_empty() {
            return Ok((data.len() - start) as u64);
        }
        room *= 2;
    }
}

/// Fills `buffer` from the page cache, where the system can do that.
fn read_cached(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    if Ok(buffer.len()) == preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
        return Ok(());
    }
    Err(io::ErrorKind::WouldBlock.into())
}
