//! The shuffle outputs that this worker holds, and how a request for them is read off the disk.
//!
//! A request asks for *segments*: some buckets of one output each. The answer is cut into chunks of about a fixed size,
//! so a large request holds little memory.
//!
//! Invariant: an output in the block store never changes. A reader that has begun one keeps its file alive, even if the
//! output is dropped meanwhile. A segment is whole only if its blocks had the checksums that the index names. Whether
//! their bytes fit those is for the worker that receives them to verify.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use reweave_protocol::fetch::{CHUNK_BYTES, End, Part, Place, Section, Want};
use reweave_scheduler::{Digest, JobId, Product, StageId, TaskId};
use reweave_shuffle::{Output, Span, whole_blocks};
use reweave_storage::{Reach, read_onto};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::folder::{DiskQueue, TempPath};
use crate::kept_index::{self, KeptIndex};
use crate::meter::Meter;
use crate::neighbours::Neighbourhood;

/// How many threads read the disk at once.
const READERS: usize = 8;
/// A chunk has at most this many sections. That limits the seeks which it takes, and so the reader's wait for it.
const SECTIONS_PER_CHUNK: usize = 2048;
/// A neighbour must open a file for each segment, which is dearer than being sent one that is smaller than this.
const LEAST_PLACED_BYTES: u64 = 16 << 10;
/// With these limits a list of places fits one frame.
const MOST_PLACES: usize = 512;
const MOST_PLACED_SPANS: usize = 4096;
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
    /// What was reported when the output was made here. A copy has none. It is forgotten if the block store has no
    /// memory for it.
    pub made: Option<TaskResult>,
    index: KeptIndex,
    /// The memory that the report takes.
    room: Option<OwnedSemaphorePermit>,
    /// The file, which stays open after its first read if a descriptor can be spared.
    kept: OnceLock<(File, OwnedSemaphorePermit)>,
    temp: TempPath,
}

impl StoredOutput {
    /// Reads the file's index, so it blocks.
    pub fn open(temp: TempPath, digest: Digest) -> io::Result<Self> {
        let index = Output::open_expecting(&temp.path, digest)?;
        let bytes = index.bytes;
        Ok(Self { digest, bytes, made: None, index: KeptIndex::new(index), room: None, kept: OnceLock::new(), temp })
    }

    fn spans(&self, part: &Part, reach: Reach, spans: &mut VecDeque<Span>) -> io::Result<()> {
        let load = || match reach {
            Reach::Cache => Err(io::ErrorKind::WouldBlock.into()),
            Reach::Disk => Output::open_expecting(&self.temp.path, self.digest),
        };
        match part {
            Part::File => spans.push_back(Span::of_file(self.bytes)),
            Part::Buckets(buckets) => {
                let index = self.index.get_or_load(load)?;
                spans.extend(buckets.iter().flat_map(|buckets| index.spans(buckets.clone())))
            }
        }
        Ok(())
    }
}

pub struct BlockStore {
    outputs: RwLock<BTreeMap<TaskId, Arc<StoredOutput>>>,
    room: Arc<Semaphore>,
    least_room: usize,
    last_sweep: Mutex<Instant>,
    descriptors: Arc<Semaphore>,
    readers: DiskQueue,
}

impl BlockStore {
    /// The store may keep `room` bytes of indexes and reports in memory, and `descriptors` files open.
    pub fn new(room: usize, descriptors: usize, meter: &Meter) -> Self {
        Self {
            outputs: RwLock::default(),
            room: Arc::new(Semaphore::new(room)),
            least_room: room / 8,
            last_sweep: Mutex::new(Instant::now()),
            descriptors: Arc::new(Semaphore::new(descriptors)),
            readers: DiskQueue::new(READERS, meter),
        }
    }

    /// Opens the file that an attempt has just written.
    pub async fn open(&self, temp: TempPath, digest: Digest) -> io::Result<StoredOutput> {
        self.readers.run(move || StoredOutput::open(temp, digest)).await
    }

