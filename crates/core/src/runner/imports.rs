//! What a new worker costs: its own start, and the time that its tasks spend importing modules.
//!
//! That time is not the task's own, since the next task on this worker will not pay it. If it
//! counted as a long task, the head would move jobs to other nodes, where they would import again, and so on for ever.

use std::time::Duration;

use super::Runner;
use crate::{ProcessId, Time};

/// Beyond this, the task is probably doing its work inside an import, and the time counts as its own.
const LONGEST_IMPORT: Duration = Duration::from_secs(30);

/// How long a worker's running task has spent so.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ImportClock {
    finished: Duration,
    running_since: Option<Time>,
}

impl ImportClock {
    pub fn set_running(&mut self, is_running: bool, now: Time) {
        *self = Self { finished: self.elapsed(now), running_since: is_running.then_some(now) };
    }

    pub fn elapsed(&self, now: Time) -> Duration {
        LONGEST_IMPORT.min(self.finished + self.running_since.map_or(Duration::ZERO, |since| now - since))
    }
}

/// What a job's workers cost on this node: the longest that one of its tasks has spent importing.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct StartCost {
    longest: Duration,
    progress: Progress,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    BetweenImports,
    InFirstImports,
    /// A new worker has finished a task.
    Measured,
}

impl StartCost {
    pub fn note(&mut self, so_far: Duration, is_importing: bool) {
        self.longest = self.longest.max(so_far);
        if self.progress != Progress::Measured {
            self.progress = if is_importing { Progress::InFirstImports } else { Progress::BetweenImports };
        }
    }

    pub fn settle(&mut self) {
        self.progress = Progress::Measured;
    }

    /// It assumes the worst during the first imports, or a newcomer would begin those on every CPU that came free.
    pub fn estimate(&self) -> Duration {
        if self.progress == Progress::InFirstImports { LONGEST_IMPORT } else { self.longest }
    }
}

impl Runner {
    pub fn on_importing(&mut self, process: ProcessId, is_importing: bool, now: Time) {
        let Some(worker) = self.pool.get_mut(process).filter(|it| it.running().is_some()) else { return };
        worker.imports.set_running(is_importing, now);
        if let Some(cost) = self.slots.queue.start_cost(worker.job.id) {
            cost.note(worker.imports.elapsed(now), is_importing);
        }
    }
}
