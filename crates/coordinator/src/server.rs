//! The one port: TLS if configured, then HTTP/1 with upgrades, or HTTP/2.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use reweave_protocol::Gate;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::time::{sleep, timeout};

use crate::handle::Process;

/// Every worker connects at once after a takeover.
const BACKLOG: u32 = 4096;
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);

pub async fn bind(address: &str, gate: &Gate) -> Result<TcpListener> {
    let context = || format!("cannot listen on {address}");
    let resolved = lookup_host(address).await.with_context(context)?.next().with_context(context)?;
    gate.check_coordinator_listener(resolved)?;
    let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(resolved).and_then(|()| socket.listen(BACKLOG)).with_context(context)
}

pub async fn serve(listener: TcpListener, process: Arc<Process>, router: Router) {
    loop {
        let tcp = match listener.accept().await {
            Ok((tcp, _)) => tcp,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        // Or the connections of clients that vanished would pile up.
        let _ = SockRef::from(&tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(60)));
        let (gate, service) = (process.gate.clone(), TowerToHyperService::new(router.clone()));
        tokio::spawn(process.stopped.clone().run_until_cancelled_owned(async move {
            let Ok(Ok(stream)) = timeout(HANDSHAKE_TIME, gate.accept(tcp)).await else { return };
            let mut builder = Builder::new(TokioExecutor::new());
            builder.http1().timer(TokioTimer::new());
            if let Err(error) = builder.serve_connection_with_upgrades(TokioIo::new(stream), service).await {
                tracing::debug!("a client's connection broke: {error}");
            }
        }));
    }
}