    /// Stores `held` unless the task has an output here already. Returns the one that stays.
    pub fn keep(&self, task: TaskId, mut held: StoredOutput) -> Arc<StoredOutput> {
        self.forget_idle_indexes();
        held.room = self.take_room(held.made.as_ref().map_or(0, |made| made.report.len()));
        held.made.take_if(|_| held.room.is_none());
        held.index.count_against(&self.room);
        self.outputs.write().entry(task).or_insert_with(|| Arc::new(held)).clone()
    }

    /// Takes from the memory that is set aside for indexes, if enough is left.
    pub fn take_room(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        kept_index::take_room(&self.room, bytes)
    }

    /// Does so only if little room is left, and at most ten times in the time that makes an index idle.
    fn forget_idle_indexes(&self) {
        let mut last_sweep = self.last_sweep.lock();
        if self.room.available_permits() < self.least_room && last_sweep.elapsed() >= kept_index::IDLE / 10 {
            *last_sweep = Instant::now();
            self.outputs.read().values().for_each(|held| held.index.forget_if_idle());
        }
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
        self.forget_idle_indexes();
        let outputs = self.outputs.read();
        let mut segments = VecDeque::new();
        for Want { stage, part, producers } in wants {
            let held = producers.iter().map(|&index| outputs.get(&TaskId { job, stage: *stage, index }).cloned());
            segments.extend(held.map(|held| held.map_or(Segment::Missing, |held| Segment::Held(held, part.clone()))));
        }
        self.reading(segments)
    }

    /// Begins to read all the blocks of an output that need not be in the block store.
    pub fn read_all(&self, held: Arc<StoredOutput>) -> Reading {
        self.reading([Segment::Held(held, Part::Buckets(std::iter::once(0..u32::MAX).collect()))].into())
    }

    /// Begins to read a neighbour's outputs.
    pub fn read_places(&self, neighbourhood: &Neighbourhood, places: Vec<Option<Place>>) -> Reading {
        let placed = |place: Place| Some(Segment::Placed(neighbourhood.resolve(&place)?, place));
        self.reading(places.into_iter().map(|place| place.and_then(placed).unwrap_or(Segment::Missing)).collect())
    }

