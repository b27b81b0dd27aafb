//! The file to which staged input is spilled. It is written and read in whole pages, so that it can go round the page
//! cache.
//!
//! A large prefetch would not stay in the page cache until it is read. Passing through would only cost a copy each way,
//! and push out the outputs that peers are about to fetch.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
#[cfg(target_os = "linux")]
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};

use crate::folder::Place;

const PAGE_BYTES: usize = 4096;
const WRITE_BYTES: usize = 1 << 20;

/// Every call may block on the disk.
pub struct Scratch {
    file: File,
    _place: Place,
}

impl Scratch {
    pub fn create(place: Place, is_uncached: bool) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create_new(true).open(&place.path)?;
        if is_uncached {
            // A file system that refuses this goes through the page cache.
            #[cfg(target_os = "linux")]
            let _ = fcntl_setfl(&file, OFlags::DIRECT);
        }
        Ok(Self { file, _place: place })
    }

    /// Returns where the next byte will go, and a writer that must be flushed. There may be only one at a time.
    pub fn append(&self) -> io::Result<(u64, impl Write)> {
        Ok((
            (&self.file).stream_position()?,
            PageWriter { file: &self.file, buffer: Pages::new(WRITE_BYTES), filled: 0 },
        ))
    }

    pub fn read(&self, start: u64, length: usize) -> io::Result<Bytes> {
        let skipped = start as usize % PAGE_BYTES;
        let mut pages = Pages::new((skipped + length).next_multiple_of(PAGE_BYTES));
        self.file.read_exact_at(pages.as_mut(), start - skipped as u64)?;
        Ok(Bytes::from(pages.bytes).slice(pages.span.start + skipped..).slice(..length))
    }

    /// Gives the disk back the whole pages among these bytes. Their neighbours may be being read. A file system that
    /// cannot do this frees the space when the file goes.
    pub fn punch_hole(&self, start: u64, length: usize) {
        let page = PAGE_BYTES as u64;
        let hole = start.next_multiple_of(page)..(start + length as u64) / page * page;
        if !hole.is_empty() {
            #[cfg(target_os = "linux")]
            let _ = fallocate(
                &self.file,
                FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                hole.start,
                hole.end - hole.start,
            );
        }
    }
}

/// Memory that begins and ends on the boundary of a page.
struct Pages {
    bytes: Vec<u8>,
    span: Range<usize>,
}

impl Pages {
    fn new(length: usize) -> Self {
        let bytes = vec![0; length + PAGE_BYTES];
        let start = bytes.as_ptr().align_offset(PAGE_BYTES);
        Self { bytes, span: start..start + length }
    }

    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.span.clone()]
    }
}

/// Buffers writes into whole pages. A flush pads the last one.
struct PageWriter<'a> {
    file: &'a File,
    buffer: Pages,
    filled: usize,
}

impl Write for PageWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.filled == self.buffer.span.len() {
            self.flush()?;
        }
        let taken = (&mut self.buffer.as_mut()[self.filled..]).write(bytes)?;
        self.filled += taken;
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        let length = std::mem::take(&mut self.filled).next_multiple_of(PAGE_BYTES);
        self.file.write_all(&self.buffer.as_mut()[..length])
    }
}
