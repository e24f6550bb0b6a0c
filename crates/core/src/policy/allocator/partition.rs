//! Divides one pool of nodes between jobs, giving each its fair share on few nodes, and moving little.
//!
//! Every move costs a job a connection, a worker's start and a copy of its popular inputs. So shares may stray from
//! fair by a tenth, a job is first given the nodes that it has or had, and it keeps a node until another job wants it.
//!
//! Invariant: the grants on a node add up to no more than its capacity.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use smallvec::SmallVec;

use super::max_min::{Ask, fair_shares};
use crate::{JobId, Map, NodeId};

/// A share may be one part in this many above or below fair.
const TOLERANCE: u64 = 10;

#[derive(Clone, Debug, Default)]
pub(super) struct Partition {
    hosts: Map<NodeId, Host>,
    claims: Map<JobId, Claim>,
    capacity: u64,
    grants_made: u64,
    /// The grants that have changed since [`Self::take_changes`].
    changed: BTreeSet<(JobId, NodeId)>,
}

#[derive(Clone, Debug)]
struct Host {
    capacity: u64,
    free: u64,
    grants: SmallVec<[(JobId, u64); 2]>,
    /// The value of `grants_made` when a job was last added here.
    last_granted: u64,
}

#[derive(Clone, Debug)]
struct Claim {
    ask: Ask,
    /// What it should have.
    target: u64,
    granted: u64,
    nodes: BTreeSet<NodeId>,
    /// Nodes that it has lost, and that may still have its workers and inputs.
    past: BTreeSet<NodeId>,
}

/// The two steps of [`Partition::rebalance`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// Jobs below their targets take what is free, unused, or beyond the tolerance.
    UseSurplus,
    /// Jobs that are still short by more than the tolerance take from any job above its target.
    RelieveShortage,
}

impl Claim {
    /// Whether it would use more than its fair share.
    fn is_limited(&self) -> bool {
        self.ask.demand > self.target
    }

    fn ceiling(&self) -> u64 {
        (self.target + self.target / TOLERANCE).min(self.ask.demand.max(self.target))
    }

    fn wants_more(&self, step: Step) -> bool {
        match step {
            Step::UseSurplus => self.granted < self.target,
            Step::RelieveShortage => self.granted < self.target - self.target / TOLERANCE,
        }
    }

    fn can_give(&self, step: Step) -> u64 {
        match step {
            Step::UseSurplus if self.granted > self.ceiling() => self.granted - self.target,
            // It gives a little more than its surplus, or the taker would collect a sliver from every job.
            Step::RelieveShortage if self.granted > self.target => {
                self.granted - self.target + self.target / (2 * TOLERANCE)
            }
            _ => 0,
        }
    }

    /// How much of this room it takes: all if it can, so as to leave no sliver, and otherwise a worthwhile part.
    fn portion_of(&self, room: u64) -> u64 {
        let most = self.ceiling() - self.granted;
        if room <= most { room } else { (self.target - self.granted).max(self.target / TOLERANCE).min(most) }
    }

    /// The least is served first.
    fn fraction_granted(&self) -> u128 {
        (u128::from(self.granted) << 32) / u128::from(self.target.max(1))
    }
}

impl Partition {
    pub fn add_node(&mut self, node: NodeId, capacity: u64) {
        self.hosts.entry(node).or_insert_with(|| {
            self.capacity += capacity;
            Host { capacity, free: capacity, grants: SmallVec::new(), last_granted: 0 }
        });
    }

    pub fn remove_node(&mut self, node: NodeId) {
        let Some(host) = self.hosts.get(&node) else { return };
        self.capacity -= host.capacity;
        for (job, cpu) in host.grants.clone() {
            self.revoke(job, node, cpu);
        }
        self.hosts.remove(&node);
        self.claims.values_mut().for_each(|claim| _ = claim.past.remove(&node));
    }

    pub fn set_ask(&mut self, job: JobId, ask: Ask) {
        let (nodes, past) = Default::default();
        let claim = self.claims.entry(job).or_insert(Claim { ask, target: 0, granted: 0, nodes, past });
        let was_limited = claim.is_limited();
        claim.ask = ask;
        if claim.is_limited() != was_limited {
            self.changed.extend(claim.nodes.iter().map(|&node| (job, node)));
        }
    }

