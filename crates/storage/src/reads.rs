//! Reads a part of a local file onto the end of a vector, without first zeroing the room for it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;

#[cfg(not(target_os = "linux"))]
use libc::pread;
#[cfg(target_os = "linux")]
use libc::pread64 as pread;

/// Where a read may get its bytes from.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    /// Only from the page cache. The read fails if it would have to wait for the disk, or the system cannot tell.
    Cache,
    Disk,
}

/// Appends `length` bytes from `offset` on, or fails and appends nothing.
pub fn read_onto(bytes: &mut Vec<u8>, file: &File, offset: u64, length: usize, reach: Reach) -> io::Result<()> {
    bytes.reserve(length);
    let mut done = 0;
    while done < length {
        let room = &mut bytes.spare_capacity_mut()[done..length];
        let room = libc::iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() };
        let at = (offset + done as u64) as i64;
        // SAFETY: the calls write only to `room`, which the vector owns.
        let read = match reach {
            Reach::Disk => unsafe { pread(file.as_raw_fd(), room.iov_base, room.iov_len, at) },
            #[cfg(target_os = "linux")]
            Reach::Cache => unsafe {
                libc::syscall(libc::SYS_preadv2, file.as_raw_fd(), &room, 1usize, at, 0usize, libc::RWF_NOWAIT) as isize
            },
            #[cfg(not(target_os = "linux"))]
            Reach::Cache => return Err(ErrorKind::WouldBlock.into()),
        };
        match usize::try_from(read).map_err(|_| io::Error::last_os_error()) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(read) => done += read,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    // SAFETY: the reads have filled that much.
    unsafe { bytes.set_len(bytes.len() + length) };
    Ok(())
}

#[test]
fn a_read_appends_all_or_nothing() {
    let mut file = tempfile::tempfile().unwrap();
    io::Write::write_all(&mut file, b"0123456789").unwrap();
    for reach in [Reach::Disk, Reach::Cache] {
        let mut bytes = b"ab".to_vec();
        assert!(read_onto(&mut bytes, &file, 8, 3, reach).is_err());
        assert_eq!(bytes, b"ab");
        // Not every file system can read from its cache alone.
        if read_onto(&mut bytes, &file, 2, 3, reach).is_ok() || reach == Reach::Disk {
            assert_eq!(bytes, b"ab234");
        }
    }
}
