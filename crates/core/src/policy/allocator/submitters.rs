//! The nodes that submit one claim's tasks: what each asks for, and which part of the allocation each is told of.
//!
//! The driver is told of all of it. A node whose workers submit tasks gets a sample, in proportion to its demand.
//! Otherwise the connections within a job of nested tasks would grow as the square of its nodes.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::max_min::Ask;
use crate::{AllocationUpdate, ClaimId, Claimant, DemandReport, JobTerms, NodeId, Priority, Resources, Time};

const SMALLEST_SAMPLE: usize = 8;

/// A sample is this many times the submitter's part of the allocation, so that samples overlap and even out the load.
const SAMPLE_OVERLAP: u128 = 4;

type Grants = BTreeMap<NodeId, u64>;

#[derive(Clone, Debug, Default)]
pub(super) struct Submitters {
    pub claimant: Claimant,
    pub terms: JobTerms,
    /// The tier whose partition has the claim.
    pub tier: Option<Priority>,
    /// Whether its account can use its whole cap without more nodes.
    pub is_at_cap: bool,
    /// The site in which its job grows first, if there are several.
    pub home: Option<std::sync::Arc<str>>,
    by_node: BTreeMap<NodeId, Submitter>,
    /// The sums of their reports.
    share: u64,
    cpu: u64,
    /// Nodes join samples in turn, so that each is in about as many.
    last_sampled: NodeId,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Submitter {
    share: u64,
    cpu: u64,
    pub waiting: Option<Resources>,
    /// `None` until it has been told anything on its present connection.
    pub told: Option<Grants>,
    /// When it was last offered an idle node.
    pub last_offer: Time,
}

impl Submitters {
    pub fn on_demand(
        &mut self,
        from: NodeId,
        DemandReport { claimant, share, cpu, waiting, .. }: DemandReport,
    ) {
        let before = self.remove(from).unwrap_or_default();
        if share > 0 {
            (self.claimant, self.share, self.cpu) = (claimant, self.share + share, self.cpu + cpu);
            self.by_node.insert(from, Submitter { share, cpu, waiting, ..before });
        }
    }

    pub fn remove(&mut self, node: NodeId) -> Option<Submitter> {
        let submitter = self.by_node.remove(&node)?;
        (self.share, self.cpu) = (self.share - submitter.share, self.cpu - submitter.cpu);
        Some(submitter)
    }

    /// The node has a new connection, so updates may have been lost. Returns whether it is one of them.
    pub fn forget_told(&mut self, node: NodeId) -> bool {
        self.by_node.get_mut(&node).map(|submitter| submitter.told = None).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.by_node.is_empty()
    }

    pub fn is_waiting(&self) -> bool {
        self.by_node.values().any(|submitter| submitter.waiting.is_some())
    }

    /// The job has ended.
    pub fn clear(&mut self) {
        *self = Self { tier: self.tier, ..Self::default() };
    }

    pub fn ask(&self) -> Ask {
        Ask { demand: self.share, weight: self.claimant.weight.max(1) }
    }

    /// The CPU that the tasks would really use.
    pub fn cpu(&self) -> u64 {
        self.cpu
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut Submitter)> {
        self.by_node.iter_mut().map(|(&node, submitter)| (node, submitter))
    }

    /// What each submitter must be told, now that the claim has this allocation.
    pub fn updates(
        &mut self,
        claim: &ClaimId,
        allocation: &Grants,
        are_near: impl Fn(NodeId, NodeId) -> bool,
    ) -> Vec<(NodeId, AllocationUpdate)> {
        let mut updates = Vec::new();
        for (&node, submitter) in &mut self.by_node {
            let size = SAMPLE_OVERLAP * allocation.len() as u128 * u128::from(submitter.share)
                / u128::from(self.share);
            let size = SMALLEST_SAMPLE.max(size as usize);
            let (is_complete, before) = (submitter.told.is_none(), submitter.told.take().unwrap_or_default());
            let after = if node == claim.job.driver() || size >= allocation.len() {
                allocation.clone()
            } else {
                sample(
                    allocation,
                    size,
                    [node].into_iter().chain(before.keys().copied()),
                    |other| self.home.is_none() || are_near(node, other),
                    &mut self.last_sampled,
                )
            };
            let grants = changes(&before, &after);
            if is_complete || !grants.is_empty() {
                updates.push((node, AllocationUpdate { claim: claim.clone(), is_complete, grants }));
            }
            submitter.told = Some(after);
        }
        updates
    }
}

/// Between `size` and twice as many nodes, with as many as possible of the `preferred`. The rest are near ones, if there are enough.
fn sample(
    allocation: &Grants,
    size: usize,
    preferred: impl Iterator<Item = NodeId>,
    is_near: impl Fn(NodeId) -> bool,
    last_sampled: &mut NodeId,
) -> Grants {
    let kept = preferred.filter_map(|node| Some((node, *allocation.get(&node)?)));
    let mut sample: Grants = kept.take(2 * size).collect();
    let later = allocation.range((Bound::Excluded(*last_sampled), Bound::Unbounded));
    let ring = later.chain(allocation);
    for (&node, &share) in ring.clone().filter(|(node, _)| is_near(**node)).chain(ring) {
        if sample.len() >= size {
            break;
        }
        sample.insert(node, share);
        *last_sampled = node;
    }
    sample
}

fn changes(before: &Grants, after: &Grants) -> Vec<(NodeId, u64)> {
    let granted = after.iter().filter(|(node, share)| before.get(node) != Some(share));
    let revoked = before.keys().filter(|node| !after.contains_key(node)).map(|&node| (node, 0));
    granted.map(|(&node, &share)| (node, share)).chain(revoked).collect()
}
