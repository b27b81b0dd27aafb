//! The file to which fetched input is spilled. It is written and read in whole pages, so that it can bypass the page
//! cache.
//!
//! A large prefetch would not stay in the page cache until it is read. Passing through it would only cost a copy each
//! way, and push out the outputs that peers are about to fetch.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
#[cfg(target_os = "linux")]
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};

use crate::folder::TempPath;

const PAGE_BYTES: usize = 4096;
const WRITE_BYTES: usize = 1 << 20;

/// A spill file, which is deleted when this is dropped. Every method may block on the disk.
pub struct Scratch {
    file: File,
    _temp: TempPath,
}

impl Scratch {
    pub fn create(temp: TempPath, is_uncached: bool) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create_new(true).open(&temp.path)?;
        if is_uncached {
            // If the file system refuses direct I/O, the page cache is used after all.
            #[cfg(target_os = "linux")]
            let _ = fcntl_setfl(&file, OFlags::DIRECT);
        }
        Ok(Self { file, _temp: temp })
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

    /// Frees the disk space of the whole pages among these bytes. A page at either end is kept, since it may hold other
    /// data. A file system that cannot do this frees the space when the file is deleted.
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
