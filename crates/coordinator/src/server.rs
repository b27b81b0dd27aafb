//! The one port: TLS if configured, then HTTP/1 with upgrades, or HTTP/2.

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

use crate::handle::Coordinator;
use crate::options::Options;
use crate::process::Process;
use crate::routes;

/// Every worker connects at once after a takeover.
const BACKLOG: u32 = 4096;
const KEEPALIVE: Duration = Duration::from_secs(10);
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);

/// Starts serving, as a standby until it gets the job log.
///
/// `more_routes` are served on the same port, over HTTP/1 and HTTP/2, to users only. Each of their requests has the
/// [`reweave_protocol::User`] among its extensions.
pub async fn start(options: Options, more_routes: impl FnOnce(&Coordinator) -> Router) -> Result<Coordinator> {
    let gate = options.security.load()?;
    let listener = bind(&options.listen, &gate).await?;
    let coordinator = Coordinator::stand_by(Process::new(options, gate, listener.local_addr()?)?);
    tracing::info!("listening on {}", coordinator.process.address);
    let router = routes::router(&coordinator, more_routes(&coordinator));
    coordinator.spawn(serve(listener, coordinator.clone(), router));
    Ok(coordinator)
}

async fn bind(address: &str, gate: &Gate) -> Result<TcpListener> {
    let context = || format!("cannot listen on {address} (--listen takes HOST:PORT, with a port that is free)");
    let resolved = lookup_host(address).await.with_context(context)?.next().with_context(context)?;
    gate.check_coordinator_listener(resolved)?;
    let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(resolved).and_then(|()| socket.listen(BACKLOG)).with_context(context)
}

async fn serve(listener: TcpListener, coordinator: Coordinator, router: Router) {
    loop {
        let tcp = match listener.accept().await {
            Ok((tcp, _)) => tcp,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        // Or a client whose machine vanished would keep its connection, and the query that it waits for.
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE).with_retries(5);
        let _ = SockRef::from(&tcp).set_tcp_keepalive(&keepalive);
        let (gate, service) = (coordinator.process.gate.clone(), TowerToHyperService::new(router.clone()));
        coordinator.spawn(async move {
            let Ok(Ok(stream)) = timeout(HANDSHAKE_TIME, gate.accept(tcp)).await else { return };
            let mut builder = Builder::new(TokioExecutor::new());
            builder.http1().timer(TokioTimer::new());
            if let Err(error) = builder.serve_connection_with_upgrades(TokioIo::new(stream), service).await {
                tracing::debug!("a client's connection broke: {error}");
            }
        });
    }
}
