//! The HTTP routes of [`reweave_protocol::api`] and of workers, behind one check of who is asking.

use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Path, Query, Request, State};
use axum::http::header::{CONTENT_TYPE, HOST, ORIGIN, WWW_AUTHENTICATE};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::routing::{get, post, put};
use axum::{Extension, Json, Router};
use futures::{StreamExt, TryFutureExt};
use reweave_history::{Event, write_lines};
use reweave_protocol::api::{
    FramePart, JobState, JobStatus, JobsPage, LARGEST_FRAME_PART, Problem, ProblemKind, failed, own_job,
};
use reweave_protocol::http::{accept_control, token};
use reweave_protocol::{Gate, User, control};
use reweave_rations::{Descriptors, Received};
use reweave_scheduler::JobId;
use serde::Deserialize;

use crate::api::grpc::{grpc_status, is_grpc};
use crate::api::handle::{Coordinator, unavailable};
use crate::api::link;
use crate::api::peers::{Peer, another_user};
use crate::process::lookups::Call;
use crate::process::metrics;
use crate::record::Outcome;

const LONGEST_WAIT: Duration = Duration::from_secs(60);
const LARGEST_SCRIPT: usize = 16 << 20;
const EVENTS_PER_CHUNK: usize = 1000;

type Answer<T> = Result<T, ErrorResponse>;
type Here = State<Coordinator>;
type Asker = Extension<User>;

struct ErrorResponse(Problem);

/// The job that a route names. With `own=true` it is the asker's, and never another's with that id.
struct JobName(String);

impl<S: Send + Sync> FromRequestParts<S> for JobName {
    type Rejection = Response;

    async fn from_request_parts(request: &mut Parts, state: &S) -> Result<Self, Response> {
        let path = Path::<Vec<String>>::from_request_parts(request, state).await.map_err(|it| it.into_response())?;
        let query = Query::<Parameters>::try_from_uri(&request.uri).map_err(|it| it.into_response())?;
        Ok(JobName(if query.own { own_job(&path[0]) } else { path[0].clone() }))
    }
}

