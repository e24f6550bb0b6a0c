//! Holds up a task that a worker has already taken, for as long as its submitter may have given it up.
//!
//! Behind a cut, the task may have succeeded elsewhere. So its worker asks for a [lease](super::leases) before it empties a
//! file, starts a subprocess or submits a task, and before it calls a function that was slow to load. Everything else runs on,
//! so a submitter that is only paused loses no work. If the task turns out to have succeeded, the worker is killed instead.
//!
//! A run of writes trusts no clock, and takes a lease that was asked for after it began to wait. It takes one from the job's driver too,
//! since the submitter may be an attempt that has itself been given up, on this side of a cut. That fences a child too,
//! so a submit waits only until its submitter would be suspected, and a job goes on while its driver is away.
//!
//! An orphan is refused, also as it cleans up. Its parent's next try may have finished the files that it would remove.
//!
//! Invariant: a wait to begin or to write is granted only under a lease, or because its task has been cancelled or has ended.

use std::time::Duration;

use super::Runner;
use super::halting::Halt;
use crate::context::Context;
use crate::signal::{KillReason, Signal, SlotId};
use crate::timing::{DRIVER_GRACE_PERIOD, SUSPECT_AFTER};
use crate::{LeasePurpose, Message, ProcessId, Reply, RequestId, Time};

/// A worker is killed if its submitter has not answered for this long. No verdict may ever reach this node, and the task
/// holds a CPU, and perhaps a lock that its replacement needs. A driver that is silent for so long loses its running work anyway.
pub(super) const PATIENCE: Duration = DRIVER_GRACE_PERIOD.saturating_add(Duration::from_secs(6));

#[derive(Clone, Copy, Debug)]
pub(super) struct LeaseWait {
    request: RequestId,
    purpose: LeasePurpose,
    began: Time,
    /// Its lease must have been asked for no earlier than this.
    since: Time,
    /// It has yet to hear from the job's driver.
    awaits_driver: bool,
}

impl Runner {
    pub fn on_await_lease(
        &mut self,
        process: ProcessId,
        request: RequestId,
        purpose: LeasePurpose,
        cx: &mut Context,
    ) {
        let Some(worker) = self.pool.get_mut(process) else { return };
        let halt = worker.running().and_then(|id| self.slots.get(id)?.halt);
        // A task that has been cancelled must be able to clean up, and no other attempt has finished its files.
        if purpose != LeasePurpose::Begin && matches!(halt, Some(Halt::Cancelled(_))) {
            return answer(process, request, true, cx);
        }
        let awaits_driver = purpose == LeasePurpose::Write;
        let mut since = if awaits_driver { cx.now } else { Time::default() };
        let has_leave = |id: &SlotId| self.slots.get(*id).is_some_and(|slot| slot.has_leave);
        if let Some(id) = worker.running().filter(|id| purpose == LeasePurpose::Begin && has_leave(id)) {
            // The function may bring this node down at once. A new lease shows that the submitter has heard of the call.
            cx.send(id.submitter, Message::Prepared(id.attempt));
            since = cx.now;
        }
        worker.lease_waits.push(LeaseWait { request, purpose, began: cx.now, since, awaits_driver });
        self.review_waits_of(process, cx);
    }

    pub fn expire_lease_wait(&mut self, process: ProcessId, request: RequestId, cx: &mut Context) {
        let Some(worker) = self.pool.get_mut(process) else { return };
        for wait in worker.lease_waits.extract_if(.., |wait| wait.request == request) {
            answer(process, wait.request, false, cx);
        }
    }

    pub(super) fn review_lease_waits(&mut self, cx: &mut Context) {
        let waiting = self.pool.iter().filter(|worker| !worker.lease_waits.is_empty());
        for process in waiting.map(|worker| worker.id).collect::<Vec<_>>() {
            self.review_waits_of(process, cx);
        }
    }

    fn review_waits_of(&mut self, process: ProcessId, cx: &mut Context) {
        let worker = self.pool.worker(process);
        let turn = worker.line.front().map(|turn| (turn.number, turn.slot));
        let (driver, is_void) = (worker.job.id.driver(), !worker.doubts.is_empty());
        worker.lease_waits.retain_mut(|wait| {
            let since = wait.since;
            let (leases, is_submit) = (&mut self.slots.leases, wait.purpose == LeasePurpose::Submit);
            if let Some((turn, id)) = turn {
                // A kill would not end the wait for a driver, since a submitter that is in reach would send the task again.
                wait.awaits_driver &=
                    !leases.has_since(driver, since, cx) && !leases.is_overdue(driver, PATIENCE, cx.now);
                if wait.awaits_driver {
                    leases.confirm(driver, since, cx);
                }
                match self.slots.get(id).and_then(|slot| slot.halt) {
                    Some(_) if wait.purpose == LeasePurpose::Begin => {
                        cx.reply(process, Reply::Interrupt { turn })
                    }
                    // A void attempt is only handed back, so nothing would make up for what it did to the other's file.
                    Some(halt)
                        if halt == Halt::Obsolete || (halt == Halt::Superseded && is_void && !is_submit) =>
                    {
                        cx.signal(Signal::Kill(process, KillReason::Stopped));
                        return true;
                    }
                    Some(halt) if halt.is_orphan() => {
                        answer(process, wait.request, false, cx);
                        return false;
                    }
                    _ if is_submit && cx.now - wait.began >= SUSPECT_AFTER => {}
                    _ if !self.slots.leases.has_since(id.submitter, since, cx) => {
                        if !is_submit && self.slots.leases.is_overdue(id.submitter, PATIENCE, cx.now) {
                            cx.signal(Signal::Kill(process, KillReason::Stopped));
                        }
                        self.slots.leases.confirm(id.submitter, since, cx);
                        return true;
                    }
                    None | Some(Halt::Superseded) if wait.awaits_driver => return true,
                    _ => {}
                }
            }
            answer(process, wait.request, true, cx);
            false
        });
    }
}

fn answer(process: ProcessId, request: RequestId, is_granted: bool, cx: &mut Context) {
    cx.reply(process, Reply::Waited { request, ready: Vec::from_iter(is_granted.then_some(0)) });
}
