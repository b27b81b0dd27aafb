//! What can go wrong. `faults` and `sickness` make it happen.

use reweave_scheduler::{JobId, Millis, WorkerId};

/// Victims are drawn from the living workers when the fault strikes. A restart is a `Kill` and a `Join`, whatever was
/// on the disk, since a starting worker wipes its folder.
#[derive(Clone, Debug)]
pub enum Fault {
    Join,
    Kill,
    /// The machine is reclaimed without a word.
    Vanish,
    /// Notice is given, and the process is killed this much later.
    Drain(Millis),
    /// The same for this worker, which knows how long it has.
    Notice(WorkerId, Millis),
    /// The notice of a `Drain` runs out.
    Reclaim(WorkerId),
    /// The process stops, while its host answers.
    Stall(Millis),
    /// The whole machine stops.
    Freeze(Millis),
    Cut(Cut, Millis),
    /// Nothing passes between this worker and its peers, while it still talks to the coordinator.
    StallLink(WorkerId, Millis),
    /// What this worker and the coordinator say to each other is held up, while it works on and its host answers.
    Unheard(WorkerId, Millis),
    /// Nothing passes between the other workers and those whose id is a multiple of this, as those of the first zone are.
    CutOffEvery(u32, Millis),
    BreakConnection,
    /// Its cores are ten times slower, for good.
    Slow,
    Sicken(Sickness, Millis),
    /// The same for this worker.
    Ail(WorkerId, Sickness, Millis),
    /// This worker has the defect from now on, for good.
    Break(WorkerId, Defect),
    FullDisk(Millis),
    CorruptOutput,
    /// A reader gets whole, sound blocks that are not the ones it asked for.
    Misread,
    StorageErrors(Millis),
    /// The store of `--overflow` does not answer.
    OverflowOutage(Millis),
    /// From now on each save takes this much longer, and none fails.
    SlowOverflow(Millis),
    /// From now on each read there takes this much longer. One that outlasts a worker's patience fails.
    SlowOverflowReads(Millis),
    CorruptSavedOutput,
    /// A successor takes over this much later.
    CrashCoordinator(Millis),
    PauseCoordinator(Millis),
    CutCoordinator(Millis),
    Cancel(JobId),
}

/// Beyond any deadline.
pub const FOR_EVER_MS: Millis = 1 << 40;

/// What the victim cannot talk to.
#[derive(Clone, Copy, Debug)]
pub enum Cut {
    Everyone,
    Inbound,
    Outbound,
    ToCoordinator,
    FromCoordinator,
    /// Each peer is cut with this chance in a hundred, in each direction by itself.
    Peers(u32),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sickness {
    /// No task ends, and no output can be read.
    HungDisk,
    /// Its outputs are read at 1 MB/s.
    SlowDisk,
    /// It fetches and serves at 8 Mbit/s.
    SlowLink,
    /// It fetches and serves at a crawl, and its messages are often late.
    LossyLink,
    /// Heartbeats and hellos pass, but tasks and shuffle data do not.
    DropsLargePackets,
    /// It has 2% of a core, for serving too.
    StarvedCpu,
}

/// What may be wrong with any number of workers at once. A job must still succeed while one worker is sound.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    Sick(Sickness),
    FullDisk,
    /// Its tasks wait for a store for ever, which is no stall.
    HungMount,
    /// Storage refuses every task.
    MissingMount,
    /// Every task fails with an error of the disk.
    FailingDisk,
    /// Every output is corrupt.
    GarblingDisk,
    /// Its process runs only for a moment between stalls of this length.
    KeepsStalling(Millis),
    /// No peer can fetch from it.
    Unreachable,
    /// It can fetch from no peer.
    ReachesNobody,
}

impl Defect {
    pub const ALL: [Defect; 11] = [
        Self::Sick(Sickness::HungDisk),
        Self::Sick(Sickness::DropsLargePackets),
        Self::FullDisk,
        Self::HungMount,
        Self::MissingMount,
        Self::FailingDisk,
        Self::GarblingDisk,
        Self::KeepsStalling(8_000),
        Self::KeepsStalling(20_000),
        Self::Unreachable,
        Self::ReachesNobody,
    ];
}

impl Sickness {
    pub const ALL: [Sickness; 6] =
        [Self::HungDisk, Self::SlowDisk, Self::SlowLink, Self::LossyLink, Self::DropsLargePackets, Self::StarvedCpu];

    pub(crate) fn bytes_per_ms(self) -> u64 {
        match self {
            Self::HungDisk | Self::DropsLargePackets => 0,
            Self::LossyLink => 30,
            Self::SlowDisk | Self::SlowLink => 1_000,
            Self::StarvedCpu => 4_000,
        }
    }
}
