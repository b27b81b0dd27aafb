//! Says whose jobs hold what a job waits for. It names only ids and users, which every user may list.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytesize::ByteSize;
use itertools::Itertools;
use reweave_protocol::api::plural;
use reweave_scheduler::{Holding, JobId, Occupancy};

const MOST_NAMED: usize = 3;

#[derive(Default)]
pub struct Rivals {
    pub occupancy: Occupancy,
    /// The name of each of its jobs, as `status` and `cancel` take it.
    pub names: BTreeMap<JobId, String>,
}

impl Rivals {
    pub fn slots_of(&self, job: JobId) -> u32 {
        self.occupancy.jobs.get(&job).map_or(0, |it| it.slots)
    }

    /// What a job in the queue waits for.
    pub fn ahead_of_queue(&self) -> String {
        let running = self.occupancy.jobs.iter().map(|(&job, it)| (job, it.slots.into()));
        match self.list(running, |slots| plural(slots, "slot")) {
            list if list.is_empty() => "other jobs to finish".into(),
            list => format!("other jobs to finish: {list}"),
        }
    }

    /// What a running job waits for, if it has tasks that others keep from starting.
    pub fn in_the_way_of(&self, job: JobId) -> Option<String> {
        let Occupancy { slots, full_workers, ref jobs } = self.occupancy;
        let own = jobs.get(&job).filter(|own| own.has_waiting_tasks)?;
        let others = |part: fn(&Holding) -> u64| {
            jobs.iter()
                .map(move |(&other, it)| (other, part(it)))
                .filter(move |&(other, held)| other != job && held > 0)
        };
        let taken: u64 = others(|it| it.slots.into()).map(|(_, slots)| slots).sum();
        let disks = self.list(others(|it| it.bytes_on_full_disks), |bytes| ByteSize(bytes).to_string());
        if full_workers > 0 && (!disks.is_empty() || own.slots == 0 && taken == 0) {
            let holders = if disks.is_empty() { "no other job holds anything there" } else { &disks };
            return Some(format!("room on the disks: {} full, and {holders}", are(full_workers)));
        }
        // A job that has most of the slots, or leaves most of them idle, is not held up by the others.
        (2 * taken >= slots.max(1).into()).then(|| {
            let holders = self.list(others(|it| it.slots.into()), |slots| slots.to_string());
            format!("slots: it has {} of {slots}, and {holders}", own.slots)
        })
    }

    /// The largest holders, and the sum of the rest.
    fn list(&self, held: impl Iterator<Item = (JobId, u64)>, show: impl Fn(u64) -> String) -> String {
        let held = held.sorted_by_key(|&(job, amount)| (Reverse(amount), job)).collect_vec();
        let (named, rest) = held.split_at(if held.len() > MOST_NAMED + 1 { MOST_NAMED } else { held.len() });
        let name = |job| self.names.get(job).map_or("another job", String::as_str);
        let named = named.iter().map(|(job, amount)| format!("{} holds {}", name(job), show(*amount)));
        let sum = show(rest.iter().map(|(_, amount)| amount).sum());
        named.chain((!rest.is_empty()).then(|| format!("{} more jobs hold {sum}", rest.len()))).join(", ")
    }
}

fn are(disks: u32) -> String {
    format!("{disks} {}", if disks == 1 { "is" } else { "are" })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Twenty slots, with each job's slots and its bytes on full disks. All have more tasks.
    fn cluster(full_workers: u32, jobs: &[(u32, u64)]) -> Rivals {
        let holding = |&(slots, bytes_on_full_disks)| Holding { slots, bytes_on_full_disks, has_waiting_tasks: true };
        let occupancy = Occupancy { slots: 20, full_workers, jobs: (0..).zip(jobs.iter().map(holding)).collect() };
        Rivals { names: occupancy.jobs.keys().map(|&job| (job, format!("bo/q{job}"))).collect(), occupancy }
    }

    #[test]
    fn the_largest_holders_are_named() {
        let crowd = cluster(0, &[(0, 0), (1, 0), (12, 0), (2, 0), (4, 0), (1, 0)]);
        let holders = "bo/q2 holds 12, bo/q4 holds 4, bo/q3 holds 2, 2 more jobs hold 2";
        assert_eq!(crowd.in_the_way_of(0), Some(format!("slots: it has 0 of 20, and {holders}")));
        assert_eq!(crowd.in_the_way_of(2), None);
        assert_eq!(cluster(0, &[(20, 0)]).ahead_of_queue(), "other jobs to finish: bo/q0 holds 20 slots");
    }

    #[test]
    fn a_jobs_own_full_disks_are_told_only_once_it_stands_still() {
        let reason = |jobs| cluster(2, jobs).in_the_way_of(0);
        let full = |holders| Some(format!("room on the disks: 2 are full, and {holders}"));
        assert_eq!(reason(&[(3, 0), (0, 3 << 30)]), full("bo/q1 holds 3.0 GiB"));
        assert_eq!(reason(&[(0, 9)]), full("no other job holds anything there"));
        assert_eq!(reason(&[(3, 9)]), None);
    }
}
