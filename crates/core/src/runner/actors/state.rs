//! Code with *state*, which cannot be discarded and run again. That is an actor, an attempt that has used one or has a
//! descendant that has, a call in a pool's only worker, and a generator that has yielded an item which it might not repeat.
//!
//! Invariant: **such code is never shown a failure that may pass**, since it might store a fallback, and a pause would make it
//! start again. Its read waits, and the readers of its own results are shown the failure instead. An attempt that has already
//! been shown one [may use no actor](crate::runner::counting).
//!
//! A wait for a silent node has no limit. Any other ends when a task that needed the value would fail for good. But an actor waits
//! only briefly for a driver that has had its verdict, or one dead client would stop it for all the others.

use std::time::Duration;

use crate::context::Context;
use crate::owner::has_had_verdict;
use crate::runner::Runner;
use crate::runner::halting::Halt;
use crate::runner::slot::Stage;
use crate::signal::SlotId;
use crate::timing::{CALL_AWAITS_FAULT_FOR, DORMANCY, EXPECTED_BACK_FOR, REPORT_WAIT_EVERY};
use crate::{Failure, Message, ProcessId, RequestId, TaskId};

/// Has the owner of an attempt or a call show this failure for a moment. A node is never told of its own silence.
pub(in crate::runner) fn report_wait(id: SlotId, failure: &Failure, cx: &mut Context) {
    if failure.awaited() != Some(id.submitter) {
        cx.send(id.submitter, Message::Shelved(id.attempt, failure.clone().provisional().into()));
    }
}

/// A driver's task has no ancestors to tell.
fn report_use_of_actors(id: SlotId, task: TaskId, cx: &mut Context) {
    if task.owner.process != ProcessId::DRIVER
        && (id.submitter == cx.me.node || cx.roster.peer(id.submitter).is_some())
    {
        cx.send(id.submitter, Message::HasUsedActors(task));
    }
}

impl Runner {
    pub fn has_state(&self, process: ProcessId) -> bool {
        let Some(worker) = self.pool.get(process) else { return false };
        worker.is_actor || worker.running().and_then(|id| self.slots.get(id)).is_some_and(|it| it.has_state)
    }

    /// Whether a process may create, call, find or kill an actor. That changes the world outside its task, so an attempt whose
    /// outcome may not count is ended instead. Any other attempt's outputs will be kept, since a rebuild would do it again.
    pub fn allows_use_of_actors(&mut self, process: ProcessId, cx: &mut Context) -> bool {
        let Some((id, task)) = self.running_attempt(process) else { return true };
        let slot = self.slots.slot(id);
        if slot.attempt.terms.is_confined && !slot.has_free_children {
            slot.halt = slot.halt.max(Some(Halt::Unconfinable));
        }
        if !self.allows_effect(process, cx) {
            return false;
        }
        let slot = self.slots.slot(id);
        slot.has_state = true;
        if !std::mem::replace(&mut slot.has_used_actors, true) {
            report_use_of_actors(id, task, cx);
        }
        true
    }

    /// A descendant of the attempt has used an actor. Returns the attempt's worker, if that has state from now on.
    pub fn on_descendant_used_actors(
        &mut self,
        id: SlotId,
        task: TaskId,
        cx: &mut Context,
    ) -> Option<ProcessId> {
        report_use_of_actors(id, task, cx);
        let Stage::Assigned(process) = self.slots.get(id)?.stage else { return None };
        let slot = self.slots.slot(id);
        slot.has_state = !slot.may_hold_fallback(self.pool.get(process)?);
        slot.has_state.then_some(process)
    }

    /// The reads that the worker's running task has open.
    pub fn open_reads(&self, process: ProcessId) -> impl Iterator<Item = RequestId> {
        let workers = self.pool.get(process).into_iter();
        workers.flat_map(|it| it.reads.iter().chain(&it.watches).copied().chain(it.side_reads.requests()))
    }

    /// How long a read of the process's waits for this failure to pass, before it is taken for final.
    pub fn patience_with(&self, process: ProcessId, failure: &Failure, cx: &Context) -> Duration {
        match (failure.awaited().map(|node| has_had_verdict(node, cx)), self.inbox_of(process)) {
            (Some(true), Some(inbox)) if inbox.has_running_call_with_retries() => CALL_AWAITS_FAULT_FOR,
            (Some(true), Some(_)) => Duration::ZERO,
            (Some(true), None) => DORMANCY,
            (Some(false), _) => Duration::MAX,
            // The task that shows it has a limit of its own.
            (None, _) if failure.is_stalled || failure.is_shelved => Duration::MAX,
            (None, _) => EXPECTED_BACK_FOR,
        }
    }

    /// A read of the process's waits for this failure to pass. Tells those who wait for the process in turn.
    pub fn report_wait_of(&mut self, process: ProcessId, failure: &Failure, cx: &mut Context) {
        let Some((id, _)) = self.running_attempt(process).filter(|_| self.has_state(process)) else { return };
        // Each of its reads asks again once a second, and must not find that it has just missed its turn.
        let report_at = &mut self.pool.worker(process).report_wait_at;
        if cx.now < *report_at {
            return;
        }
        *report_at = cx.now + REPORT_WAIT_EVERY / 2;
        match self.actors.inboxes.get_mut(&id) {
            Some(inbox) => inbox.held_up_calls(cx.now).for_each(|call| report_wait(call, failure, cx)),
            None if self.slots.get(id).is_some_and(|slot| slot.halt.is_none()) => {
                report_wait(id, failure, cx)
            }
            None => {}
        }
    }
}