    /// Makes the job prefer these nodes, as if it had had them.
    pub fn prefer(&mut self, job: JobId, nodes: &[NodeId]) {
        if let Some(claim) = self.claims.get_mut(&job) {
            claim.past.extend(nodes.iter().filter(|node| !claim.nodes.contains(node)));
        }
    }

    pub fn remove_job(&mut self, job: JobId) {
        for (node, cpu) in self.grants_of(job).collect::<Vec<_>>() {
            self.revoke(job, node, cpu);
        }
        self.claims.remove(&job);
    }

    pub fn has_job(&self, job: JobId) -> bool {
        self.claims.contains_key(&job)
    }

    pub fn grants_of(&self, job: JobId) -> impl Iterator<Item = (NodeId, u64)> {
        let nodes = self.claims.get(&job).into_iter().flat_map(|claim| &claim.nodes);
        nodes.map(move |node| (*node, self.hosts[node].grant_of(job)))
    }

    /// How a node should divide its time. A job that asks for less than its fair share counts as if it had the whole
    /// node. Otherwise a job that makes one call at a time would wait long for each, because it asks for so little.
    pub fn weights_on(&self, node: NodeId) -> impl Iterator<Item = (JobId, u64)> {
        self.hosts.get(&node).into_iter().flat_map(|host| {
            let weight = |job, cpu| if self.claims[&job].is_limited() { cpu } else { host.capacity };
            host.grants.iter().map(move |&(job, cpu)| (job, weight(job, cpu)))
        })
    }

    pub fn take_changes(&mut self) -> BTreeSet<(JobId, NodeId)> {
        std::mem::take(&mut self.changed)
    }

    /// `idle_cpu` says how much of a node was idle at its last heartbeat.
    pub fn rebalance(&mut self, idle_cpu: impl Fn(NodeId) -> u64) {
        self.set_targets();
        for step in [Step::UseSurplus, Step::RelieveShortage] {
            self.grow_on_familiar_nodes(step);
            self.grow_on_new_nodes(step, &idle_cpu);
        }
    }

    fn set_targets(&mut self) {
        let claims: BTreeMap<_, _> = self.claims.iter_mut().collect();
        let asks: Vec<_> = claims.values().map(|claim| claim.ask).collect();
        let shares = fair_shares(self.capacity, &asks);
        let spare = self.capacity - shares.iter().sum::<u64>();
        // A job reports at once only when its demand doubles. So if there is room, it gets enough to last until then.
        let headroom = |&share| Ask { demand: share, weight: u64::max(share, 1) };
        let extras = fair_shares(spare, &shares.iter().map(headroom).collect::<Vec<_>>());
        for ((&job, claim), (share, extra)) in claims.into_iter().zip(shares.into_iter().zip(extras)) {
            let was_limited = claim.is_limited();
            claim.target = share + extra;
            if claim.is_limited() != was_limited {
                self.changed.extend(claim.nodes.iter().map(|&node| (job, node)));
            }
        }
    }

    /// The jobs that want more, with the neediest on top.
    fn takers(&self, step: Step) -> BinaryHeap<Reverse<(u128, JobId)>> {
        let takers = self.claims.iter().filter(|(_, claim)| claim.wants_more(step));
        takers.map(|(&job, claim)| Reverse((claim.fraction_granted(), job))).collect()
    }

    fn grow_on_familiar_nodes(&mut self, step: Step) {
        let mut takers = self.takers(step);
        while let Some(Reverse((_, job))) = takers.pop() {
            let Claim { nodes, past, .. } = &self.claims[&job];
            let with_room = nodes.iter().chain(past).copied().filter(|&node| self.room(node, step) > 0);
            for node in with_room.collect::<Vec<_>>() {
                if !self.claims[&job].wants_more(step) {
                    break;
                }
                self.take(job, node, step);
            }
        }
    }

