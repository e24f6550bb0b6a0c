//! Workers that have been told of an owner's loss with no verdict to back it.
//!
//! The owner may be alive, and a task can turn the error into a value, or keep it for the next task. So until
//! the verdict comes such a worker is given no work, and every attempt that it ends is void. It is not killed,
//! since threads of its earlier tasks may still be at work.
//!
//! An attempt that would only meet the same error again is *shelved* here, and its task's readers are shown that error.

use std::sync::Arc;
use std::time::Duration;

use super::Runner;
use super::demand::Activity;
use super::slot::{SlotId, Stage};
use super::worker::State;
use crate::context::{Context, Services};
use crate::reads::ReadId;
use crate::timing::{PRESUME_LOST_AFTER, SUSPECT_AFTER};
use crate::{Failure, JobId, Message, NodeId, Outcome, ResultId, Time};

/// On another's word, an attempt is shelved for long enough that this node can find the owner silent by itself.
const HEARSAY_LASTS: Duration = PRESUME_LOST_AFTER.saturating_add(SUSPECT_AFTER);

/// What an attempt's task could not read.
#[derive(Clone, Copy, Debug)]
pub(super) struct Miss {
    result: ResultId,
    /// The node that is presumed lost.
    node: NodeId,
    /// If it was another node that gave up, until when that is believed.
    hearsay_until: Option<Time>,
    is_reported: bool,
}

impl Runner {
    /// A process's read is about to fail because this node presumes the result's owner lost.
    pub fn on_presumed(&mut self, read: ReadId, result: ResultId, cx: &Context) {
        let miss = Miss { result, node: result.owner.node, hearsay_until: None, is_reported: false };
        self.doubt(read, miss, true, cx);
    }

    /// A worker's read has failed with a loss that some node presumes.
    pub fn on_told(&mut self, read: ReadId, failure: &Arc<Failure>, has_waited: bool, cx: &Context) {
        let hearsay_until = Some(cx.now + HEARSAY_LASTS);
        let miss = Miss { result: failure.result, node: failure.node, hearsay_until, is_reported: false };
        self.doubt(read, miss, has_waited, cx);
    }

    fn doubt(&mut self, read: ReadId, miss: Miss, has_waited: bool, cx: &Context) {
        let Some(worker) = self.pool.get_mut(read.process) else { return };
        worker.doubts.insert(miss.node);
        // A read that began before the running task is some earlier task's.
        if let Some(id) = worker.running().filter(|_| !has_waited || worker.reads.contains(&read.request)) {
            self.slots.slot(id).missed.get_or_insert(miss);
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

    /// The head has confirmed the loss, so the workers that were told of it are no longer in doubt. That never goes for a
    /// driver's own job, which must get the same answers if it returns.
    pub fn on_loss_confirmed(&mut self, node: NodeId, cx: &Context) {
        let others = self.pool.iter_mut().filter(|worker| worker.job.id.driver() != node);
        let told = others.filter_map(|worker| worker.doubts.remove(&node).then_some(worker));
        let suspended: Vec<_> = told.filter(|it| it.state == State::Suspended).map(|it| it.id).collect();
        suspended.into_iter().for_each(|process| self.pool.rest(process, cx.now));
    }

    /// Ends an attempt that does not count. If it would only meet the same error again, it first waits here.
    pub(super) fn void(&mut self, id: SlotId, services: &mut Services) {
        let slot = self.slots.slot(id);
        match slot.missed.filter(|_| slot.halt.is_none()) {
            Some(miss) => {
                slot.stage = Stage::Shelved;
                self.slots.set_activity(id, Activity::Blocked);
                self.slots.shelved.push((id, miss.node));
            }
            None => self.slots.end(id, Outcome::HandedBack, services),
        }
    }

    pub fn shelved_jobs(&self) -> impl Iterator<Item = JobId> {
        self.slots.shelved.iter().filter_map(|&(id, _)| Some(self.slots.get(id)?.template.job.id))
    }

    /// Hands back the attempts that waited on a node which has since answered, or is now for a head to judge. Tells the
    /// others' submitters, unless this node may be the one that is cut off.
    pub fn review_shelved(
        &mut self,
        is_lost: impl Fn(NodeId, JobId) -> bool,
        is_in_touch: impl Fn(JobId) -> bool,
        services: &mut Services,
    ) {
        for (id, node) in std::mem::take(&mut self.slots.shelved) {
            if self.slots.get(id).is_none_or(|slot| slot.stage != Stage::Shelved) {
                continue;
            }
            let (slot, cx) = (self.slots.slot(id), &mut services.cx);
            let (job, miss) = (slot.template.job.id, slot.missed.as_mut().expect("it is shelved"));
            let is_hearsay =
                miss.hearsay_until.is_some_and(|until| cx.now < until) && !cx.roster.is_dead(node);
            if !is_hearsay && !is_lost(node, job) {
                self.slots.end(id, Outcome::HandedBack, services);
                continue;
            }
            cx.expect_owner(node);
            if !miss.is_reported && node != job.driver() && (is_hearsay || is_in_touch(job)) {
                miss.is_reported = true;
                cx.send(id.submitter, Message::Shelved { attempt: id.attempt, missed: miss.result, node });
            }
            self.slots.shelved.push((id, node));
        }
    }
}
