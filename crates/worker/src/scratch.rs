//! The file to which fetched input is spilled. It is written and read in whole pages, so that it can bypass the page
//! cache.
//!
//! A large prefetch would not stay in the page cache until it is read. Passing through it would only cost a copy each
//! way, and push out the outputs that peers are about to fetch.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};

use bytes::Bytes;
use reweave_cache::with_room;
use reweave_storage::{Reach, read_onto};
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
        let file = with_room(|| File::options().read(true).write(true).create_new(true).open(&temp.path))?;
        if is_uncached {
            // If the file system refuses direct I/O, the page cache is used after all.
            #[cfg(target_os = "linux")]
            let _ = fcntl_setfl(&file, OFlags::DIRECT);
        }
        Ok(Self { file, _temp: temp })
    }

    /// Returns where the next byte will go, and a writer that must be flushed. There may be only one at a time.
    pub fn append(&self) -> io::Result<(u64, impl Write)> {
        let buffer = before_a_page(WRITE_BYTES);
        Ok(((&self.file).stream_position()?, PageWriter { file: &self.file, start: buffer.len(), buffer }))
    }

    pub fn read(&self, start: u64, length: usize) -> io::Result<Bytes> {
        let skipped = start as usize % PAGE_BYTES;
        let pages_bytes = (skipped + length).next_multiple_of(PAGE_BYTES);
        let mut pages = before_a_page(pages_bytes);
        let first = pages.len() + skipped;
        read_onto(&mut pages, &self.file, start - skipped as u64, pages_bytes, Reach::Disk)?;
        Ok(Bytes::from(pages).slice(first..first + length))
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

/// A vector that ends on the boundary of a page, and has room for this much more.
fn before_a_page(room: usize) -> Vec<u8> {
    let mut bytes = Vec::<u8>::with_capacity(room + PAGE_BYTES);
    bytes.resize(bytes.as_ptr().align_offset(PAGE_BYTES), 0);
    bytes
}

/// Buffers writes into whole pages. A flush pads the last one.
struct PageWriter<'a> {
    file: &'a File,
    /// Where in the buffer the first page begins.
    start: usize,
    buffer: Vec<u8>,
}

impl Write for PageWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == self.start + WRITE_BYTES {
            self.flush()?;
        }
        let room = self.start + WRITE_BYTES - self.buffer.len();
        self.buffer.write(&bytes[..bytes.len().min(room)])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.buffer.resize(self.start + (self.buffer.len() - self.start).next_multiple_of(PAGE_BYTES), 0);
        let (pages, start) = (self.buffer.drain(self.start..), self.file.stream_position()?);
        with_room(|| self.file.seek(SeekFrom::Start(start)).and_then(|_| self.file.write_all(pages.as_slice())))
    }
}
