//! The nodes that submit one job's tasks: what each asks for, and which part of the allocation each is told of.
//!
//! The driver is told of all of it. A node whose workers submit tasks gets a sample, in proportion to its demand.
//! Otherwise the connections within a job of nested tasks would grow as the square of its nodes.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::max_min::Ask;
use crate::{AllocationUpdate, JobDemand, JobId, NodeId, NodePool, Resources};

const SMALLEST_SAMPLE: usize = 8;

/// A sample is this many times the submitter's part of the allocation, so that samples overlap and even out the load.
const SAMPLE_OVERLAP: u128 = 4;

type Grants = BTreeMap<NodeId, u64>;

#[derive(Clone, Debug, Default)]
pub(super) struct Submitters {
    weight: u64,
    by_node: BTreeMap<NodeId, Submitter>,
    /// The sum of their demands.
    demand: BTreeMap<NodePool, u64>,
    /// Nodes join samples in turn, so that each is in about as many.
    last_sampled: NodeId,
}

#[derive(Clone, Debug, Default)]
struct Submitter {
    demand: BTreeMap<NodePool, u64>,
    waiting: Option<Resources>,
    /// `None` until it has been told anything on its present connection.
    told: Option<Grants>,
}

impl Submitters {
    pub fn on_demand(&mut self, from: NodeId, report: JobDemand) {
        let told = self.remove_submitter(from).and_then(|before| before.told);
        if !report.cpu.is_empty() {
            report.cpu.iter().for_each(|(pool, cpu)| *self.demand.entry(pool.clone()).or_default() += cpu);
            self.weight = report.weight;
            self.by_node.insert(from, Submitter { demand: report.cpu, waiting: report.waiting, told });
        }
    }

    /// Returns whether the node was one of them.
    pub fn remove(&mut self, node: NodeId) -> bool {
        self.remove_submitter(node).is_some()
    }

    /// The node has a new connection, so updates may have been lost. Returns whether it is one of them.
    pub fn forget_told(&mut self, node: NodeId) -> bool {
        self.by_node.get_mut(&node).map(|submitter| submitter.told = None).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.by_node.is_empty()
    }

    /// For every pool that the job has ever asked of.
    pub fn asks(&self) -> impl Iterator<Item = (&NodePool, Ask)> {
        self.demand.iter().map(|(pool, &demand)| (pool, Ask { demand, weight: self.weight.max(1) }))
    }

    /// Those whose tasks are waiting, each with what a task needs and the nodes that it knows of.
    pub fn waiting(&self) -> impl Iterator<Item = (NodeId, &Resources, &Grants)> {
        self.by_node.iter().filter_map(|(&node, it)| Some((node, it.waiting.as_ref()?, it.told.as_ref()?)))
    }

    /// What each submitter must be told, now that the job has this allocation.
    pub fn updates(&mut self, job: JobId, allocation: &Grants) -> Vec<(NodeId, AllocationUpdate)> {
        let all_demand = u128::from(self.demand.values().sum::<u64>().max(1));
        let mut updates = Vec::new();
        for (&node, submitter) in &mut self.by_node {
            let demand = u128::from(submitter.demand.values().sum::<u64>());
            let size = (SAMPLE_OVERLAP * allocation.len() as u128 * demand / all_demand) as usize;
            let size = size.max(SMALLEST_SAMPLE);
            let (is_complete, before) = (submitter.told.is_none(), submitter.told.take().unwrap_or_default());
            let after = if node == job.driver() || size >= allocation.len() {
                allocation.clone()
            } else {
                sample(allocation, size, before.keys().copied().chain([node]), &mut self.last_sampled)
            };
            let grants = changes(&before, &after);
            if is_complete || !grants.is_empty() {
                updates.push((node, AllocationUpdate { job, is_complete, grants }));
            }
            submitter.told = Some(after);
        }
        updates
    }

    fn remove_submitter(&mut self, node: NodeId) -> Option<Submitter> {
        let submitter = self.by_node.remove(&node)?;
        for (pool, cpu) in &submitter.demand {
            *self.demand.get_mut(pool).expect("it was added") -= cpu;
        }
        Some(submitter)
    }
}

/// Between `size` and twice as many nodes, with as many as possible of the `preferred`, counting from the last.
fn sample(
    allocation: &Grants,
    size: usize,
    preferred: impl DoubleEndedIterator<Item = NodeId>,
    last_sampled: &mut NodeId,
) -> Grants {
    let kept = preferred.rev().filter_map(|node| Some((node, *allocation.get(&node)?)));
    let mut sample: Grants = kept.take(2 * size).collect();
    let later = allocation.range((Bound::Excluded(*last_sampled), Bound::Unbounded));
    for (&node, &cpu) in later.chain(allocation) {
        if sample.len() >= size {
            break;
        }
        sample.insert(node, cpu);
        *last_sampled = node;
    }
    sample
}

fn changes(before: &Grants, after: &Grants) -> Vec<(NodeId, u64)> {
    let granted =
        after.iter().filter(|(node, cpu)| before.get(node) != Some(cpu)).map(|(&node, &cpu)| (node, cpu));
    let revoked = before.keys().filter(|node| !after.contains_key(node)).map(|&node| (node, 0));
    granted.chain(revoked).collect()
}
