//! The port of a coordinator or a worker.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

/// Every worker of a cluster may connect at once.
const BACKLOG: u32 = 4096;

pub struct Listener {
    tcp: TcpListener,
    pub address: SocketAddr,
}

impl Listener {
    /// `check` may refuse the address before it is opened.
    pub async fn bind(address: &str, check: impl FnOnce(SocketAddr) -> Result<()>) -> Result<Self> {
        let context = || format!("cannot listen on {address} (--listen takes HOST:PORT, with a port that is free)");
        let resolved = lookup_host(address).await.with_context(context)?.next().with_context(context)?;
        check(resolved)?;
        Self::open(resolved).with_context(context)
    }

    fn open(address: SocketAddr) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self { address: socket.local_addr()?, tcp: socket.listen(BACKLOG)? })
    }

    /// Waits out errors, which are mostly a passing lack of descriptors.
    pub async fn accept(&self) -> TcpStream {
        loop {
            match self.tcp.accept().await {
                Ok((tcp, _)) => return tcp,
                Err(error) => tracing::warn!("cannot accept a connection: {error}"),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}
