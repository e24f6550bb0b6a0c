//! What the fleet offers in sum, and so which pool of nodes a task should be allocated from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::allocator::capacity;
use crate::{Map, NodeId, NodePool, Resources};

/// Nodes that offer a resource are not allocated if there are no more than this many. Any job may use all of them.
const RARE: usize = 8;

/// A task competes for a named resource, rather than for CPU, if it takes this many times more of a node's.
const DOMINANT_FACTOR: u64 = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct Pools {
    nodes: usize,
    /// How many nodes have each amount of CPU, other than none.
    widths: BTreeMap<u64, usize>,
    offerings: Map<Arc<str>, Offering>,
}

/// The nodes that offer one named resource, with their sums of that and of CPU.
#[derive(Clone, Debug, Default)]
struct Offering {
    nodes: BTreeSet<NodeId>,
    amount: u128,
    cpu: u64,
}

impl Pools {
    pub fn add(&mut self, node: NodeId, offer: &Resources) {
        self.nodes += 1;
        if offer.cpu > 0 {
            *self.widths.entry(offer.cpu).or_default() += 1;
        }
        for (name, &amount) in &offer.named {
            let offering = self.offerings.entry(name.as_str().into()).or_default();
            offering.nodes.insert(node);
            offering.amount += u128::from(amount);
            offering.cpu += capacity(offer);
        }
    }

    pub fn remove(&mut self, node: NodeId, offer: &Resources) {
        self.nodes -= 1;
        self.widths.entry(offer.cpu).and_modify(|count| *count -= 1);
        self.widths.retain(|_, count| *count > 0);
        for (name, &amount) in &offer.named {
            let offering = self.offerings.get_mut(name.as_str()).expect("it was added");
            offering.nodes.remove(&node);
            offering.amount -= u128::from(amount);
            offering.cpu -= capacity(offer);
            if offering.nodes.is_empty() {
                self.offerings.remove(name.as_str());
            }
        }
    }

    /// The task's pool, and the share of a typical node that it takes (its dominant share). `None` if it needs a rare
    /// resource, or fits no node.
    pub fn classify(&self, needs: &Resources) -> Option<(NodePool, u64)> {
        let mut scarcest = None::<(usize, std::cmp::Reverse<u64>, &Arc<str>)>;
        let mut dominant = needs.weight();
        for (name, &need) in &needs.named {
            let (name, offering) =
                self.offerings.get_key_value(name.as_str()).filter(|(_, it)| !self.is_rare(it))?;
            let share = u128::from(need) * u128::from(offering.cpu) / offering.amount.max(1);
            let share = share.min(offering.cpu.into()) as u64;
            dominant = dominant.max(share);
            if offering.nodes.len() < self.nodes || share >= DOMINANT_FACTOR.saturating_mul(needs.weight()) {
                scarcest = scarcest
                    .into_iter()
                    .chain([(offering.nodes.len(), std::cmp::Reverse(share), name)])
                    .min();
            }
        }
        let pool = match (scarcest, self.widths.first_key_value()) {
            (Some((.., name)), _) => NodePool::Offering(name.clone()),
            _ if needs.cpu < needs.weight() => NodePool::Workers,
            (None, Some((&narrowest, _))) if needs.cpu <= narrowest => NodePool::Cpu,
            (None, _) => NodePool::Wide(*self.widths.range(needs.cpu..).next()?.0),
        };
        Some((pool, dominant))
    }

    /// The nodes that offer the rarest of the named resources, if it is rare.
    pub fn rare(&self, needs: &Resources) -> Option<impl Iterator<Item = NodeId>> {
        let offers = needs.named.keys().map(|name| self.offerings.get(name.as_str()));
        let rarest = offers.min_by_key(|offering| offering.map_or(0, |it| it.nodes.len()))?;
        rarest.is_none_or(|it| self.is_rare(it)).then(|| rarest.into_iter().flat_map(|it| &it.nodes).copied())
    }

    /// The nodes that offer any of these resources that is rare.
    pub fn with_any_rare(&self, needs: &Resources) -> impl Iterator<Item = NodeId> {
        let needed = needs.named.iter().filter(|(_, amount)| **amount > 0);
        let offerings = needed.filter_map(|(name, _)| self.offerings.get(name.as_str()));
        offerings.filter(|it| self.is_rare(it)).flat_map(|it| &it.nodes).copied()
    }

    fn is_rare(&self, offering: &Offering) -> bool {
        offering.nodes.len() <= RARE && offering.nodes.len() < self.nodes
    }
}
