//! The ways in which a store lets its clients down, drawn from a seed and counted, so a test can check that they fired.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::{Method, Request, Response, StatusCode};
use s3s::Body;
use s3s::service::S3Service;

/// Each rate is the share of requests that suffer the fault, from 0 to 1.
#[derive(clap::Args, Default, serde::Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Plan {
    /// Answers 503 SlowDown
    #[arg(long, default_value_t, value_name = "RATE")]
    throttle: f64,
    /// Answers 500, and does nothing
    #[arg(long, default_value_t, value_name = "RATE")]
    fail: f64,
    /// Answers 400 ExpiredToken, and does nothing
    #[arg(long, default_value_t, value_name = "RATE")]
    expire_token: f64,
    /// Does a PUT, and answers 500
    #[arg(long, default_value_t, value_name = "RATE")]
    fail_after_write: f64,
    /// Does a PUT, and never answers
    #[arg(long, default_value_t, value_name = "RATE")]
    hang_after_write: f64,
    /// Breaks the connection partway through the body of a GET
    #[arg(long, default_value_t, value_name = "RATE")]
    cut: f64,
    /// Breaks the connection partway through a listing
    #[arg(long, default_value_t, value_name = "RATE")]
    cut_listing: f64,
    /// Waits this long before every answer
    #[arg(long, default_value_t)]
    delay_ms: u64,
    /// Spares the requests whose path and query lack this text
    #[arg(long, default_value_t, value_name = "TEXT")]
    only: String,
    /// Stops after this many faults
    #[arg(long)]
    times: Option<u64>,
    #[arg(long, default_value_t)]
    seed: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
enum Fault {
    Throttle,
    Fail,
    FailAfterWrite,
    HangAfterWrite,
    Cut,
    CutListing,
    ExpireToken,
}

struct State {
    plan: Plan,
    random: fastrand::Rng,
    fired: BTreeMap<Fault, u64>,
}

pub struct Server {
    s3: S3Service,
    state: Mutex<State>,
}

impl Server {
    pub fn new(s3: S3Service, plan: Plan) -> Server {
        Server {
            s3,
            state: Mutex::new(State { random: fastrand::Rng::with_seed(plan.seed), plan, fired: BTreeMap::new() }),
        }
    }

    pub async fn answer(self: Arc<Self>, request: Request<Body>) -> io::Result<Response<Body>> {
        if request.uri().path() == "/_faults" {
            return Ok(self.control(&request));
        }
        let (fault, delay) = self.draw(&request);
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let refused = match fault {
            Some(Fault::Throttle) => Some(refusal(StatusCode::SERVICE_UNAVAILABLE, "SlowDown")),
            Some(Fault::ExpireToken) => Some(refusal(StatusCode::BAD_REQUEST, "ExpiredToken")),
            Some(Fault::Fail) => Some(failure()),
            _ => None,
        };
        if let Some(refused) = refused {
            // A client that is still sending would see a broken pipe instead of the answer.
            let _ = BodyExt::collect(request.into_body()).await;
            return Ok(refused);
        }
        let response = self.s3.call(request).await.map_err(|error| io::Error::other(format!("{error:?}")))?;
        Ok(match fault {
            Some(Fault::FailAfterWrite) => failure(),
            Some(Fault::HangAfterWrite) => std::future::pending().await,
            Some(Fault::Cut | Fault::CutListing) => response.map(cut_short),
            _ => response,
        })
    }

    fn control(&self, request: &Request<Body>) -> Response<Body> {
        let mut state = self.state.lock().unwrap();
        if request.method() != Method::GET {
            match serde_urlencoded::from_str::<Plan>(request.uri().query().unwrap_or_default()) {
                Ok(plan) => (state.random, state.plan) = (fastrand::Rng::with_seed(plan.seed), plan),
                Err(error) => return refusal(StatusCode::BAD_REQUEST, &error.to_string()),
            }
        }
        Response::new(serde_json::to_string(&state.fired).expect("names and numbers").into())
    }

    fn draw(&self, request: &Request<Body>) -> (Option<Fault>, Duration) {
        let State { plan, random, fired } = &mut *self.state.lock().unwrap();
        if !request.uri().to_string().contains(&plan.only) {
            return (None, Duration::ZERO);
        }
        let is_write = request.method() == Method::PUT;
        let is_download = request.method() == Method::GET && request.uri().query().is_none();
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        // A fault that does not apply draws no number, so adding one leaves the draws of existing plans as they were.
        let chances = [
            (Fault::Throttle, plan.throttle, true),
            (Fault::Fail, plan.fail, true),
            (Fault::FailAfterWrite, plan.fail_after_write, is_write),
            (Fault::HangAfterWrite, plan.hang_after_write, is_write),
            (Fault::Cut, plan.cut, is_download),
            (Fault::CutListing, plan.cut_listing, is_listing && plan.cut_listing > 0.0),
            (Fault::ExpireToken, plan.expire_token, plan.expire_token > 0.0),
        ];
        let drawn = chances.into_iter().find(|&(_, rate, applies)| applies && random.f64() < rate);
        let fault = drawn.filter(|_| plan.times != Some(0)).map(|(fault, ..)| fault);
        if let Some(fault) = fault {
            *fired.entry(fault).or_default() += 1;
            plan.times = plan.times.map(|times| times - 1);
        }
        (fault, Duration::from_millis(plan.delay_ms))
    }
}

fn failure() -> Response<Body> {
    refusal(StatusCode::INTERNAL_SERVER_ERROR, "InternalError")
}

fn refusal(status: StatusCode, code: &str) -> Response<Body> {
    let mut response = Response::new(Body::from(format!("<Error><Code>{code}</Code></Error>")));
    *response.status_mut() = status;
    response
}

/// Half of the first chunk, and then an error, once that half has had time to leave.
fn cut_short(body: Body) -> Body {
    let half = StreamExt::take(body, 1).map(|chunk| chunk.map(|chunk| Frame::data(chunk.slice(..chunk.len() / 2))));
    let end = stream::once(Box::pin(async {
        tokio::time::sleep(Duration::from_millis(5)).await;
        Err("cut on purpose".into())
    }));
    Body::http_body_unsync(StreamBody::new(half.chain(end)))
}