    fn reading(&self, segments: VecDeque<Segment>) -> Reading {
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
    /// Where all of it lies, if a neighbour had better read it from there.
    pub fn places(&self, neighbourhood: &Neighbourhood) -> Option<Vec<Option<Place>>> {
        let place = |segment: &Segment| match segment {
            Segment::Held(held, part @ Part::Buckets(_)) => {
                let (file, mut spans) = (neighbourhood.relative(&held.temp.path)?, VecDeque::new());
                held.spans(part, Reach::Cache, &mut spans).ok()?;
                Some(Some(Place { file, digest: held.digest, spans: spans.into() }))
            }
            Segment::Missing => Some(None),
            _ => None,
        };
        let segments = Some(&self.cursor.as_ref()?.segments).filter(|segments| segments.len() <= MOST_PLACES)?;
        let places: Vec<_> = segments.iter().map(place).collect::<Option<_>>()?;
        let spans = || places.iter().flatten().flat_map(|place| &place.spans);
        let bytes: u64 = spans().map(|span| span.bytes.end - span.bytes.start).sum();
        (bytes >= LEAST_PLACED_BYTES * places.len() as u64 && spans().count() <= MOST_PLACED_SPANS).then_some(places)
    }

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

enum Segment {
    Held(Arc<StoredOutput>, Part),
    /// It is in this file of a neighbour's.
    Placed(PathBuf, Place),
    Missing,
}

struct Cursor {
    segments: VecDeque<Segment>,
    /// The spans of the first segment that are still to be read. It is empty until that segment is begun.
    spans: VecDeque<Span>,
    descriptors: Arc<Semaphore>,
}

impl Cursor {
    /// Reads as much as fits one chunk. The chunk is empty only if the page cache lacks its first bytes, and `reach`
    /// forbids the disk.
    fn next_chunk(&mut self, reach: Reach) -> io::Result<Chunk> {
        let mut chunk = Chunk::default();
        while let Some(segment) = self.segments.pop_front() {
            let start = chunk.data.len();
            let end = match self.read_segment(&segment, reach, &mut chunk.data) {
                Ok(end) => end,
                Err(_) if reach == Reach::Cache => None,
                // The process is short of descriptors or memory, which does not mean that the output is bad.
                Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)) => {
                    return Err(error);
                }
                Err(_) => {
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
                self.segments.push_front(segment);
            }
            if end.is_none() || chunk.sections.len() == SECTIONS_PER_CHUNK {
                break;
            }
        }
        Ok(chunk)
    }

    /// Appends as much of a segment as the chunk has room for. Returns how the segment ended, or `None` if more is
    /// left.
    fn read_segment(&mut self, segment: &Segment, reach: Reach, data: &mut Vec<u8>) -> io::Result<Option<End>> {
        let (path, kept, digest) = match segment {
            Segment::Held(held, _) => (&held.temp.path, Some(&held.kept), held.digest),
            Segment::Placed(path, place) => (path, None, place.digest),
            Segment::Missing => return Ok(Some(End::Bad)),
        };
        match segment {
            Segment::Held(held, part) if self.spans.is_empty() => held.spans(part, reach, &mut self.spans)?,
            Segment::Placed(_, place) if self.spans.is_empty() => self.spans.extend(place.spans.iter().cloned()),
            _ => {}
        }
        let is_blocks = !matches!(segment, Segment::Held(_, Part::File));
        if data.is_empty() {
            // Growing would copy the chunk. The other segments are probably about as large as this one.
            let bytes = self.spans.iter().map(|span| span.bytes.end - span.bytes.start).fold(0, u64::saturating_add);
            let bytes = bytes.min(CHUNK_BYTES as u64) as usize;
            data.reserve_exact(CHUNK_BYTES.min(bytes + (bytes + bytes / 8) * self.segments.len()));
        }
        let mut opened = None;
        while let Some(span) = self.spans.front_mut() {
            let file = match (&mut opened, kept.and_then(OnceLock::get)) {
                (_, Some((file, _))) => file,
                (Some(file), _) => file,
                _ if reach == Reach::Cache && kept.is_some() => return Err(io::ErrorKind::WouldBlock.into()),
                (opened, _) => {
                    let file = open(path, reach)?;
                    match kept.and_then(|kept| Some((kept, self.descriptors.clone().try_acquire_owned().ok()?))) {
                        Some((kept, permit)) => &kept.get_or_init(|| (file, permit)).0,
                        None => opened.insert(file),
                    }
                }
            };
            read_span(file, span, is_blocks, reach, data)?;
            if !span.bytes.is_empty() {
                return Ok(None);
            }
            self.spans.pop_front();
        }
        Ok(Some(End::Whole(digest)))
    }
}

fn open(path: &Path, reach: Reach) -> io::Result<File> {
    match reach {
        Reach::Disk => {
            let file = File::options().read(true).custom_flags(NO_ACCESS_TIME).open(path)?;
            // What lies after a reader's part is for a later wave, and would leave the page cache before then.
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
            Ok(file)
        }
        #[cfg(target_os = "linux")]
        Reach::Cache => {
            use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
            Ok(openat2(CWD, path, OFlags::CLOEXEC | OFlags::NOATIME, Mode::empty(), ResolveFlags::CACHED)?.into())
        }
        #[cfg(not(target_os = "linux"))]
        Reach::Cache => Err(io::ErrorKind::WouldBlock.into()),
    }
}

/// Appends the first whole blocks of `span` and moves it past them, or fails and appends nothing. An empty chunk
/// takes at least one block, however large that is.
fn read_span(file: &File, span: &mut Span, is_blocks: bool, reach: Reach, data: &mut Vec<u8>) -> io::Result<()> {
    let (start, left) = (data.len(), (span.bytes.end - span.bytes.start) as usize);
    let mut room = CHUNK_BYTES.saturating_sub(start);
    loop {
        read_onto(data, file, span.bytes.start, room.min(left), reach)?;
        if room < left && is_blocks {
            data.truncate(start + whole_blocks(&data[start..]));
        }
        if !data.is_empty() {
            break;
        }
        room *= 2;
    }
    if !is_blocks {
        span.bytes.start += (data.len() - start) as u64;
        return Ok(());
    }
    span.advance(&data[start..]).inspect_err(|_| data.truncate(start)).map_err(io::Error::other)
}
