//! The two requests that a worker makes of the coordinator's HTTP port: to open the control connection, and to store
//! rows. Both bear the worker token. A standby answers 503, and the worker tries its next address.

use std::io;
use std::net::SocketAddr;

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONNECTION, HOST, UPGRADE};
use hyper::http::request::Builder;
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper::{HeaderMap, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use reweave_scheduler::JobId;

use crate::Gate;
use crate::control::{FromWorker, PATH, ROWS_PATH, ToWorker};
use crate::frames::{Frames, frames};

/// The value of the `Upgrade` header.
const PROTOCOL: &str = "reweave";
/// Inventories and plans are the largest messages, at a few MiB.
pub const FRAME_LIMIT: usize = 256 << 20;

/// What a TLS alert looks like to a client that expects HTTP.
const NOT_HTTP: &str = "it does not answer in plain HTTP; if it uses TLS, give --tls-ca";

/// The worker's end of the control connection.
pub type WorkerEnd = Frames<TokioIo<Upgraded>, ToWorker, FromWorker>;
pub type WorkerReader = crate::frames::Reader<TokioIo<Upgraded>, ToWorker, FromWorker>;
/// The coordinator's end of the control connection.
pub type CoordinatorEnd = Frames<TokioIo<Upgraded>, FromWorker, ToWorker>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("it is a standby")]
    Standby,
    #[error("it does not accept this worker token: give the coordinator's --worker-token")]
    Unauthorized,
    #[error("its limit on open files leaves no room for more workers")]
    Full,
    #[error("it answered {0}")]
    Status(StatusCode),
    #[error("it answered {0} for /health, so it is sent no token; if it uses TLS, give --tls-ca")]
    NoCoordinator(StatusCode),
    #[error("{}", if .0.is_parse() { NOT_HTTP.to_owned() } else { .0.to_string() })]
    Http(#[from] hyper::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// Whether the two ends disagree about TLS, which no wait will mend.
    pub(crate) fn is_mismatch(&self) -> bool {
        matches!(self, Error::Http(error) if error.is_parse())
            || matches!(self, Error::NoCoordinator(StatusCode::BAD_REQUEST))
            || matches!(self, Error::Io(error) if error.kind() == io::ErrorKind::InvalidData)
    }
}

/// Opens a control connection. The caller sets the deadline.
pub async fn open_control(gate: &Gate, address: &str) -> Result<WorkerEnd, Error> {
    if gate.worker_token().is_some() {
        check_lacks_tls(gate, address).await?;
    }
    let request = Request::get(PATH).header(CONNECTION, "upgrade").header(UPGRADE, PROTOCOL);
    let response = send(gate, address, request, Bytes::new()).await?;
    if response.status() != StatusCode::SWITCHING_PROTOCOLS {
        return Err(Error::Status(response.status()));
    }
    Ok(frames(TokioIo::new(hyper::upgrade::on(response).await?), FRAME_LIMIT))
}

/// The coordinator's half of [`open_control`], once it has checked the token: the response to send, and a future that
/// yields the connection after that. The server must serve with upgrades.
pub fn accept_control<In, Out: Default>(
    request: &mut Request<In>,
) -> (Response<Out>, impl Future<Output = hyper::Result<CoordinatorEnd>> + Send + use<In, Out>) {
    let upgrade: OnUpgrade = hyper::upgrade::on(request);
    let response = Response::builder()
        .status(StatusCode::SWITCHING_PROTOCOLS)
        .header(CONNECTION, "upgrade")
        .header(UPGRADE, PROTOCOL)
        .body(Out::default())
        .expect("the headers are constants");
    (response, async { Ok(frames(TokioIo::new(upgrade.await?), FRAME_LIMIT)) })
}

/// Stores a part of a query's result. It is durable once this returns. The caller sets the deadline.
pub async fn put_rows(gate: &Gate, address: &str, job: JobId, name: &str, rows: Bytes) -> Result<(), Error> {
    let status = send(gate, address, Request::put(format!("{ROWS_PATH}/{job}/{name}")), rows).await?.status();
    if status.is_success() { Ok(()) } else { Err(Error::Status(status)) }
}

/// The token that a request bears. Drivers and browsers know only names and passwords, so it may be the password.
pub fn token(headers: &HeaderMap) -> Option<String> {
    let (scheme, value) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        // Some drivers leave out the padding.
        let login = BASE64_STANDARD_NO_PAD.decode(value.trim().trim_end_matches('=')).ok()?;
        return Some(str::from_utf8(&login).ok()?.split_once(':')?.1.to_owned());
    }
    // Flight SQL puts a word of its own after the token.
    scheme.eq_ignore_ascii_case("bearer").then(|| value.split_whitespace().next().unwrap_or_default().to_owned())
}

/// Whoever has forgotten `--tls-ca` must learn of it before a token has crossed the network. So this asks without one.
pub(crate) async fn check_lacks_tls(gate: &Gate, address: &str) -> Result<(), Error> {
    if !gate.uses_tls() && !address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback()) {
        let status = exchange(gate, address, Request::get("/health"), Bytes::new()).await?.status();
        // A proxy that ends TLS may refuse or redirect in plain HTTP.
        if !status.is_success() {
            return Err(Error::NoCoordinator(status));
        }
    }
    Ok(())
}

async fn exchange(gate: &Gate, address: &str, request: Builder, body: Bytes) -> Result<Response<Incoming>, Error> {
    let request = request.header(HOST, address).body(Full::new(body)).map_err(io::Error::other)?;
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(gate.connect(address).await?)).await?;
    // The connection is driven here, not in a task of its own, so that giving up on the request closes it.
    let mut response = std::pin::pin!(sender.send_request(request));
    Ok(tokio::select! {
        response = &mut response => response?,
        _ = connection.with_upgrades() => response.await?,
    })
}

async fn send(gate: &Gate, address: &str, mut request: Builder, body: Bytes) -> Result<Response<Incoming>, Error> {
    if let Some(token) = gate.worker_token() {
        request = request.header(AUTHORIZATION, format!("Bearer {token}"));
    }
    let response = exchange(gate, address, request, body).await?;
    match response.status() {
        StatusCode::SERVICE_UNAVAILABLE => Err(Error::Standby),
        StatusCode::TOO_MANY_REQUESTS => Err(Error::Full),
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => Err(Error::Unauthorized),
        _ => Ok(response),
    }
}
