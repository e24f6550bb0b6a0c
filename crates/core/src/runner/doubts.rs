//! Workers that have been told of an owner's loss with no verdict to back it.
//!
//! The owner may be alive, and a task can turn the error into a value, or keep it for the next task. So until
//! the verdict comes such a worker is given no work, and every attempt that it ends is void. It is not killed,
//! since that would lose what it owns for others.

use super::Runner;
use super::demand::Activity;
use super::slot::{SlotId, Stage};
use super::worker::State;
use crate::context::{Context, Services};
use crate::reads::ReadId;
use crate::{NodeId, Outcome};

impl Runner {
    /// A worker's read is about to fail because this node presumes that one lost.
    pub fn on_presumed(&mut self, read: ReadId, lost: NodeId, cx: &mut Context) {
        let worker = self.pool.worker(read.process);
        worker.doubts.insert(lost);
        let is_awaited = worker.reads.contains(&read.request) || worker.watches.contains(&read.request);
        if let Some(id) = worker.running().filter(|_| is_awaited) {
            self.slots.slot(id).missed = Some(lost);
        }
        if worker.state == State::Idle {
            self.pool.rest(read.process, cx.now);
        }
    }

    /// If the task whose read this is now raises, it has not failed for good.
    pub fn on_passing_failure(&mut self, read: ReadId) {
        if let Some(id) = self.pool.get(read.process).and_then(|worker| worker.running()) {
            self.slots.slot(id).met_passing_failure = true;
        }
    }

    /// The head has confirmed the loss, so the workers that were told of it are no longer in doubt.
    pub fn on_loss_confirmed(&mut self, node: NodeId, cx: &Context) {
        let told = self.pool.iter_mut().filter_map(|worker| worker.doubts.remove(&node).then_some(worker));
        let suspended: Vec<_> = told.filter(|it| it.state == State::Suspended).map(|it| it.id).collect();
        suspended.into_iter().for_each(|process| self.pool.rest(process, cx.now));
    }

    /// Ends an attempt that does not count. If it would only meet the same error again, it first waits here.
    pub(super) fn void(&mut self, id: SlotId, services: &mut Services) {
        let slot = self.slots.slot(id);
        match slot.missed.filter(|_| slot.halt.is_none()) {
            Some(lost) => {
                slot.stage = Stage::Shelved;
                self.slots.set_activity(id, Activity::Blocked);
                self.slots.shelved.push((id, lost));
            }
            None => self.slots.end(id, Outcome::HandedBack, services),
        }
    }

    /// Hands back the attempts that waited on a node which has since answered, or is now for a head to judge.
    pub fn unshelve(&mut self, presumed_lost: &[NodeId], services: &mut Services) {
        let freed = self.slots.shelved.extract_if(.., |(_, lost)| !presumed_lost.contains(lost));
        for (id, _) in freed.collect::<Vec<_>>() {
            if self.slots.get(id).is_some_and(|slot| slot.stage == Stage::Shelved) {
                self.slots.end(id, Outcome::HandedBack, services);
            }
        }
    }
}
