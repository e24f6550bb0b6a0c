//! Code with *state*, which cannot be discarded and run again: an actor, or an attempt that has used one.
//!
//! Invariant: **such code is never shown a failure that may pass**, since it might store a fallback. Its read waits, and the
//! readers of its own results are shown the failure instead. An attempt that has already been shown one may use no actor.
//!
//! A wait for a silent node has no limit. Any other ends when a task that needed the value would fail for good. But an actor waits
//! only briefly for a driver that has had its verdict, or one dead client would stop it for all the others.

use std::time::Duration;

use crate::context::Context;
use crate::owner::has_had_verdict;
use crate::runner::Runner;
use crate::runner::doubts::Miss;
use crate::runner::halting::Halt;
use crate::signal::{KillReason, Signal, SlotId};
use crate::timing::{CALL_AWAITS_FAULT_FOR, DORMANCY, EXPECTED_BACK_FOR, REPORT_WAIT_EVERY};
use crate::{Failure, Message, ProcessId, RequestId};

/// Has the owner of an attempt or a call show this failure for a moment. A node is never told of its own silence.
pub(in crate::runner) fn report_wait(id: SlotId, failure: &Failure, cx: &mut Context) {
    if failure.awaited() != Some(id.submitter) {
        cx.send(id.submitter, Message::Shelved(id.attempt, failure.clone().provisional().into()));
    }
}

impl Runner {
    pub fn has_state(&self, process: ProcessId) -> bool {
        let Some(worker) = self.pool.get(process) else { return false };
        worker.is_actor
            || worker.running().and_then(|id| self.slots.get(id)).is_some_and(|it| it.has_used_actors)
    }

    /// Whether a process may create, call, find or kill an actor. That changes the world outside its task, so an attempt whose
    /// outcome may not count is ended instead. Any other attempt's outputs will be kept, since a rebuild would do it again.
    pub fn allows_use_of_actors(&mut self, process: ProcessId, cx: &mut Context) -> bool {
        let Some(worker) = self.pool.get(process) else { return true };
        let Some(id) = worker.running() else { return true };
        let slot = self.slots.slot(id);
        if slot.attempt.terms.is_confined && !slot.has_free_children {
            slot.halt = slot.halt.max(Some(Halt::Unconfinable));
        } else if slot.has_used_actors || (worker.doubts.is_empty() && !slot.met_passing_failure) {
            slot.has_used_actors = true;
            return true;
        } else if worker.doubts.is_empty() {
            slot.missed = slot.passing_failure.as_ref().map(|failure| Miss::resting(failure, cx.now));
        }
        cx.signal(Signal::Kill(process, KillReason::Stopped));
        false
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