#[derive(Deserialize)]
struct Repetition {
    #[serde(default)]
    again: bool,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Patience {
    patient: bool,
    age_ms: u64,
}

/// The call that has been asking for so long.
fn call_of_age(age_ms: u64) -> Call {
    let now = tokio::time::Instant::now();
    Call::Since(now.checked_sub(Duration::from_millis(age_ms)).unwrap_or(now))
}

pub fn router(coordinator: &Coordinator, more_routes: Router) -> Router {
    let submit = async |here: Here, user: Asker, Json(submission)| {
        shown(&here, &user, here.submit(submission, &user).await).await
    };
    let cancel = async |here: Here, user: Asker, JobName(job): JobName, Query(Patience { patient, age_ms })| {
        shown(&here, &user, here.cancel_in(call_of_age(age_ms), &job, &user, patient).await).await
    };
    let aborted_runs =
        async |here: Here, user: Asker, Json(submission)| json(here.aborted_runs(submission, &user).await);
    let workers = async |here: Here| json(here.workers());
    let explain = async |here: Here, user: Asker, Json(submission)| json(here.explain(submission, &user).await);
    let drain = async |here: Here, user: Asker, Query(Repetition { again }), Json(is_draining)| {
        json(here.set_draining(is_draining, again, &user).await)
    };
    let rows_path = format!("{}/{{job}}/{{part}}", control::ROWS_PATH);
    Router::new()
        .route("/health", get(health))
        .route("/metrics", get(metrics))
        .route("/api/jobs", get(jobs).post(submit))
        .route("/api/jobs/{job}", get(status))
        .route("/api/jobs/{job}/cancel", post(cancel))
        .route("/api/jobs/{job}/priority/{priority}", post(set_priority))
        .route("/api/jobs/{job}/events", get(events))
        .route("/api/jobs/{job}/rows/{part}", get(rows))
        .route("/api/all-jobs", get(all_jobs))
        .route("/api/aborted-runs", post(aborted_runs))
        .route("/api/workers", get(workers))
        .route("/api/demand", get(async |here: Here| json(here.demand())))
        .route("/api/warehouse", get(async |here: Here| Json(here.warehouse())))
        .route("/api/drain", post(drain))
        .route("/api/explain", post(explain))
        .layer(DefaultBodyLimit::max(LARGEST_SCRIPT))
        .route("/api/uploads/{job}/{nonce}", put(upload).layer(DefaultBodyLimit::max(LARGEST_FRAME_PART)))
        .route(control::PATH, get(connect_worker))
        .route(&rows_path, put(store_rows))
        .with_state(coordinator.clone())
        .merge(more_routes)
        .layer(from_fn_with_state(coordinator.clone(), check))
}

/// Every request passes here, and is refused in the protocol that it came in.
async fn check(here: Here, peer: Extension<Arc<Peer>>, mut request: Request, next: Next) -> Response {
    match admit(&here, &peer, &mut request) {
        Ok(_room) => next.run(request).await,
        Err(problem) if is_grpc(request.headers()) => grpc_status(problem).into_http(),
        Err(problem) => ErrorResponse(problem).into_response(),
    }
}

/// Only `/health` is open to all, for probes that cannot bear a token. Keep the result until the request is answered.
fn admit(here: &Coordinator, peer: &Peer, request: &mut Request) -> Result<Option<Received>, Problem> {
    let (gate, path, token) = (&here.process.gate, request.uri().path(), token(request.headers()));
    let token = token.as_deref();
    if is_from_another_site(here, request) {
        return Err(Problem::new(ProblemKind::Forbidden, "requests from other web sites are refused"));
    }
    let security = &here.process.options.security;
    if path.strip_prefix(control::PATH).is_some_and(|rest| rest.is_empty() || rest.starts_with('/')) {
        if security.worker_token.is_none() && !peer.is_trusted {
            return Err(another_user("--worker-token"));
        }
        if !gate.admits_worker(token) {
            return Err(Problem::new(ProblemKind::Unauthenticated, "this needs the worker token"));
        }
        peer.stranger.recognize();
    } else if path != "/health" {
        let user = here.identify(peer, token)?;
        let (body, received) = here.process.intake.count(&user.name, std::mem::take(request.body_mut()));
        *request.body_mut() = while_admitted(body, gate.clone(), token.map(String::from), user.clone());
        request.extensions_mut().insert(user);
        request.extensions_mut().insert(received.clone());
        return Ok(Some(received));
    }
    Ok(None)
}

/// A request is admitted by its headers, and its body may take any time. That fails once the token has lost a right.
fn while_admitted(body: Body, gate: Gate, token: Option<String>, user: User) -> Body {
    let mut chunks = body.into_data_stream();
    Body::from_stream(futures::stream::poll_fn(move |context| {
        let next = ready!(chunks.poll_next_unpin(context));
        let is_admitted = gate.identify(token.as_deref()).is_some_and(|now| {
            now.name == user.name && now.admin >= user.admin && now.highest_priority >= user.highest_priority
        });
        let refusal = || axum::Error::new("your token was struck or lost a right while you sent this");
        Poll::Ready(if is_admitted { next } else { Some(Err(refusal())) })
    }))
}

/// A web page can make a browser call loopback, under the page's own origin or under a name that it points there.
fn is_from_another_site(coordinator: &Coordinator, request: &Request) -> bool {
    let header = |name| request.headers().get(name).map(|value: &HeaderValue| value.to_str().unwrap_or("?"));
    let host = header(HOST).or(request.uri().authority().map(Authority::as_str));
    if header(ORIGIN).is_some_and(|origin| origin.split_once("://").map(|(_, site)| site) != host) {
        return true;
    }
    let security = &coordinator.process.options.security;
    let relies_on_loopback = !security.insecure && (security.users.is_none() || security.worker_token.is_none());
    let is_plain = |name: &str| name == "localhost" || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    relies_on_loopback && host.is_some_and(|host| !host.parse().is_ok_and(|host: Authority| is_plain(host.host())))
}

/// A standby is healthy too.
async fn health(here: Here) -> Json<serde_json::Value> {
    Json(serde_json::json!({ "role": if here.active().is_ok() { "active" } else { "standby" } }))
}

async fn metrics(here: Here) -> String {
    let (active, workers) = (here.active().ok(), here.workers().unwrap_or_default());
    let jobs = active.as_ref().map(|active| active.ledger.lock().jobs.clone()).unwrap_or_default();
    let states: Vec<_> = jobs.values().map(|job| job.borrow().status.state).collect();
    let slots_wanted = crate::jobs::demand::slots_wanted(jobs.values());
    let is_at_risk = |status: &JobStatus| status.is_deadline_at_risk && !status.state.has_ended();
    let at_risk = jobs.values().filter(|job| is_at_risk(&job.borrow().status)).count();
    let deadlines = here.process.alerts.metrics(at_risk, active.is_some());
    metrics::render(&here.process.counters.lock(), active.is_some(), &workers, &states, slots_wanted) + &deadlines
}

fn json<T>(answer: Result<T, Problem>) -> Answer<Json<T>> {
    Ok(Json(answer?))
}

async fn shown(coordinator: &Coordinator, user: &User, status: Result<JobStatus, Problem>) -> Answer<Json<JobStatus>> {
    Ok(Json(coordinator.shown_to(user, status?)))
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Parameters {
    wait_ms: u64,
    age_ms: u64,
    this_run: bool,
    own: bool,
    checked: bool,
    packed: bool,
    skip: usize,
    after: String,
    ended_ms: Option<u64>,
}

async fn jobs(here: Here, user: Asker, query: Query<Parameters>) -> Answer<Json<Vec<JobStatus>>> {
    let jobs = match query.checked {
        true => here.checked_jobs(here.confirm_term().and_then(|()| here.jobs()).await?, &user).await,
        false => here.jobs().await?,
    };
    Ok(Json(here.all_shown_to(&user, jobs)))
}

async fn all_jobs(here: Here, user: Asker, query: Query<Parameters>) -> Answer<Json<JobsPage>> {
    json(here.confirm_term().and_then(|()| here.jobs_page(&query.after, &user)).await)
}

async fn status(here: Here, user: Asker, JobName(job): JobName, query: Query<Parameters>) -> Answer<Json<JobStatus>> {
    if query.checked {
        here.confirm_term().await?;
        let (call, run) = (call_of_age(query.age_ms), here.status(&job, &user).await?);
        return shown(&here, &user, Ok(here.checked_status(run, call, &user).await)).await;
    }
    let run = here.wait(&job, Duration::from_millis(query.wait_ms).min(LONGEST_WAIT), &user).await?;
    // Whoever waits for a script that was refused for its id must not take the other script's commit for that one's.
    let is_as_recorded = query.this_run || run.id_was_taken;
    shown(&here, &user, Ok(if is_as_recorded { run } else { here.as_its_own_table_shows(run, &user).await })).await
}

async fn set_priority(here: Here, user: Asker, Path((job, priority)): Path<(String, i32)>) -> Answer<Json<JobStatus>> {
    shown(&here, &user, here.set_priority(&job, priority, &user).await).await
}

async fn events(here: Here, user: Asker, JobName(job): JobName, query: Query<Parameters>) -> Answer<Response> {
    if query.checked {
        here.confirm_term().await?;
    }
    let mut events = here.events(&job, query.skip, &user).await?;
    if query.checked {
        here.check_last_event(&job, &mut events, &user).await?;
    }
    let room = here.process.intake.hold_events(&user.name, events.iter().map(Event::weight).sum())?;
    let chunks = (0..events.len()).step_by(EVENTS_PER_CHUNK).map(move |first| {
        // The room is kept for as long as the events are.
        let (_room, mut lines) = (&room, Vec::new());
        write_lines(&events[first..events.len().min(first + EVENTS_PER_CHUNK)], &mut lines).map(|()| lines)
    });
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(futures::stream::iter(chunks))).into_response())
}

