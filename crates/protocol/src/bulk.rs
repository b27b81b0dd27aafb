//! Makes a large answer cost its reader fewer packets and wake-ups, each of which takes the core from a task.
//!
//! These are only hints. Where the kernel ignores one, the same bytes arrive. See journal/what-width-costs.md.

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::TcpStream;

/// Fewer bytes than this are a packet or two.
const LEAST_GATHERED_BYTES: usize = 64 << 10;
/// After this the reader takes the bytes as they come, since only so can it tell a slow peer from a silent one.
const LONGEST_GATHERING: Duration = Duration::from_millis(50);

/// After a pause, Linux acknowledges each packet by itself. With this it waits for a second, as in a long transfer.
pub fn delay_acknowledgements(tcp: &TcpStream) {
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(tcp).set_tcp_quickack(false);
    let _ = tcp;
}

/// Sleeps until the kernel has this many bytes, or for a moment. If it is cancelled, the socket must be dropped.
pub async fn gather(tcp: &TcpStream, bytes: usize) -> io::Result<()> {
    if !cfg!(target_os = "linux") || bytes < LEAST_GATHERED_BYTES || set_low_water(tcp, bytes).is_err() {
        return Ok(());
    }
    // Tokio remembers that the socket was readable under the old mark, so the kernel must be asked.
    let look = || {
        let mut socket = libc::pollfd { fd: tcp.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: it writes only to that one entry.
        if unsafe { libc::poll(&mut socket, 1, 0) } == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
    };
    let _ = tokio::time::timeout(LONGEST_GATHERING, tcp.async_io(Interest::READABLE, look)).await;
    // This makes the socket readable again, if any byte has come.
    set_low_water(tcp, 1)
}

fn set_low_water(tcp: &TcpStream, bytes: usize) -> io::Result<()> {
    let bytes = libc::c_int::try_from(bytes).map_err(io::Error::other)?;
    let (value, length) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    // SAFETY: it reads only that integer.
    match unsafe { libc::setsockopt(tcp.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[tokio::test]
async fn what_has_come_can_be_read_whether_or_not_it_is_all() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut ours = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (mut theirs, _) = listener.accept().await.unwrap();
    for sent in [10, 4 * LEAST_GATHERED_BYTES, LEAST_GATHERED_BYTES, 1] {
        let (sent, mut received) = (vec![7; sent], vec![0; sent]);
        let receive = async {
            gather(&ours, 4 * LEAST_GATHERED_BYTES).await?;
            tokio::time::timeout(Duration::from_secs(60), ours.read_exact(&mut received)).await?
        };
        tokio::try_join!(theirs.write_all(&sent), receive).unwrap();
        assert!(received == sent);
    }
}
