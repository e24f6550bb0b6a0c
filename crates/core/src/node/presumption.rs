//! Promise 4 with no head to give a verdict: a read gives up on an owner that has long been silent, unless a
//! head vouches for that owner.
//!
//! That is a guess, so nothing that lasts may follow from it. A pending task goes on waiting for its input, and what
//! a worker makes of the error does not count (`runner/doubts.rs`).
//!
//! A worker gives up only while its job's driver answers. Otherwise it is more likely this node that is cut off,
//! or else the job is over. So it never takes its own driver for lost. A driver gives up on a worker only while it hears
//! somebody else (`cluster/isolation.rs`), since a cut must not cost it the handles that its own tasks made.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Node;
use crate::context::{Context, Services};
use crate::locator::Asker;
use crate::reads::{Item, ReadId};
use crate::timing::{PRESUME_LOST_AFTER, SUSPECT_AFTER, VERDICT_AFTER};
use crate::{JobId, ProcessId, Time};

/// A busy driver answers late. It is enough that it does so twice as fast as an owner must.
const BREAK: Duration = PRESUME_LOST_AFTER.checked_div(2).unwrap();

/// Since when each driver has answered without a break. They are asked only while some peer is silent.
#[derive(Clone, Debug, Default)]
pub(super) struct Bearings(BTreeMap<JobId, Time>);

impl Node {
    pub(super) fn presume_losses(&mut self) {
        let confirmed = self.give_up_on_silent_drivers();
        let Self { services: Services { cx, borrows, locator, .. }, reads, runner, bearings, .. } = self;
        bearings.take(reads.readers().filter_map(|process| runner.job_of(process)), cx);
        let missing = cx.suspicion.missing_for(PRESUME_LOST_AFTER, cx.now);
        let is_evidence = cx.suspicion.may_presume_loss(cx.now);
        let profile = |node| cx.roster.get(node).and_then(|member| member.profile.as_ref());
        let is_driver = |node| profile(node).is_some_and(|it| it.is_only_driver());
        let lost = missing.filter(|&node| (is_evidence || is_driver(node)) && !confirmed.contains(&node));
        let lost: Vec<_> = lost.collect();
        for &node in &lost {
            let now = cx.now;
            let may_give_up = |read: ReadId| match runner.job_of(read.process) {
                Some(job) => reads.is_open(read) && bearings.is_in_touch(job, now),
                // Silence from before the read began may only have been this driver's own cut.
                None => {
                    read.process == ProcessId::DRIVER
                        && (is_evidence || reads.opened(read).is_none_or(|at| now - at >= PRESUME_LOST_AFTER))
                }
            };
            let is_told = |asker| matches!(asker, Asker::Read(item) if may_give_up(item.read));
            for asker in locator.give_up(node, is_told, cx) {
                if let Asker::Read(Item { read, .. }) = asker
                    && read.process != ProcessId::DRIVER
                {
                    runner.on_presumed(read, node, cx);
                }
            }
            borrows.presume_lost(node, cx);
        }
        runner.unshelve(&lost, &mut self.services);
    }
}

impl Bearings {
    /// `jobs` are those with a worker that is reading.
    fn take(&mut self, jobs: impl Iterator<Item = JobId>, cx: &mut Context) {
        if cx.suspicion.unproven_for(SUSPECT_AFTER, cx.now).next().is_none() {
            return self.0.clear();
        }
        let silent: Vec<_> = cx.suspicion.unproven_for(BREAK, cx.now).collect();
        jobs.for_each(|job| _ = self.0.entry(job).or_insert(cx.now));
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
