//! The ways in which a store lets its clients down, drawn from a seed and counted, so a test can check that they fired.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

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
    /// Sends at most this many MB a second, over all connections together
    #[arg(long, value_name = "MB")]
    bandwidth: Option<f64>,
    /// Answers 503 SlowDown to downloads beyond this many a second from one folder, as S3 does for a prefix
    #[arg(long, value_name = "N")]
    prefix_limit: Option<u32>,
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
    PrefixLimit,
}

#[derive(Default)]
struct State {
    plan: Plan,
    random: fastrand::Rng,
    fired: BTreeMap<Fault, u64>,
    /// How many downloads, listings and heads have been asked for.
    requests: BTreeMap<&'static str, u64>,
    /// For each folder, the times of its downloads in the last second.
    recent_reads: HashMap<String, VecDeque<Instant>>,
    /// When all that has been let through so far will have been sent, at the plan's bandwidth.
    link_free_at: Option<Instant>,
}

pub struct Server {
    s3: S3Service,
    state: Mutex<State>,
}

impl Server {
    pub fn new(s3: S3Service, plan: Plan) -> Server {
        Server {
            s3,
            state: Mutex::new(State { random: fastrand::Rng::with_seed(plan.seed), plan, ..State::default() }),
        }
    }

    pub async fn answer(self: Arc<Self>, request: Request<Body>) -> io::Result<Response<Body>> {
        if request.uri().path() == "/_faults" {
            return Ok(self.control(&request));
        }
        if request.uri().path() == "/_requests" {
            let requests = serde_json::to_string(&self.state.lock().unwrap().requests);
            return Ok(Response::new(requests.expect("names and numbers").into()));
        }
        let (fault, delay) = self.draw(&request);
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let refused = match fault {
            Some(Fault::Throttle | Fault::PrefixLimit) => Some(refusal(StatusCode::SERVICE_UNAVAILABLE, "SlowDown")),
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
            _ if self.state.lock().unwrap().plan.bandwidth.is_some() => response.map(|body| self.paced(body)),
            _ => response,
        })
    }

    /// Connections take turns by the chunk, so they share the bandwidth evenly.
    fn paced(self: Arc<Self>, body: Body) -> Body {
        let chunks = StreamExt::then(body, move |chunk| {
            let State { plan, link_free_at, .. } = &mut *self.state.lock().unwrap();
            let bytes = chunk.as_ref().map_or(0, |chunk| chunk.len()) as f64;
            let time = Duration::from_secs_f64(plan.bandwidth.map_or(0.0, |mb| bytes / mb / 1e6));
            // A lone connection asks for its next chunk a little late, since timers are coarse. It may make that up.
            let earliest = Instant::now() - Duration::from_millis(5);
            let sent_at = *link_free_at.insert(link_free_at.unwrap_or(earliest).max(earliest) + time);
            Box::pin(async move {
                tokio::time::sleep_until(sent_at.into()).await;
                chunk.map(Frame::data)
            })
        });
        Body::http_body_unsync(StreamBody::new(chunks))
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
        let State { plan, random, fired, requests, recent_reads, .. } = &mut *self.state.lock().unwrap();
        if !request.uri().to_string().contains(&plan.only) {
            return (None, Duration::ZERO);
        }
        let is_write = request.method() == Method::PUT;
        let is_download = request.method() == Method::GET && request.uri().query().is_none();
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        if is_download || is_listing {
            *requests.entry(if is_download { "downloads" } else { "listings" }).or_default() += 1;
        }
        if request.method() == Method::HEAD {
            *requests.entry("heads").or_default() += 1;
        }
        if let Some(limit) = plan.prefix_limit.filter(|_| is_download) {
            let folder = request.uri().path().rsplit_once('/').map_or("", |(folder, _)| folder);
            let reads = recent_reads.entry(folder.to_owned()).or_default();
            reads.retain(|time| time.elapsed() < Duration::from_secs(1));
            if reads.len() >= limit as usize {
                *fired.entry(Fault::PrefixLimit).or_default() += 1;
                return (Some(Fault::PrefixLimit), Duration::ZERO);
            }
            reads.push_back(Instant::now());
        }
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
