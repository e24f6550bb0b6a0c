//! Whether a running attempt may still count, and what it may do if it cannot.
//!
//! An attempt cannot count once it has been given up, once it or an ancestor has *lost* to another attempt, or once it has been
//! shown a failure that may pass. Its value is then discarded, but that would not undo what it has done meanwhile.
//!
//! Invariant: **an attempt that cannot count publishes no file, cancels no task and uses no actor.** It is killed when it tries.
//! Its descendants inherit that, since they may have been given a fallback, and the next attempt submits its own.
//!
//! An ordinary attempt that has only lost is the exception, and is never told. It holds no fallback, and it may have removed a file
//! that it is about to write again. No attempt would follow it if it were killed half-way.
//!
//! A node behind a cut would not hear that an attempt has lost. So before a confined attempt publishes a file, or any is told that a
//! task has been given up, it waits for a lease that is recent enough to have come after any such news.

use super::Runner;
use super::doubts::Miss;
use super::halting::Halt;
use super::slot::{Slot, Stage};
use super::worker::Worker;
use crate::context::Context;
use crate::leases::FRESH_FOR;
use crate::services::Services;
use crate::signal::{KillReason, Signal, SlotId};
use crate::timing::LEASE;
use crate::{ProcessId, Reply, RequestId, Role, Time};

/// A worker's wait to publish a file.
#[derive(Clone, Copy, Debug)]
pub(super) struct Confirmation {
    request: RequestId,
    attempt: SlotId,
    /// The attempt's lease must have been asked for no earlier than this.
    since: Time,
}

impl Slot {
    /// Whether its task has been shown a failure that may pass. Code with state never is, so a doubt is then another thread's.
    pub(super) fn may_hold_fallback(&self, worker: &Worker) -> bool {
        !self.has_state && (self.met_passing_failure || self.has_voided_children || !worker.doubts.is_empty())
    }

    /// Whether nobody could have started another attempt of its task before `since`, unless this node has heard of that.
    /// Each ancestor's lease may be older by as long as a lease is fresh, and `levels` of them are made up for.
    fn is_confirmed(&self, id: SlotId, since: Time, levels: u32, services: &mut Services) -> bool {
        let is_confirmed = self.template.role != Role::Task
            || self.lease_ends(id, services).is_none()
            || (services.leases.is_confirmed_since(id.submitter, since, &services.cx)
                && services.leases.end(id, levels) >= since + LEASE);
        if !is_confirmed {
            services.leases.confirm(id.submitter, since, &mut services.cx);
        }
        is_confirmed
    }
}

impl Runner {
    /// Whether a process may change something outside its task. If not, it is killed.
    pub fn allows_effect(&mut self, process: ProcessId, cx: &mut Context) -> bool {
        let Some(worker) = self.pool.get(process) else { return true };
        let Some(id) = worker.running() else { return true };
        let slot = self.slots.slot(id);
        if slot.may_hold_fallback(worker) {
            if worker.doubts.is_empty() {
                slot.missed = slot.passing_failure.as_ref().map(|failure| Miss::resting(failure, cx.now));
            }
        } else if slot.attempt.terms.has_lost {
            slot.halt = slot.halt.max(Some(Halt::Unconfinable));
        } else if !slot.halt.is_some_and(Halt::is_given_up) {
            return true;
        }
        cx.signal(Signal::Kill(process, KillReason::Stopped));
        false
    }

    /// Call it for a worker whose attempt has children. Returns whether they must now be told that it cannot count.
    pub fn void_children(&mut self, process: ProcessId) -> bool {
        let Some(worker) = self.pool.get(process) else { return false };
        let Some(slot) = worker.running().map(|id| self.slots.slot(id)) else { return false };
        slot.may_hold_fallback(worker) && !std::mem::replace(&mut slot.has_voided_children, true)
    }

    /// The attempt, or one of its ancestors, cannot count. The earlier steps of a stretch share the fate of its last.
    pub fn on_lost(&mut self, id: SlotId) {
        for id in self.steps_up_to(id) {
            if self.slots.get(id).is_some_and(|slot| slot.template.role == Role::Task) {
                self.slots.slot(id).attempt.terms.has_lost = true;
            }
        }
    }

    /// Whether the process may be told that a task has been given up. It is not while its own attempt may be next.
    pub fn may_hear_of_given_up(&mut self, process: ProcessId, services: &mut Services) -> bool {
        let Some(id) = self.pool.get(process).and_then(Worker::running) else { return true };
        if !self.allows_effect(process, &mut services.cx) {
            return false;
        }
        let slot = self.slots.slot(id);
        let since = *slot.met_given_up_at.get_or_insert(services.cx.now);
        slot.is_confirmed(id, since, slot.attempt.terms.level, services)
    }

    pub fn on_confirm_attempt(&mut self, process: ProcessId, request: RequestId, services: &mut Services) {
        let Some(attempt) = self.pool.get(process).and_then(Worker::running) else {
            return services.cx.reply(process, Reply::whether(request, true));
        };
        let since = services.cx.now.earlier_by(FRESH_FOR);
        self.pool.worker(process).confirmations.push(Confirmation { request, attempt, since });
        self.review_confirmations_of(process, services);
    }

    /// The thread that asked has been interrupted.
    pub fn withdraw_confirmation(&mut self, process: ProcessId, request: RequestId, cx: &mut Context) {
        let Some(worker) = self.pool.get_mut(process) else { return };
        if worker.confirmations.extract_if(.., |it| it.request == request).next().is_some() {
            cx.reply(process, Reply::whether(request, false));
        }
    }

    pub(super) fn review_confirmations(&mut self, services: &mut Services) {
        let waiting = self.pool.iter().filter(|worker| !worker.confirmations.is_empty());
        for process in waiting.map(|worker| worker.id).collect::<Vec<_>>() {
            self.review_confirmations_of(process, services);
        }
    }

    fn review_confirmations_of(&mut self, process: ProcessId, services: &mut Services) {
        for waiting @ Confirmation { request, attempt, since } in
            std::mem::take(&mut self.pool.worker(process).confirmations)
        {
            // The thread that asked may have outlived its attempt.
            let is_running = self.slots.get(attempt).is_some_and(|it| it.stage == Stage::Assigned(process));
            if is_running && !self.allows_effect(process, &mut services.cx) {
                return;
            }
            let is_confined = is_running && self.slots.slot(attempt).attempt.terms.is_confined;
            if !is_confined || self.slots.slot(attempt).is_confirmed(attempt, since, 0, services) {
                services.cx.reply(process, Reply::whether(request, true));
            } else {
                self.pool.worker(process).confirmations.push(waiting);
            }
        }
    }
}
