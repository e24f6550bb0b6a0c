//! Stops the attempts that hang, so that they can run on another node.
//!
//! Only the runner can see that a task does nothing at all, and only its submitter knows whether that is unusual. So the
//! runner reports the stall, the submitter names a limit, and the runner kills the worker if the next reading is past it.
//!
//! Invariant: an attempt that has run at all within its limit is left alone, and one that is stopped can run no more
//! of its code by the time that its submitter hears of that.

use std::collections::VecDeque;
use std::time::Duration;

use super::worker::{State, Worker};
use super::{Runner, time_limits};
use crate::context::Context;
use crate::signal::{KillReason, Signal, SlotId};
use crate::timing::{STALL_CHECK_EVERY, STALL_PATIENCE};
use crate::{
    BackupRule, Caller, IdleWait, Message, OwnerId, ProcessId, RunState, TaskId, TaskSeq, Time, Warning,
};

const PARENTS_REMEMBERED: usize = 1024;

/// A worker's latest attempts that have submitted tasks, the oldest first. A child may outlast its parent, whose own
/// parent then waits for it.
#[derive(Clone, Debug, Default)]
pub(super) struct Parents(VecDeque<Parent>);

#[derive(Clone, Copy, Debug)]
struct Parent {
    slot: SlotId,
    task: TaskId,
    children: (TaskSeq, TaskSeq),
    /// A task with `backup=False` descends from it, which another attempt would submit again.
    is_spared: bool,
}

impl Parents {
    pub fn is_spared(&self, running: SlotId) -> bool {
        self.0.back().is_some_and(|parent| parent.slot == running && parent.is_spared)
    }
}

impl Runner {
    /// A process submits a task.
    pub fn note_parent(
        &mut self,
        process: ProcessId,
        child: TaskSeq,
        rule: BackupRule,
        caller: Caller,
        cx: &mut Context,
    ) {
        let Some(worker) = self.pool.get_mut(process) else { return };
        let Some(slot) = worker.running().filter(|_| caller != Caller::Idle) else { return };
        let (Parents(parents), task) = (&mut worker.parents, self.slots.slot(slot).attempt.task);
        match parents.back_mut().filter(|parent| parent.slot == slot) {
            Some(Parent { children: (first, last), .. }) => {
                (*first, *last) = (child.min(*first), child.max(*last))
            }
            None => parents.push_back(Parent { slot, task, children: (child, child), is_spared: false }),
        }
        if parents.len() > PARENTS_REMEMBERED {
            parents.pop_front();
        }
        if rule == BackupRule::Never {
            self.spare_parent_of(OwnerId { node: cx.me.node, process }.task(child), cx);
        }
    }

    /// Keeps the attempt that submitted this task from being taken to hang, and its ancestors in turn.
    pub fn spare_parent_of(&mut self, child: TaskId, cx: &mut Context) {
        let worker = self.pool.get_mut(child.owner.process).filter(|_| child.owner.node == cx.me.node);
        let mut parents = worker.into_iter().flat_map(|worker| worker.parents.0.iter_mut().rev());
        if let Some(parent) = parents.find(|it| (it.children.0..=it.children.1).contains(&child.seq))
            && !std::mem::replace(&mut parent.is_spared, true)
            && parent.task.owner.process != ProcessId::DRIVER
        {
            cx.send(parent.slot.submitter, Message::HasDescendantToRunOnce(parent.task));
        }
    }

    /// The workers whose tasks would be reported if they stalled, and how long each task has run.
    pub fn may_stall(&self, now: Time) -> impl Iterator<Item = (ProcessId, Duration)> {
        let stoppable = self.pool.iter().filter(move |worker| self.stoppable(worker, now).is_some());
        stoppable.map(move |worker| (worker.id, now - worker.since))
    }

    pub fn on_stalled(&mut self, process: ProcessId, span: Duration, wait: IdleWait, cx: &mut Context) {
        let Some(worker) = self.pool.get(process) else { return };
        let Some(id) = self.stoppable(worker, cx.now) else { return };
        let (slot, span) = (self.slots.slot(id), span.min(cx.now - worker.since.max(worker.resumed)));
        if slot.stall_limit.is_some_and(|(limit, of)| span >= limit && wait == of) {
            let (task, seconds) = (slot.template.name.clone(), span.as_secs() as u32);
            let warning = Warning::Hung { task, node: cx.me.node, seconds };
            cx.send(slot.template.job.id.driver(), Message::Warn(warning));
            cx.signal(Signal::Kill(process, KillReason::Stopped));
        } else if span >= STALL_PATIENCE {
            let state = RunState::Stalled { for_ms: span.as_millis().try_into().unwrap_or(u32::MAX), wait };
            cx.send(id.submitter, Message::LongRun { attempt: id.attempt, state });
        }
    }

    pub(super) fn limit_stall(&mut self, id: SlotId, for_ms: u32, wait: IdleWait) {
        if self.slots.get(id).is_some() {
            self.slots.slot(id).stall_limit = Some((Duration::from_millis(for_ms.into()), wait));
        }
    }

    /// A task that is blocked in a read is waiting for others, and one with a time limit has said how long it may take.
    fn stoppable(&self, worker: &Worker, now: Time) -> Option<SlotId> {
        let is_long = worker.state == State::Busy && now - worker.since >= STALL_CHECK_EVERY / 2;
        let id = worker
            .running()
            .filter(|_| is_long && worker.reads.is_empty() && !worker.starvation.is_starved())?;
        let slot = self.slots.get(id)?;
        let may_restart =
            slot.template.backup != BackupRule::Never && !worker.parents.is_spared(id) && !slot.has_yielded();
        (may_restart && !time_limits::is_timed(worker, &self.slots, now)).then_some(id)
    }
}
