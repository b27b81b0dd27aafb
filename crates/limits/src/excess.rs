//! When a job has passed its `timeout` or its `max_cpu`.

use reweave_protocol::Limits;
use reweave_protocol::api::{Code, Problem, duration};

const WHO_SETS_IT: &str = "a job's limit is the lower of its own option and its user's";

/// Why the job must fail, if it must.
pub fn excess(limits: Limits, elapsed_ms: u64, cpu_ms: u64) -> Option<Problem> {
    if let Some(most) = limits.max_cpu_ms.filter(|&most| cpu_ms > most) {
        let (used, most) = (duration(cpu_ms), duration(most));
        let why = format!("the job has used {used} of CPU, which is over its max_cpu of {most}; {WHO_SETS_IT}");
        return Some(Problem::coded(Code::MaxCpu, why));
    }
    let most = duration(limits.timeout_ms.filter(|&most| elapsed_ms > most)?);
    Some(Problem::coded(Code::Timeout, format!("the job has not ended within its timeout of {most}; {WHO_SETS_IT}")))
}

/// Why a stage that needs at least this much CPU, for this `cause`, is not worth starting.
pub fn certain_excess(limits: Limits, least_cpu_ms: u64, cause: &str) -> Option<Problem> {
    let (least, most) = (duration(least_cpu_ms), duration(limits.max_cpu_ms.filter(|&most| least_cpu_ms > most)?));
    let why = format!(
        "a join would take at least {least} of CPU, which is over the job's max_cpu of {most}: {cause}. See whether it lacks a key"
    );
    Some(Problem::coded(Code::MaxCpu, why))
}
