//! Holds up a task that a worker has already taken, for as long as its submitter may have given it up.
//!
//! Behind a cut, the task may have succeeded elsewhere. So its worker asks for a [lease](super::leases) before it empties a
//! file or starts a subprocess, and before it calls a function that was slow to load. Everything else runs on, so a
//! submitter that is only paused loses no work.
//!
//! Invariant: a wait ends only under a lease, or because its task has been interrupted or has ended.

use super::Runner;
use super::halting::Halt;
use super::slot::SlotId;
use crate::context::Context;
use crate::{NodeId, ProcessId, Reply, RequestId};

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
        for wait in std::mem::take(&mut worker.lease_waits) {
            if let Some((turn, id)) = turn {
                let submitter = if wait.has_begun { self.remote_submitter(id, cx) } else { id.submitter };
                if !wait.has_begun && self.slots.get(id).is_some_and(|slot| slot.halt.is_some()) {
                    cx.reply(process, Reply::Interrupt { turn });
                } else if !self.slots.leases.has(submitter, cx) {
                    self.slots.leases.renew(submitter, cx);
                    self.pool.worker(process).lease_waits.push(wait);
                    continue;
                }
            }
            answer(process, wait.request, cx);
        }
    }

    /// The first other node among the submitters of an attempt, of its parent here, and so on. If that has given up the
    /// ancestor, the attempt's task is run again too. With no such node, it is this one.
    fn remote_submitter(&self, id: SlotId, cx: &Context) -> NodeId {
        let parent = |&id: &SlotId| self.pool.get(self.slots.get(id)?.attempt.task.owner.process)?.running();
        // A worker may be running a task that it submitted itself, which makes a cycle.
        let ancestry = std::iter::successors(Some(id), parent).take(self.pool.len());
        ancestry.map(|id| id.submitter).find(|&node| node != cx.me.node).unwrap_or(cx.me.node)
    }
}

fn answer(process: ProcessId, request: RequestId, cx: &mut Context) {
    cx.reply(process, Reply::Waited { request, ready: Vec::new() });
}
