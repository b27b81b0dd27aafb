//! What must always hold.
//!
//! Each new record is checked in production, before it can reach the job log. After a panic the coordinator restores
//! the scheduler from that log, so a mistake here costs a moment and cannot spoil an answer.

use crate::api::Record;
use crate::state::State;

/// These checks take no more time than applying the record does.
pub(crate) fn check_record(state: &State, record: &Record) {
    match *record {
        Record::TaskLaunched { attempt, worker } => {
            let task = state.task(attempt.task);
            assert_eq!(attempt.number, task.launches + 1, "an attempt's number is never reused");
            assert!(!task.attempt_workers.contains(&worker), "no worker has two attempts at one task");
            assert!(state.workers[&worker].is_schedulable(), "only a schedulable worker is given work");
        }
        Record::TaskStarted { attempt, worker, .. } => {
            assert!(state.find_attempt(worker, attempt).is_some_and(|it| !it.has_started()), "an attempt starts once");
        }
        Record::TaskFinished { attempt, run, worker, product } => {
            let task = state.task(attempt.task);
            assert_eq!(state.find_attempt(worker, attempt).and_then(|it| it.run), Some(run), "only a run finishes");
            let is_same = task.product.is_some_and(|old| old.digest == product.digest);
            assert!(
                is_same || (task.holders.is_empty() && !task.is_saved),
                "all copies of an output are of one version"
            );
        }
        Record::InputChanged { task } => {
            let task = state.task(task);
            assert!(
                task.holders.is_empty() && !task.is_saved && task.attempt_workers.is_empty(),
                "nothing outdated is left to be read"
            );
        }
        Record::OutputCopied { task, .. } | Record::OutputSaved { task, .. } => {
            assert!(state.task(task).product.is_some(), "only a result is copied")
        }
        Record::WorkerLost { worker, .. } => {
            assert!(state.workers[&worker].attempts.is_empty(), "a lost worker's attempts have records of their own");
        }
        _ => {}
    }
}

/// Compares the tables that say the same thing from two sides. It holds between steps, and looks at every task.
pub(crate) fn check_state(state: &State) {
    let (mut attempts, mut outputs) = (0, 0);
    for (&job_id, job) in &state.jobs {
        let (mut queued, mut active) = (0, 0);
        for (id, task) in job.tasks(job_id) {
            let location = state.stage(id).locations.get(id.index);
            assert!(task.holders.iter().all(|holder| state.workers[holder].outputs.contains(&id)));
            let needs_none = task.holders.is_empty() || task.is_saved || state.withheld.contains(&id);
            assert!(location.map_or(needs_none, |it| task.holders.contains(&it)), "readers find {id:?}");
            assert!(task.product.is_some() || task.holders.is_empty(), "{id:?} has an output but no result");
            (attempts, outputs) = (attempts + task.attempt_workers.len(), outputs + task.holders.len());
            active += state.attempts_of(id).iter().filter(|attempt| !attempt.is_blocked).count();
            queued += usize::from(state.seat(id).queued.is_some());
        }
        assert_eq!((queued, active), (job.queue.len(), job.active_attempts as usize), "the counts of job {job_id}");
    }
    assert_eq!(attempts, state.workers.values().map(|worker| worker.attempts.len()).sum::<usize>());
    assert_eq!(outputs, state.workers.values().map(|worker| worker.outputs.len()).sum::<usize>());
}
