//! The shuffle outputs that this worker holds, and how a request for them is read off the disk.
//!
//! A request asks for *segments*: some buckets of one output each. The answer is cut into chunks of about a fixed size,
//! so a large request holds little memory.
//!
//! Invariant: an output in the block store never changes. A reader that has begun one keeps its file alive, even if the
//! output is dropped meanwhile. Checksums are not verified here, but by the worker that receives the blocks.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::RwLock;
use reweave_protocol::fetch::{CHUNK_BYTES, End, Part, Section, Want};
use reweave_scheduler::{Digest, JobId, Product, StageId, TaskId};
use reweave_shuffle::{Corrupt, Output, whole_blocks};
#[cfg(target_os = "linux")]
use rustix::io::{ReadWriteFlags, preadv2};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::folder::{DiskQueue, TempPath};
use crate::meter::Meter;

/// How many threads read the disk at once.
const READERS: usize = 8;
/// A chunk has at most this many sections. That limits the seeks which it takes, and so the reader's wait for it.
const SECTIONS_PER_CHUNK: usize = 2048;
/// Recording the access time can make even a cached read wait for the file system's journal.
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
    /// What was reported when the output was made here. A copy has none. This and the index are forgotten if the block
    /// store has no memory for them.
    pub made: Option<TaskResult>,
    index: Option<Output>,
    /// The memory that the index and the report take.
    room: Option<OwnedSemaphorePermit>,
    /// The file, which stays open after its first read if a descriptor can be spared.
    kept: OnceLock<(File, OwnedSemaphorePermit)>,
    temp: TempPath,
}

impl StoredOutput {
    /// Reads the file's index, so it blocks.
    pub fn open(temp: TempPath) -> io::Result<Self> {
        let index = Output::open(&temp.path)?;
        let (digest, bytes) = (index.digest, index.bytes);
        Ok(Self { digest, bytes, made: None, index: Some(index), room: None, kept: OnceLock::new(), temp })
    }

    fn spans(&self, part: &Part, reach: Reach, spans: &mut VecDeque<Range<u64>>) -> io::Result<()> {
        match (part, &self.index) {
            (Part::File, _) => spans.push_back(0..self.bytes),
            (Part::Buckets(buckets), Some(index)) => {
                spans.extend(buckets.iter().flat_map(|buckets| index.spans(buckets.clone())))
            }
            (Part::Buckets(_), None) if reach == Reach::Cache => return Err(io::ErrorKind::WouldBlock.into()),
            (Part::Buckets(buckets), None) => match Output::open(&self.temp.path)? {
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
    /// The store may keep `room` bytes of indexes and reports in memory, and `descriptors` files open.
    pub fn new(room: usize, descriptors: usize, meter: &Meter) -> Self {
        Self {
            outputs: RwLock::default(),
            room: Arc::new(Semaphore::new(room)),
            descriptors: Arc::new(Semaphore::new(descriptors)),
            readers: DiskQueue::new(READERS, meter),
        }
    }

    /// Opens the file that an attempt has just written.
    pub async fn open(&self, temp: TempPath) -> io::Result<StoredOutput> {
        self.readers.run(|| StoredOutput::open(temp)).await
    }

    /// Stores `held` unless the task has an output here already. Returns the one that stays.
    pub fn keep(&self, task: TaskId, mut held: StoredOutput) -> Arc<StoredOutput> {
        let bytes =
            held.index.as_ref().map_or(0, Output::index_bytes) + held.made.as_ref().map_or(0, |made| made.report.len());
        held.room = self.take_room(bytes);
        if held.room.is_none() {
            (held.index, held.made) = (None, None);
        }
        self.outputs.write().entry(task).or_insert_with(|| Arc::new(held)).clone()
    }

    /// Takes from the memory that is set aside for indexes, if enough is left.
    pub fn take_room(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.room.clone().try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX)).ok()
    }

    pub fn get(&self, task: TaskId) -> Option<Arc<StoredOutput>> {
        self.outputs.read().get(&task).cloned()
    }

    pub async fn read_file(&self, held: Arc<StoredOutput>, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.readers
            .run(move || File::open(&held.temp.path)?.read_exact_at(&mut bytes, range.start).map(|()| bytes))
            .await
    }

    pub fn remove(&self, task: TaskId) {
        self.outputs.write().remove(&task);
    }

    pub fn retain_stages(&self, is_live: impl Fn(JobId, StageId) -> bool) {
        self.outputs.write().retain(|task, _| is_live(task.job, task.stage));
    }

    pub fn is_empty(&self) -> bool {
        self.outputs.read().is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.outputs.read().values().map(|held| held.bytes).sum()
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
    pub sections: Vec<Section>,
    /// The sections, end to end.
    pub data: Vec<u8>,
}

pub struct Reading {
    /// It is `None` while a chunk is being read, since it may move to another thread for that.
    cursor: Option<Cursor>,
    readers: DiskQueue,
}

impl Reading {
    pub async fn next(&mut self) -> io::Result<Option<Chunk>> {
        let Some(mut cursor) = self.cursor.take().filter(|cursor| !cursor.segments.is_empty()) else { return Ok(None) };
        // Handing over to another thread costs more than reading a small segment from the page cache.
        let mut chunk = cursor.next_chunk(Reach::Cache)?;
        if chunk.sections.is_empty() {
            (chunk, cursor) = self.readers.run(move || Ok((cursor.next_chunk(Reach::Disk)?, cursor))).await?;
        } else if !cursor.segments.is_empty() {
            tokio::task::yield_now().await;
        }
        self.cursor = Some(cursor);
        Ok(Some(chunk))
    }
}

/// Where a read may get its bytes from.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    /// Only from the page cache. The read fails if it would have to wait for the disk.
    Cache,
    Disk,
}

struct Cursor {
    segments: VecDeque<(Option<Arc<StoredOutput>>, Part)>,
    /// The byte ranges of the first segment that are still to be read. It is empty until that segment is begun.
    spans: VecDeque<Range<u64>>,
    descriptors: Arc<Semaphore>,
}

impl Cursor {
    /// Reads as much as fits one chunk. The chunk is empty only if the page cache lacks its first bytes, and `reach`
    /// forbids the disk.
    fn next_chunk(&mut self, reach: Reach) -> io::Result<Chunk> {
        let mut chunk = Chunk::default();
        while let Some((held, part)) = self.segments.pop_front() {
            let start = chunk.data.len();
            let end = match held.as_deref().map(|held| self.read_segment(held, &part, reach, &mut chunk.data)) {
                Some(Ok(end)) => end,
                Some(Err(_)) if reach == Reach::Cache => None,
                // The process is short of descriptors or memory, which does not mean that the output is bad.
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
                chunk.sections.push(Section { length, end });
            }
            if end.is_none() {
                self.segments.push_front((held, part));
            }
            if end.is_none() || chunk.sections.len() == SECTIONS_PER_CHUNK {
                break;
            }
        }
        Ok(chunk)
    }

    /// Appends as much of a segment as the chunk has room for. Returns how the segment ended, or `None` if more is
    /// left.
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
                    let file = File::options().read(true).custom_flags(NO_ACCESS_TIME).open(&held.temp.path)?;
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

/// Appends the first whole blocks of `span` and returns their length, or fails and appends nothing. An empty chunk
/// takes at least one block, however large that is.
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