    /// The neediest job takes the roomiest node, one node at a time.
    fn grow_on_new_nodes(&mut self, step: Step, idle_cpu: impl Fn(NodeId) -> u64) {
        let mut takers = self.takers(step);
        if takers.is_empty() {
            return;
        }
        // Free capacity is best, since nobody loses it. Among equals, a job loses the node that it has had least use of.
        let appeal = |this: &Self, node| {
            let (host, room) = (&this.hosts[&node], this.room(node, step));
            (room > 0).then(|| (room + host.free + idle_cpu(node), host.last_granted, node))
        };
        let mut nodes: BinaryHeap<_> = self.hosts.keys().filter_map(|&node| appeal(self, node)).collect();
        while let Some(listed @ (.., node)) = nodes.pop() {
            // Its holders may have given their surplus elsewhere since it was listed.
            if appeal(self, node) == Some(listed) {
                let Some(Reverse((_, job))) = takers.pop() else { return };
                let has_taken = self.take(job, node, step);
                let claim = &self.claims[&job];
                takers.extend(claim.wants_more(step).then(|| Reverse((claim.fraction_granted(), job))));
                if !has_taken {
                    continue;
                }
            }
            nodes.extend(appeal(self, node));
        }
    }

    fn room(&self, node: NodeId, step: Step) -> u64 {
        let Some(host) = self.hosts.get(&node) else { return 0 };
        host.free
            + host.grants.iter().map(|(job, cpu)| self.claims[job].can_give(step).min(*cpu)).sum::<u64>()
    }

    /// Gives the job some of the node's room, unless that would be a new node for too little. Returns whether it did.
    fn take(&mut self, job: JobId, node: NodeId, step: Step) -> bool {
        let (claim, host) = (&self.claims[&job], &self.hosts[&node]);
        let cpu = claim.portion_of(self.room(node, step));
        // What no job takes is used by those on the node, so it must be too little to matter to them either.
        let targets = host.grants.iter().map(|(holder, _)| &self.claims[holder]).filter(|it| it.is_limited());
        let smallest_target = targets.map(|it| it.target).fold(claim.target, u64::min);
        let is_sliver = cpu < (smallest_target / TOLERANCE).min(host.capacity / 2);
        if cpu == 0 || (is_sliver && !claim.nodes.contains(&node)) {
            return false;
        }
        let mut lacking = cpu.saturating_sub(host.free);
        for (holder, held) in host.grants.clone() {
            let given = self.claims[&holder].can_give(step).min(held).min(lacking);
            self.revoke(holder, node, given);
            lacking -= given;
        }
        self.grant(job, node, cpu);
        true
    }

    fn grant(&mut self, job: JobId, node: NodeId, cpu: u64) {
        let (claim, host) = (self.claims.get_mut(&job), self.hosts.get_mut(&node));
        let (claim, host) = claim.zip(host).expect("both are in the pool");
        match host.grants.iter_mut().find(|(holder, _)| *holder == job) {
            Some((_, held)) => *held += cpu,
            None => {
                self.grants_made += 1;
                host.last_granted = self.grants_made;
                host.grants.push((job, cpu));
                claim.nodes.insert(node);
                claim.past.remove(&node);
            }
        }
        host.free -= cpu;
        claim.granted += cpu;
        self.changed.insert((job, node));
    }

    fn revoke(&mut self, job: JobId, node: NodeId, cpu: u64) {
        if cpu == 0 {
            return;
        }
        let (claim, host) = (self.claims.get_mut(&job), self.hosts.get_mut(&node));
        let (claim, host) = claim.zip(host).expect("both are in the pool");
        let index = host.grants.iter().position(|(holder, _)| *holder == job).expect("it has a grant");
        host.grants[index].1 -= cpu;
        if host.grants[index].1 == 0 {
            host.grants.remove(index);
            claim.nodes.remove(&node);
            claim.past.insert(node);
        }
        host.free += cpu;
        claim.granted -= cpu;
        self.changed.insert((job, node));
    }
}

impl Host {
    fn grant_of(&self, job: JobId) -> u64 {
        self.grants.iter().find(|(holder, _)| *holder == job).map_or(0, |(_, cpu)| *cpu)
    }
}
