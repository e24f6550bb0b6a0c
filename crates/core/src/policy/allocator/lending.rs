//! Offers idle nodes to submitters whose tasks are waiting.
//!
//! A node may be idle although it is allocated: its job's driver has stalled, or the job asked for more than it can
//! use. Lending covers every such mistake. The head keeps no record of a loan: the borrower gives the node up when it
//! finds others using it. Offers are limited in rate, since in an overloaded fleet many nodes only look idle.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::submitters::{Submitter, Submitters};
use super::{Advice, RunnerState};
use crate::{ClaimId, JobId, Map, NodeId, Time};

/// A submitter is offered as many idle nodes at a time as it has been allocated, or this many if that is more.
const FEWEST_OFFERS: usize = 4;

/// A node is idle once so many heartbeats in a row have said so, since it was last offered.
const IDLE_AFTER_BEATS: u8 = 2;

struct Borrower<'a> {
    node: NodeId,
    claim: &'a ClaimId,
    submitter: &'a mut Submitter,
    offered: Vec<NodeId>,
}

pub(super) fn lend_idle_nodes(
    runners: &mut Map<NodeId, RunnerState>,
    claims: &mut BTreeMap<ClaimId, Submitters>,
    excluded: &BTreeSet<(JobId, NodeId)>,
    now: Time,
) -> impl Iterator<Item = (NodeId, Advice)> {
    let submitters = claims.iter_mut().flat_map(|(claim, it)| it.iter_mut().map(move |each| (claim, each)));
    let waiting = submitters.filter(|(_, (_, it))| it.waiting.is_some() && it.told.is_some());
    let mut waiting: Vec<_> = waiting
        .map(|(claim, (node, submitter))| Borrower { node, claim, submitter, offered: Vec::new() })
        .collect();
    // They take turns, since one may have no use for its offer.
    waiting.sort_by_key(|it| (it.submitter.last_offer, it.allocated()));
    let (mut waiting, mut served) = (VecDeque::from(waiting), Vec::new());
    for (&node, runner) in runners.iter_mut().filter(|(_, it)| it.idle_beats >= IDLE_AFTER_BEATS) {
        let index = waiting
            .iter()
            .position(|it| it.could_use(node, runner) && !excluded.contains(&(it.claim.job, node)));
        let Some(mut borrower) = index.and_then(|index| waiting.remove(index)) else { continue };
        borrower.offered.push(node);
        (borrower.submitter.last_offer, runner.idle_beats) = (now, 0);
        if borrower.offered.len() < borrower.allocated().max(FEWEST_OFFERS) {
            waiting.push_back(borrower);
        } else {
            served.push(borrower);
        }
    }
    let offers = served.into_iter().chain(waiting).filter(|it| !it.offered.is_empty());
    offers.map(|it| (it.node, Advice::IdleNodes(it.claim.clone(), it.offered)))
}

impl Borrower<'_> {
    fn allocated(&self) -> usize {
        self.submitter.told.as_ref().map_or(0, BTreeMap::len)
    }

    fn could_use(&self, node: NodeId, runner: &RunnerState) -> bool {
        let is_known = self.submitter.told.as_ref().is_some_and(|told| told.contains_key(&node));
        let could_start = self.submitter.waiting.as_ref().is_some_and(|needs| {
            needs.cpu <= runner.idle_cpu && runner.profile.resources.has_named(needs, &runner.in_use)
        });
        could_start && !is_known && self.claim.pool.includes(&runner.profile.resources)
    }
}
