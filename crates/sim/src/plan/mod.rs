//! What a run consists of: a cluster, its drivers' programs and the faults that strike it.
//!
//! A plan is plain data, drawn from a seed or written by hand.

mod actors;
mod beats;
mod dormant;
mod fallbacks;
mod generators;
mod nesting;
mod program;
mod random;
mod stretches;
mod twins;
mod workload;
mod writers;

use std::sync::Arc;
use std::time::Duration;

pub use program::*;
use tenure_core::timing::REMEMBRANCE;
use tenure_core::{Accounts, BeatRule, Platform, Resources};

pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct Plan {
    /// Decides whatever the plan leaves open, such as each message's delay.
    pub seed: u64,
    pub nodes: Vec<NodePlan>,
    pub pace: Pace,
    pub faults: Vec<(Duration, Fault)>,
    /// How long a fault may lie in wait for the cluster to be in the middle of something.
    pub ambush: Duration,
    /// Every head's policy. A driver's account, if it has one, is named after its slot.
    pub accounts: Arc<Accounts>,
}

impl Plan {
    /// How long the head remembers the dead. In half of the runs it is so short that the faults strike while
    /// they are being forgotten.
    pub(crate) fn remembrance(&self) -> Duration {
        if self.seed % 2 == 1 { Duration::from_secs(2) } else { REMEMBRANCE }
    }
}

/// An index into [`Plan::nodes`]. A node that is restarted has the same slot and address, and a new id.
pub type Slot = usize;

#[derive(Clone, Debug)]
pub struct NodePlan {
    pub starts_after: Duration,
    pub resources: Resources,
    pub store_bytes: u64,
    /// The limit lasts until the faults are over.
    pub disk_bytes: u64,
    pub recipe_budget_bytes: u64,
    pub platform: PlatformKind,
    pub is_spot: bool,
    pub driver: Option<Program>,
}

/// A kind of platform. Tasks' values depend on its `cpu`, and not on its `library`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PlatformKind {
    pub cpu: u8,
    pub library: u8,
}

impl PlatformKind {
    pub(crate) fn describe(self) -> Platform {
        Platform(format!("cpu={} library={}", self.cpu, self.library))
    }
}

/// How long things usually take, and how often they go wrong in passing.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub link: Duration,
    pub channel: Duration,
    /// From an event to the poll that follows it, in which more events may come.
    pub poll: Duration,
    pub spawn: Duration,
    pub disk: Duration,
    pub transfer_per_mib: Duration,
    pub failed_spawns: f32,
    pub broken_transfers: f32,
    pub corrupt_transfers: f32,
    pub corrupt_spills: f32,
    /// The chance that a file of a task's job changes while it runs.
    pub changed_files: f32,
    /// With few, a table of a few entries takes many polls to go through, as one of millions does on a real node.
    pub steps_per_poll: usize,
    pub beat_rule: BeatRule,
    /// Submitters thin out pings and reports, as they do in a large fleet.
    pub are_runners_many: bool,
    /// What each machine has to spare, which raises a driver's budget for recipes.
    pub available_memory_bytes: u64,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            link: Duration::from_micros(200),
            channel: Duration::from_micros(30),
            poll: Duration::from_micros(10),
            spawn: Duration::from_millis(10),
            disk: Duration::from_millis(1),
            transfer_per_mib: Duration::from_millis(1),
            steps_per_poll: tenure_core::work::STEPS_PER_POLL,
            beat_rule: BeatRule::default(),
            available_memory_bytes: 0,
            failed_spawns: 0.0,
            are_runners_many: false,
            broken_transfers: 0.0,
            corrupt_transfers: 0.0,
            corrupt_spills: 0.0,
            changed_files: 0.0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Head,
    Node(Slot),
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// One of the node's workers, if it has any.
    CrashWorker(Slot),
    /// A node with a driver is never restarted.
    CrashNode {
        slot: Slot,
        manner: Manner,
        restart_after: Duration,
    },
    /// The node leaves once it has drained, or when [`DRAIN_TIMEOUT`] is up, and is then restarted.
    Drain {
        slot: Slot,
        restart_after: Duration,
    },
    CrashHead {
        manner: Manner,
        restart_after: Duration,
        folder: Folder,
    },
    Pause(Place, Duration),
    /// It takes about `round` to get round its connections, and reads only a little from each.
    Swamp {
        place: Place,
        round: Duration,
        span: Duration,
    },
    /// Each link from the node takes this long over every message that is not urgent, so a backlog builds up.
    Narrow {
        slot: Slot,
        per_message: Duration,
        span: Duration,
    },
    /// Nothing gets through, in one direction. `None` is everybody.
    Cut {
        from: Option<Place>,
        to: Option<Place>,
        span: Duration,
    },
    /// A firewall cuts a driver off. It resets the driver's connections, and refuses new ones in both directions.
    Reject(Slot, Duration),
    /// Every connection of the node is reset, and is made again.
    Reconnect(Slot),
    FillDisk(Slot, Duration),
    /// The disk says that it has so many bytes free. Otherwise it never says.
    MeasureDisk(Slot, u64),
    /// The disk damages about half of the values that are on it now, in use or not.
    DamageDisk(Slot),
    /// Every read and write of the disk fails for this long.
    FailDisk(Slot, Duration),
    /// For this long the disk's thread finishes nothing, and all who read or write the disk for themselves give up.
    HangDisk(Slot, Duration),
    /// The next read of the disk returns wrong bytes, though the right ones are there.
    Misread(Slot),
    /// A shortage that passes, in which any worker may seem the largest.
    MemoryLow(Slot),
    /// One of the node's workers takes more and more memory, until it dies.
    Leak {
        slot: Slot,
        bytes_per_second: u64,
    },
    /// One of the node's workers is stopped for this long: the oldest that is running a task, or else the oldest.
    FreezeWorker(Slot, Duration),
    /// Every task that starts on the node fails, as with a broken processor or a stale mount.
    Sicken {
        slot: Slot,
        sickness: Sickness,
        span: Duration,
    },
    /// That part of the node takes `factor` times as long over everything.
    Slow {
        slot: Slot,
        part: Part,
        factor: u32,
        span: Duration,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sickness {
    Crashes,
    /// Only the tasks that retry exceptions raise one.
    Raises,
    NoWorkers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Cpu,
    Disk,
    /// Its bulk transfers, in either direction.
    Link,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    /// The process dies, and its connections are reset.
    Plain,
    /// The machine loses power, and nobody is told.
    Silent,
}

/// What a restarted head finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Folder {
    Current,
    Old,
    Empty,
}

impl Fault {
    /// How long after it strikes everything is whole again.
    pub(crate) fn span(self) -> Duration {
        match self {
            Self::CrashNode { restart_after, .. } | Self::CrashHead { restart_after, .. } => restart_after,
            Self::Drain { restart_after, .. } => DRAIN_TIMEOUT + restart_after,
            Self::Pause(_, span)
            | Self::Swamp { span, .. }
            | Self::Narrow { span, .. }
            | Self::Cut { span, .. }
            | Self::Reject(_, span)
            | Self::FillDisk(_, span)
            | Self::FreezeWorker(_, span)
            | Self::FailDisk(_, span)
            | Self::HangDisk(_, span)
            | Self::Sicken { span, .. }
            | Self::Slow { span, .. } => span,
            Self::CrashWorker(_)
            | Self::DamageDisk(_)
            | Self::Misread(_)
            | Self::MeasureDisk(..)
            | Self::Reconnect(_)
            | Self::MemoryLow(_)
            | Self::Leak { .. } => Duration::ZERO,
        }
    }
}
