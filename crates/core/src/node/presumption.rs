//! Promise 4 with no verdict: a read gives up on an owner that has long been silent, unless a head vouches for that owner.
//!
//! That is a guess, so the error is provisional and nothing that lasts may follow from it. No hold ends, a pending task
//! only stalls (`owner/stalling.rs`), and what a worker makes of the error does not count (`runner/doubts.rs`).
//!
//! A process that is out of touch is probably the one that is cut off. A worker is in touch while its job's driver
//! answers, and a driver while it hears somebody (`cluster/isolation.rs`). Out of touch, a read gives up only when it has
//! itself waited for the full time, and no task shows the error, since a cut must not fail a job's own handles.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::Node;
use crate::context::{Context, Services};
use crate::locator::Asker;
use crate::reads::{Item, ReadId};
use crate::timing::{PRESUME_LOST_AFTER, SUSPECT_AFTER, VERDICT_AFTER};
use crate::{Failure, JobId, NodeId, ProcessId, Time};

/// A busy driver answers late. It is enough that it does so twice as fast as an owner must.
const BREAK: Duration = PRESUME_LOST_AFTER.checked_div(2).unwrap();

/// Since when each driver has answered without a break. They are asked only while some peer is silent.
#[derive(Clone, Debug, Default)]
pub(super) struct Bearings(BTreeMap<JobId, Time>);

impl Node {
    pub(super) fn presume_losses(&mut self) {
        self.give_up_on_silent_drivers();
        self.take_bearings();
        let (lost, silent_drivers) = self.presumed_lost();
        let Self { services: Services { cx, borrows, locator, .. }, owners, reads, runner, bearings, .. } =
            self;
        let (now, is_driver_in_touch) = (cx.now, cx.suspicion.is_in_touch(cx.now));
        let is_in_touch = |process| match process {
            ProcessId::DRIVER => is_driver_in_touch,
            _ => owners.job_of(process).is_some_and(|job| bearings.is_in_touch(job, now)),
        };
        let is_told = |asker| match asker {
            Asker::Read(Item { read, .. }) => reads
                .opened(read)
                .is_some_and(|at| is_in_touch(read.process) || now - at >= PRESUME_LOST_AFTER),
            Asker::Task { owner, .. } => is_in_touch(owner),
        };
        for &node in &lost {
            for (asker, result) in locator.give_up(node, is_told, cx) {
                if let Asker::Read(Item { read, .. }) = asker {
                    runner.on_presumed(read, result, cx);
                }
            }
            borrows.on_silent_lender(node, |_| true, cx);
        }
        let Self { services, runner, bearings, .. } = self;
        let is_lost = |node, job: JobId| {
            lost.contains(&node) && (node == job.driver() || !silent_drivers.contains(&node))
        };
        runner.review_shelved(is_lost, |job| bearings.is_in_touch(job, now), services);
    }

    /// A worker's `get` has failed provisionally. If that came down from a stalled task, it is as much of a guess.
    pub(super) fn on_provisional_loss(&mut self, read: ReadId, failure: &Arc<Failure>, has_waited: bool) {
        let Some(job) = self.runner.job_of(read.process) else { return };
        let cx = &mut self.services.cx;
        let is_reported =
            failure.node != job.driver() && self.membership.is_in_grace_period(failure.node, cx);
        if !cx.roster.is_dead(failure.node) && !is_reported {
            self.runner.on_told(read, failure, has_waited, cx);
        }
    }

    /// The nodes to give up on, and those of them that are drivers in their grace period, whose verdict would come too late.
    fn presumed_lost(&self) -> (BTreeSet<NodeId>, Vec<NodeId>) {
        let cx = &self.services.cx;
        let silent = cx.suspicion.unproven_for(PRESUME_LOST_AFTER, cx.now);
        let drivers: Vec<_> = silent.filter(|&node| self.membership.is_in_grace_period(node, cx)).collect();
        (cx.suspicion.missing_for(PRESUME_LOST_AFTER, cx.now).chain(drivers.clone()).collect(), drivers)
    }

    fn take_bearings(&mut self) {
        let Self { services: Services { cx, locator, .. }, owners, reads, runner, bearings, .. } = self;
        if cx.suspicion.unproven_for(SUSPECT_AFTER, cx.now).next().is_none() {
            return bearings.0.clear();
        }
        let silent = cx.suspicion.unproven_for(SUSPECT_AFTER, cx.now);
        let askers = silent.flat_map(|node| locator.askers_of(node)).map(Asker::process);
        let workers = askers.chain(reads.readers()).filter(|&process| process != ProcessId::DRIVER);
        let jobs: Vec<_> =
            workers.filter_map(|process| owners.job_of(process)).chain(runner.shelved_jobs()).collect();
        bearings.take(jobs, cx);
    }
}

impl Bearings {
    /// `jobs` are those with a worker that waits for some owner.
    fn take(&mut self, jobs: Vec<JobId>, cx: &mut Context) {
        let silent: Vec<_> = cx.suspicion.unproven_for(BREAK, cx.now).collect();
        jobs.into_iter().for_each(|job| _ = self.0.entry(job).or_insert(cx.now));
        for (&job, since) in &mut self.0 {
            cx.expect(job.driver());
            if silent.contains(&job.driver()) {
                *since = cx.now;
            }
        }
    }

    /// For as long as a head would have had to listen.
    fn is_in_touch(&self, job: JobId, now: Time) -> bool {
        self.0.get(&job).is_some_and(|&since| now - since >= VERDICT_AFTER)
    }
}