async fn rows(
    here: Here,
    user: Asker,
    JobName(job): JobName,
    Path((_, part)): Path<(String, u32)>,
    query: Query<Parameters>,
) -> Answer<Response> {
    let rows = match query.packed {
        true => here.stored_part(&job, query.ended_ms, part, &user).await?,
        false => here.rows_part(&job, query.ended_ms, part, &user).await?,
    };
    Ok(([(CONTENT_TYPE, "application/vnd.apache.arrow.stream")], rows).into_response())
}

async fn upload(
    here: Here,
    user: Asker,
    Path((job, nonce)): Path<(String, u64)>,
    request: Request,
) -> Answer<Json<FramePart>> {
    let part = Bytes::from_request(request, &()).map_err(|error| match error.status() {
        StatusCode::PAYLOAD_TOO_LARGE => Problem::new(ProblemKind::BadRequest, error),
        _ => Problem::new(ProblemKind::Unavailable, error),
    });
    json(match here.upload(&job, nonce, &user).map(Arc::new) {
        Ok(upload) => upload.serve(part.and_then(|part| upload.store(part)), true).await,
        // A client that is cut off while it sends would hear no reason.
        Err(refusal) => part.await.and(Err(refusal)),
    })
}

async fn connect_worker(here: Here, mut request: Request) -> Answer<Response> {
    let active = here.active().inspect_err(|_| here.process.note_worker_turned_away())?;
    let (descriptors, counted) = (Descriptors::now(), here.process.connected_workers.token());
    if here.process.connected_workers.len() > descriptors.workers() {
        let (limit, workers) = (descriptors.limit, descriptors.workers());
        let reason = format!("a limit of {limit} open files is enough for {workers} workers: raise `ulimit -n`");
        tracing::warn!("turned a worker away: {reason}");
        return Err(Problem::new(ProblemKind::Busy, reason).into());
    }
    let (response, connection) = accept_control(&mut request);
    active.clone().spawn(async move {
        let _counted = counted;
        if let Err(error) = async { link::serve(active, connection.await?).await }.await {
            tracing::warn!("turned a worker away: {error:#}");
        }
    });
    Ok(response)
}

