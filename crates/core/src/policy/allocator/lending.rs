//! Offers idle nodes to submitters whose tasks are waiting.
//!
//! A node may be idle although it is allocated: its job's driver has stalled, or the job asked for more than it can
//! use. Lending covers every such mistake. The head keeps no record of a loan: the borrower gives the node up when it
//! finds others using it. Offers are limited in rate, since in an overloaded fleet many nodes only look idle.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::submitters::{Submitter, Submitters};
use super::{Advice, RunnerUsage};
use crate::{ClaimId, JobId, Map, NodeId, Time};

/// A submitter is offered as many idle nodes at a time as it has been allocated, or this many if that is more.
const FEWEST_OFFERS: usize = 4;

/// A node is idle once so many heartbeats in a row have said so, since it was last offered.
const IDLE_AFTER_BEATS: u8 = 2;

struct Borrower<'a> {
    node: NodeId,
    claim: &'a ClaimId,
    submitter: &'a mut Submitter,
    home: Option<std::sync::Arc<str>>,
    offered: Vec<NodeId>,
}

pub(super) fn lend_idle_nodes(
    runners: &mut Map<NodeId, RunnerUsage>,
    claims: &mut BTreeMap<ClaimId, Submitters>,
    excluded: &BTreeSet<(JobId, NodeId)>,
    now: Time,
) -> impl Iterator<Item = (NodeId, Advice)> {
    let below_caps = claims.iter_mut().filter(|(_, it)| !it.is_at_cap);
    let borrowers = below_caps.flat_map(|(claim, it)| {
        let home = it.home.clone();
        it.iter_mut().map(move |(node, submitter)| Borrower {
            node,
            claim,
            submitter,
            home: home.clone(),
            offered: Vec::new(),
        })
    });
    let mut waiting: Vec<_> =
        borrowers.filter(|it| it.submitter.waiting.is_some() && it.submitter.told.is_some()).collect();
    waiting.sort_by_key(|it| (it.submitter.last_offer, it.allocated()));
    let (mut waiting, mut served) = (VecDeque::from(waiting), Vec::new());
    // Only a borrower that has found nothing in its own site is offered nodes in others.
    for is_at_home in [true, false] {
        for (&node, runner) in runners.iter_mut().filter(|(_, it)| it.is_idle()) {
            let Some(mut borrower) = next_borrower(&mut waiting, node, runner, excluded, is_at_home) else {
                continue;
            };
            borrower.offered.push(node);
            (borrower.submitter.last_offer, runner.idle_beats) = (now, 0);
            if borrower.offered.len() < borrower.allocated().max(FEWEST_OFFERS) {
                waiting.push_back(borrower);
            } else {
                served.push(borrower);
            }
        }
        let (unserved, others) =
            waiting.into_iter().partition(|it| it.offered.is_empty() && it.home.is_some());
        waiting = unserved;
        served.extend::<VecDeque<_>>(others);
        if waiting.is_empty() {
            break;
        }
    }
    let offers = served.into_iter().chain(waiting).filter(|it| !it.offered.is_empty());
    offers.map(|it| (it.node, Advice::IdleNodes(it.claim.clone(), it.offered)))
}

/// Each is offered the node before any is offered it again. One may have no use for it, as when its task has failed there.
fn next_borrower<'a>(
    waiting: &mut VecDeque<Borrower<'a>>,
    node: NodeId,
    runner: &mut RunnerUsage,
    excluded: &BTreeSet<(JobId, NodeId)>,
    is_at_home: bool,
) -> Option<Borrower<'a>> {
    let first = |runner: &RunnerUsage| {
        waiting.iter().position(|it| {
            (!is_at_home || it.home.as_ref().is_none_or(|home| *home == runner.profile.site))
                && it.could_use(node, runner)
                && !excluded.contains(&(it.claim.job, node))
                && !runner.offered_to.contains(&(it.node, it.claim.clone()))
        })
    };
    let index = first(runner).or_else(|| {
        runner.offered_to.clear();
        first(runner)
    })?;
    waiting.remove(index).inspect(|it| _ = runner.offered_to.insert((it.node, it.claim.clone())))
}

impl RunnerUsage {
    pub(super) fn is_idle(&self) -> bool {
        self.idle_beats >= IDLE_AFTER_BEATS
    }
}

impl Borrower<'_> {
    fn allocated(&self) -> usize {
        self.submitter.told.as_ref().map_or(0, BTreeMap::len)
    }

    fn could_use(&self, node: NodeId, runner: &RunnerUsage) -> bool {
        let is_known = self.submitter.told.as_ref().is_some_and(|told| told.contains_key(&node));
        let could_start = self.submitter.waiting.as_ref().is_some_and(|needs| {
            needs.cpu <= runner.idle_cpu && runner.profile.resources.has_named(needs, &runner.in_use)
        });
        could_start && !is_known && self.claim.pool.includes(&runner.profile.resources)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::fixtures::at_ms;
    use crate::{DemandReport, NodePool, Profile, Resources, UNIT};

    fn idle_runner() -> RunnerUsage {
        let (hostname, pid, program, started, has_driver, platform, store_bytes, site) = Default::default();
        let resources = Resources::cpus(1);
        let profile = Profile {
            resources,
            hostname,
            pid,
            program,
            started,
            has_driver,
            platform,
            store_bytes,
            site,
            is_spot: false,
        };
        RunnerUsage::new(Arc::new(profile))
    }

    fn waiting_claim(driver: NodeId) -> (ClaimId, Submitters) {
        let claim = ClaimId { job: JobId::of_driver(driver), pool: NodePool::Cpu };
        let (waiting, previous) = (Some(Resources::cpus(1)), Vec::new());
        let report = DemandReport {
            claim: claim.clone(),
            claimant: Default::default(),
            share: UNIT,
            cpu: UNIT,
            waiting,
            previous,
        };
        let mut submitters = Submitters::default();
        submitters.on_demand(driver, report);
        submitters.updates(&claim, &BTreeMap::new(), |_, _| true);
        (claim, submitters)
    }

    #[test]
    fn a_node_that_stays_idle_is_offered_to_every_submitter_that_waits() {
        let mut runners: Map<_, _> = (1..=3).map(|node| (NodeId(node), idle_runner())).collect();
        let mut claims = (4..=6).map(|driver| waiting_claim(NodeId(driver))).collect();
        let mut offers = BTreeSet::new();
        for second in 1..=3 {
            runners.values_mut().for_each(|runner| runner.idle_beats = IDLE_AFTER_BEATS);
            for (to, advice) in
                lend_idle_nodes(&mut runners, &mut claims, &BTreeSet::new(), at_ms(1000 * second))
            {
                let Advice::IdleNodes(_, nodes) = advice else { panic!("{advice:?}") };
                offers.extend(nodes.into_iter().map(|node| (to, node)));
            }
        }
        assert_eq!(offers.len(), 3 * 3);
    }
}
