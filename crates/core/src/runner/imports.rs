//! How long a worker's running task has spent importing modules.
//!
//! That time is the cost of a new worker, and not of the task: the next task on this worker will not pay it. If it
//! counted as a long task, the head would move jobs to other nodes, where they would import again, and so on for ever.

use std::time::Duration;

use super::Runner;
use crate::context::Context;
use crate::{ProcessId, Time};

/// Beyond this, the task is probably doing its work inside an import, and the time counts as its own.
const LONGEST_IMPORT: Duration = Duration::from_secs(30);
/// A library may look for a missing module in every task, which would fill the timeline.
const SHORTEST_SHOWN: Duration = Duration::from_millis(1);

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

impl Runner {
    pub fn on_importing(&mut self, process: ProcessId, is_importing: bool, now: Time) {
        let Some(worker) = self.pool.get_mut(process).filter(|it| it.running().is_some()) else { return };
        worker.imports.set_running(is_importing, now);
        self.slots.queue.note_start_cost(worker.job.id, worker.imports.elapsed(now));
    }

    pub fn on_imported(&mut self, process: ProcessId, module: String, cx: &mut Context) {
        if let Some(worker) = self.pool.get(process)
            && let Some(began) = worker.imports.running_since
            && cx.now - began >= SHORTEST_SHOWN
        {
            cx.diagnostics.overheads.note_import(worker.job.id, process, module, began, cx.now);
        }
        self.on_importing(process, false, cx.now);
    }
}
