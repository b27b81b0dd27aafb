//! A few buffers that a parent and its child both map, through which the parent hands over large payloads.
//!
//! A socket copies each byte twice, through pages that the kernel allocates, and the two processes take turns whenever it
//! fills. Here the parent copies a payload once, and the child reads it where it lies.
//!
//! Invariant: each buffer has a flag. The parent writes to the buffer only after it has set the flag, and the child clears
//! the flag when it has dropped the payload. Nothing waits for a buffer: a payload that finds none takes the socket.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use bytes::Bytes;

const BUFFERS: usize = 4;
/// The flags have the first page.
const FLAGS_BYTES: usize = 4096;
/// A smaller payload is not worth keeping a buffer from a larger one.
const LEAST_BYTES: usize = 32 << 10;

pub(crate) struct Buffers {
    start: *mut u8,
    buffer_bytes: usize,
    /// The most that this process has put into each buffer.
    touched_bytes: [AtomicUsize; BUFFERS],
}

// SAFETY: the flags say which thread of which process may use a buffer.
unsafe impl Send for Buffers {}
unsafe impl Sync for Buffers {}

impl Buffers {
    /// Also returns the file for the child to [map](Self::map). Any program that is started while it is open inherits it.
    #[cfg(target_os = "linux")]
    pub fn create(buffer_bytes: usize) -> io::Result<(Arc<Self>, File)> {
        let file = File::from(rustix::fs::memfd_create("reweave-buffers", rustix::fs::MemfdFlags::empty())?);
        file.set_len((FLAGS_BYTES + BUFFERS * buffer_bytes) as u64)?;
        Ok((Self::map(&file)?, file))
    }

    #[cfg(not(target_os = "linux"))]
    pub fn create(_: usize) -> io::Result<(Arc<Self>, File)> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn map(file: &File) -> io::Result<Arc<Self>> {
        let bytes = file.metadata()?.len() as usize;
        let (buffer_bytes, access) = ((bytes - FLAGS_BYTES) / BUFFERS, libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: the system chooses the address, and nobody changes the file's length.
        match unsafe { libc::mmap(std::ptr::null_mut(), bytes, access, libc::MAP_SHARED, file.as_raw_fd(), 0) } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            start => Ok(Arc::new(Self { start: start.cast(), buffer_bytes, touched_bytes: Default::default() })),
        }
    }

    /// Copies the pieces into a free buffer and returns its number, unless they are better sent through the socket.
    pub fn put(&self, pieces: &[Bytes], bytes: usize) -> Option<usize> {
        if !(LEAST_BYTES..=self.buffer_bytes).contains(&bytes) {
            return None;
        }
        let number = (0..BUFFERS).find(|&number| !self.flag(number).swap(true, Acquire))?;
        self.touched_bytes[number].fetch_max(bytes, Relaxed);
        // SAFETY: the buffer is that long, and ours since we set its flag.
        let mut rest = unsafe { std::slice::from_raw_parts_mut(self.buffer(number), bytes) };
        pieces.iter().for_each(|piece| bytes::BufMut::put_slice(&mut rest, piece));
        Some(number)
    }

    /// What the other process has [put](Self::put) into this buffer. Call it once for each payload.
    pub fn take(self: &Arc<Self>, number: usize, bytes: usize) -> Bytes {
        assert!(number < BUFFERS && bytes <= self.buffer_bytes);
        Bytes::from_owner(Lent { buffers: self.clone(), number, bytes })
    }

    pub fn resident_bytes(&self) -> u64 {
        self.touched_bytes.iter().map(|bytes| bytes.load(Relaxed) as u64).sum()
    }

    fn flag(&self, number: usize) -> &AtomicBool {
        // SAFETY: the first page begins as zeros, and is only ever used as flags.
        unsafe { AtomicBool::from_ptr(self.start.add(number).cast()) }
    }

    fn buffer(&self, number: usize) -> *mut u8 {
        self.start.wrapping_add(FLAGS_BYTES + number * self.buffer_bytes)
    }
}

impl Drop for Buffers {
    fn drop(&mut self) {
        // SAFETY: every payload keeps `self` alive, so none is left.
        unsafe { libc::munmap(self.start.cast(), FLAGS_BYTES + BUFFERS * self.buffer_bytes) };
    }
}

struct Lent {
    buffers: Arc<Buffers>,
    number: usize,
    bytes: usize,
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the parent leaves the buffer alone while its flag is set.
        unsafe { std::slice::from_raw_parts(self.buffers.buffer(self.number), self.bytes) }
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        self.buffers.flag(self.number).store(false, Release);
    }
}
