//! The way to SQL and the planner. A script may be as hard to plan as its author likes, so all of it runs [`apart`].

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use reweave_functions::meter;
use reweave_planner::Settings;
use reweave_protocol::api::{Problem, ProblemKind, StageOutline, Submission};
use reweave_sql::{Catalog, Prepared};
use reweave_storage::Stores;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

/// Planning recurses as deeply as the query nests. Only the pages that it touches cost memory.
const PLANNING_STACK: usize = 256 << 20;
/// What `explain` assumes while there are no workers to ask.
const USUAL_SLOT_MEMORY: u64 = 2 << 30;

/// Only its pool of threads is used. A new thread must be given fresh memory, which a small query would notice.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut threads = Builder::new_current_thread();
    threads.thread_name("planner").thread_stack_size(PLANNING_STACK).max_blocking_threads(usize::MAX >> 1);
    threads.build().expect("it needs nothing from the system")
});

/// What an abandoned thread took is lost, so a client that retries must not cost it again.
static ABANDONED_SCRIPTS: Mutex<Vec<u64>> = Mutex::new(Vec::new());

/// Names a script, with whatever else decides its plan.
pub fn fingerprint(script: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(script)
}

/// Tells whether a job id is used again for the same work. It is stored, so it must not change between versions.
pub fn script_hash(submission: &Submission) -> String {
    let text = serde_json::json!([submission.script, submission.parameters]).to_string();
    format!("{:032x}", twox_hash::XxHash3_128::oneshot(text.as_bytes()))
}

/// Runs work on a thread of its own, so that it can hog a core, panic or be abandoned without harm to other jobs.
/// Dropping the future stops the work at its next `await`.
pub async fn apart<T: Send + 'static>(
    script: u64,
    work: impl AsyncFnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let too_large =
        Problem::new(ProblemKind::BadRequest, "this script takes too much memory or time to plan; simplify it");
    if ABANDONED_SCRIPTS.lock().contains(&script) {
        return Err(too_large);
    }
    let (mut sender, receiver) = oneshot::channel();
    let runtime = tokio::runtime::Handle::current();
    let (abandon, abandoned) = oneshot::channel();
    THREADS.spawn_blocking(move || {
        meter::if_abandoned(move || {
            tracing::warn!("a script was too large to plan; what it took is not freed until this process restarts");
            ABANDONED_SCRIPTS.lock().push(script);
            let _ = abandon.send(());
        });
        let work = futures::FutureExt::catch_unwind(std::panic::AssertUnwindSafe(async { work().await }));
        runtime.block_on(async {
            tokio::select! {
                outcome = work => drop(sender.send(outcome)),
                () = sender.closed() => {}
            }
        })
    });
    let outcome = tokio::select! {
        outcome = receiver => outcome.map_err(failed)?,
        Ok(()) = abandoned => return Err(too_large),
    };
    outcome.unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(failed(format!("planning panicked: {}", message.unwrap_or("no message"))))
    })
}

pub fn failed(error: impl std::fmt::Display) -> Problem {
    Problem::new(ProblemKind::Failed, format!("{error:#}"))
}

/// A submission's priority, and the options that are the planner's.
pub fn read_options(submission: &Submission) -> Result<(i32, reweave_planner::Options), Problem> {
    let (mut priority, mut options) = (0, reweave_planner::Options::default());
    for (name, value) in &submission.options {
        let outcome = match name.as_str() {
            "priority" => value.parse().map(|it| priority = it).map_err(|_| "priority must be a whole number".into()),
            _ => options.set(name, value),
        };
        outcome.map_err(|error: String| Problem::new(ProblemKind::BadRequest, error))?;
    }
    Ok((priority, options))
}

pub async fn prepare(
    submission: &Submission,
    catalog: &Catalog,
    stores: &Arc<Stores>,
) -> Result<(reweave_planner::Options, Prepared), Problem> {
    let (_, options) = read_options(submission)?;
    let Submission { script, parameters, folder, .. } = submission;
    Ok((options, reweave_sql::prepare(script, parameters, folder.as_deref(), catalog, stores).await.map_err(rejected)?))
}

pub fn rejected(error: reweave_sql::Error) -> Problem {
    Problem::new(if error.is_bad_script() { ProblemKind::BadRequest } else { ProblemKind::Failed }, error)
}

pub fn settings(options: reweave_planner::Options, slots: u32, slot_memory: Option<u64>) -> Settings {
    let (slots, slot_memory) = (slots.max(1), slot_memory.unwrap_or(USUAL_SLOT_MEMORY));
    Settings { options, slots, slot_memory, job_tag: format!("{:016x}", rand::random::<u64>()), seed: rand::random() }
}

pub async fn explain(
    submission: Submission,
    catalog: Arc<Catalog>,
    stores: Arc<Stores>,
    cluster: Settings,
) -> Result<Vec<StageOutline>, Problem> {
    apart(fingerprint((&submission.script, &submission.parameters)), async move || {
        let (options, prepared) = prepare(&submission, &catalog, &stores).await?;
        let stages = reweave_planner::explain(&prepared, &Settings { options, ..cluster }).await.map_err(failed)?;
        let outline = |it: reweave_planner::ExplainedStage| StageOutline {
            stage: it.stage,
            title: it.title,
            tasks: it.tasks as u64,
            inputs: it.inputs,
            operators: it.operators,
        };
        Ok(stages.into_iter().map(outline).collect())
    })
    .await
}

/// The stages that a script would run on this many slots, found without a coordinator.
pub async fn explain_alone(
    submission: Submission,
    stores: Arc<Stores>,
    slots: u32,
) -> Result<Vec<StageOutline>, Problem> {
    explain(submission, Arc::default(), stores, settings(Default::default(), slots, None)).await
}
