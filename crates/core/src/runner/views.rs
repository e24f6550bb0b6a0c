//! The workers and their attempts, as an inquirer sees them.

use super::Runner;
use super::slot::{Leader, Slot, Stage};
use super::worker::{State, Worker};
use crate::context::Context;
use crate::diagnostics::{Calendar, Stint};
use crate::signal::SlotId;
use crate::{
    AttemptStage, Effort, Ending, Label, ProcessId, Span, SpanEnd, TaskId, TaskList, TaskQuery, TaskRow,
    TaskState, Template, Time,
};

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

    /// What each running attempt has used so far.
    pub fn running_efforts(&self, now: Time) -> impl Iterator<Item = (&Template, Effort)> {
        self.pool.iter().filter_map(move |worker| {
            let template = &*self.running_on(worker)?.template;
            let busy_us = (now - worker.since).as_micros() as u64;
            Some((
                template,
                Effort { running: 1, busy_us, ..Effort::of_holding(&template.needs, worker.meter.read(now)) },
            ))
        })
    }

    pub fn stage_of(&self, task: TaskId, calendar: Calendar) -> Option<AttemptStage> {
        let id = self.slots.find(|_, slot| slot.attempt.task == task).into_iter().max()?;
        self.stage_of_slot(id, calendar)
    }

    /// The attempts that are running here, or that wait here. One that follows another is listed by its owner.
    pub fn task_rows(&self, list: TaskList, query: &TaskQuery, calendar: Calendar) -> Vec<TaskRow> {
        let row = |id| {
            let (Slot { attempt, template, leader, .. }, stage) =
                (self.slots.get(id)?, self.stage_of_slot(id, calendar)?);
            let its_list = match stage {
                AttemptStage::Running { .. } => TaskList::Running,
                _ if *leader != Leader::Met || stage == AttemptStage::Reporting => return None,
                _ => TaskList::Waiting,
            };
            let state = || TaskState::OnNode(stage, template.needs.clone());
            (its_list == list)
                .then(|| TaskRow::new(attempt.task, Label::of(template), &attempt.args, state()))
        };
        let matching =
            self.slots.find(|_, it| query.matches(it.template.job.id, &it.template.name, it.attempt.task));
        matching.into_iter().filter_map(row).collect()
    }

    fn stage_of_slot(&self, id: SlotId, calendar: Calendar) -> Option<AttemptStage> {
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
            cx.diagnostics.note_run(stint, worker.meter.read(cx.now), &slot.attempt, &slot.template);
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