async fn store_rows(here: Here, Path((job, part)): Path<(JobId, String)>, rows: Body) -> Answer<()> {
    let (rows, memory) = here.process.intake.read_rows(rows).await?;
    let active = here.active()?;
    let progress = active.ledger.lock().jobs.get(&job).filter(|it| !it.borrow().status.state.has_ended()).cloned();
    let progress = progress.ok_or_else(|| Problem::new(ProblemKind::NotFound, "the job has ended"))?;
    let promise = active.process.room.take(job, &part, rows.len() as u64).await.map_err(|reason| {
        active.decide(|state| state.end(job, Outcome::failure(&reason)));
        failed(reason)
    })?;
    // A cancel makes the worker hang up, which would drop this in the middle and leave the file behind.
    let storing = tokio::spawn(async move {
        let _room = (promise, memory);
        if let Err(error) = active.history.store_rows(job, &part, rows).await {
            tracing::warn!("cannot store a query's rows: {error:#}");
            // A standby's worker tries again and keeps its slot. That is right only if the log is held up as well.
            return Err(if active.has_lease() { failed(error) } else { unavailable(error) });
        }
        let state = progress.borrow().status.state;
        if matches!(state, JobState::Failed | JobState::Cancelled) {
            let _ = active.history.discard_rows(job).await;
        }
        Ok(())
    });
    Ok(storing.await.map_err(failed)??)
}

impl From<Problem> for ErrorResponse {
    fn from(problem: Problem) -> Self {
        Self(problem)
    }
}

impl IntoResponse for ErrorResponse {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.kind.http_status()).expect("every kind has a valid status");
        let schemes = [(WWW_AUTHENTICATE, "Bearer"), (WWW_AUTHENTICATE, r#"Basic realm="Reweave""#)];
        let challenge = (status == StatusCode::UNAUTHORIZED).then_some(AppendHeaders(schemes));
        (status, challenge, Json(self.0)).into_response()
    }
}
