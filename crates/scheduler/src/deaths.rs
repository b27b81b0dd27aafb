//! Tells a task that kills its workers from one that was only there when they died.
//!
//! Each death by chance strikes one worker of the fleet, so a task that runs all the while meets its share of them. It is
//! blamed only once it has met so many more that chance is no explanation.
//!
//! Tasks that kill must not excuse each other. So a death is not put down to chance while it has a *suspect*: a task that
//! has yet to succeed, and has either had a death before or is of a stage in which nothing has succeeded.

use std::collections::VecDeque;

use crate::churn::HEDGED_ATTEMPTS;
use crate::config::MAX_DEATHS;
use crate::state::State;
use crate::vocabulary::*;

/// A task is blamed once an innocent one would have had its deaths less often than this.
const CHANCE_OF_ERROR: f64 = 1e-6;
/// In a small fleet, chance may strike one task several times in a row. So a few deaths from this long before count too.
const LOOK_BACK_MS: Millis = 600_000;
/// No churn excuses this many, or a worker that keeps crashing at its start could shield a task for ever.
const MOST_DEATHS: u32 = 40;
const REMEMBERED: usize = 4096;

/// The latest deaths of worker processes, in their order. A successor learns them from the job log.
#[derive(Default)]
pub(crate) struct Deaths(VecDeque<Death>);

struct Death {
    time: Millis,
    /// The tasks that the worker was computing.
    tasks: Vec<TaskId>,
    suspects: Vec<TaskId>,
}

pub(crate) fn note_death(state: &mut State, tasks: Vec<TaskId>) {
    let is_suspect =
        |&id: &TaskId| state.find_task(id).is_none_or(|task| task.is_suspect() || state.stage(id).totals.attempts == 0);
    let suspects = tasks.iter().copied().filter(is_suspect).collect();
    let Deaths(deaths) = &mut state.deaths;
    deaths.push_back(Death { time: state.now, tasks, suspects });
    if deaths.len() > REMEMBERED {
        deaths.pop_front();
    }
}

pub(crate) fn note_success(state: &mut State, task: TaskId) {
    if state.task(task).failures.deaths > 0 {
        state.deaths.0.iter_mut().for_each(|death| death.suspects.retain(|&suspect| suspect != task));
    }
}

pub(crate) fn kills_its_workers(state: &State, task: TaskId) -> bool {
    let failures = &state.task(task).failures;
    let own = failures.deaths - failures.shared_deaths.div_ceil(2);
    own >= MOST_DEATHS || (own >= MAX_DEATHS && is_beyond_chance(own, share_by_chance(state, task)))
}

/// How many of the fleet's deaths by chance came to as many workers as run the task, from a little before the task's first.
fn share_by_chance(state: &State, task: TaskId) -> f64 {
    let (Deaths(deaths), began) = (&state.deaths, state.task(task).failures.first_death.unwrap_or(0));
    let first = deaths.iter().position(|death| death.time >= began && death.tasks.contains(&task)).unwrap_or(0);
    let recent = deaths.range(first.saturating_sub(MAX_DEATHS as usize)..).filter(|it| it.time + LOOK_BACK_MS >= began);
    let by_chance = recent.filter(|death| death.suspects.is_empty() && !death.tasks.contains(&task));
    let exposed = if state.task(task).is_hedged { HEDGED_ATTEMPTS } else { 1 };
    (exposed * by_chance.count()) as f64 / state.schedulable_workers().count().max(1) as f64
}

/// Deaths by chance follow Poisson's distribution.
fn is_beyond_chance(count: u32, mean: f64) -> bool {
    let log_chance = (1..=count).map(|number| (mean / f64::from(number)).ln()).sum::<f64>() - mean;
    f64::from(count) > mean && log_chance < CHANCE_OF_ERROR.ln()
}
