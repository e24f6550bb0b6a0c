//! Holds up a task that a worker has already taken, for as long as its submitter may have given it up.
//!
//! Behind a cut, the task may have succeeded elsewhere. So its worker asks for a [lease](super::leases) before it empties a
//! file or starts a subprocess, and before it calls a function that was slow to load. Everything else runs on, so a
//! submitter that is only paused loses no work. If the task turns out to have succeeded, the worker is killed instead.
//!
//! Invariant: a wait ends only under a lease, or because its task has been interrupted or has ended.

use std::time::Duration;

use super::Runner;
use super::halting::Halt;
use super::worker::Doom;
use crate::context::{Context, Signal};
use crate::timing::DRIVER_GRACE_PERIOD;
use crate::{ProcessId, Reply, RequestId};

/// A worker is killed if its submitter has not answered for this long. No verdict may ever reach this node, and the task
/// holds a CPU, and perhaps a lock that its replacement needs. A driver that is silent for so long loses its running work anyway.
const PATIENCE: Duration = DRIVER_GRACE_PERIOD.saturating_add(Duration::from_secs(6));

#[derive(Clone, Copy, Debug)]
pub(super) struct LeaseWait {
    request: RequestId,
    has_begun: bool,
}

impl Runner {
    pub fn on_await_lease(
        &mut self,
        process: ProcessId,
        request: RequestId,
        has_begun: bool,
        cx: &mut Context,
    ) {
        let Some(worker) = self.pool.get_mut(process) else { return };
        let halt = worker.running().and_then(|id| self.slots.get(id)?.halt);
        // A task that has been interrupted must be able to clean up, though its submitter may be gone.
        if has_begun && matches!(halt, Some(Halt::Cancelled(_) | Halt::OwnerGone | Halt::SubmitterGone)) {
            return answer(process, request, cx);
        }
        worker.lease_waits.push(LeaseWait { request, has_begun });
        self.review_waits_of(process, cx);
    }

    pub fn expire_lease_wait(&mut self, process: ProcessId, request: RequestId, cx: &mut Context) {
        let Some(worker) = self.pool.get_mut(process) else { return };
        for wait in worker.lease_waits.extract_if(.., |wait| wait.request == request) {
            answer(process, wait.request, cx);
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
        worker.lease_waits.retain(|wait| {
            if let Some((turn, id)) = turn {
                match self.slots.get(id).and_then(|slot| slot.halt) {
                    Some(_) if !wait.has_begun => cx.reply(process, Reply::Interrupt { turn }),
                    Some(Halt::Obsolete) => {
                        cx.signal(Signal::Kill(process, Doom::Stopped));
                        return true;
                    }
                    _ if !self.slots.leases.has(id.submitter, cx) => {
                        if self.slots.leases.is_overdue(id.submitter, PATIENCE, cx.now) {
                            cx.signal(Signal::Kill(process, Doom::Stopped));
                        }
                        self.slots.leases.renew(id.submitter, cx);
                        return true;
                    }
                    _ => {}
                }
            }
            answer(process, wait.request, cx);
            false
        });
    }
}

fn answer(process: ProcessId, request: RequestId, cx: &mut Context) {
    cx.reply(process, Reply::Waited { request, ready: Vec::new() });
}
