//! The workers and their attempts, as an inquirer sees them.

use super::Runner;
use super::slot::{Slot, Stage};
use super::worker::{State, Worker};
use crate::context::Context;
use crate::diagnostics::{Calendar, Stint};
use crate::{AttemptStage, Ending, Label, ProcessId, Span, SpanEnd, TaskId};

impl Runner {
    pub fn running_name(&self, process: ProcessId) -> Option<String> {
        Some(self.running_on(self.pool.get(process)?)?.template.name.clone())
    }

    pub fn running_spans(&self, calendar: Calendar) -> impl Iterator<Item = Span> {
        self.pool.iter().filter_map(move |worker| {
            let slot = self.running_on(worker)?;
            let stint =
                Stint::new(&slot.attempt, worker.id, worker.since, calendar.now, SpanEnd::StillRunning);
            Some(stint.dated(Label::of(&slot.template), calendar))
        })
    }

    pub fn stage_of(&self, task: TaskId, calendar: Calendar) -> Option<AttemptStage> {
        let id = self.slots.find(|_, slot| slot.attempt.task == task).into_iter().max()?;
        Some(match self.slots.get(id)?.stage {
            Stage::Following => AttemptStage::Following,
            Stage::Fetching { missing, .. } => AttemptStage::Fetching { inputs: missing as u32 },
            Stage::AwaitingLeave | Stage::AwaitingLease | Stage::Queued => AttemptStage::Queued,
            Stage::Assigned(process) => match self.pool.get(process) {
                Some(worker) if worker.running() == Some(id) => AttemptStage::Running {
                    process,
                    since: calendar.date_of(worker.since),
                    is_blocked: !worker.reads.is_empty(),
                },
                _ => AttemptStage::InLine(process),
            },
            Stage::Shelved | Stage::Listing(_) => AttemptStage::Reporting,
        })
    }

    /// Records the run that the worker's killing cuts short. By its exit, the worker has forgotten when that run began.
    pub(super) fn note_killed_run(&self, process: ProcessId, cx: &mut Context) {
        if let Some(worker) = self.pool.get(process)
            && let Some(slot) = self.running_on(worker)
        {
            let stint = Stint::new(&slot.attempt, process, worker.since, cx.now, SpanEnd::WorkerDied);
            cx.diagnostics.spans.note(stint, &slot.template);
        }
    }

    fn running_on(&self, worker: &Worker) -> Option<&Slot> {
        self.slots.get(worker.running().filter(|_| worker.state == State::Busy)?)
    }
}

impl From<&Ending> for SpanEnd {
    fn from(ending: &Ending) -> Self {
        match ending {
            Ending::Returned { .. } => Self::Returned,
            Ending::Raised { .. } => Self::Raised,
            Ending::NoRoom(_) | Ending::Abandoned | Ending::Unconfinable | Ending::FilesChanged(_) => {
                Self::Stopped
            }
        }
    }
}
