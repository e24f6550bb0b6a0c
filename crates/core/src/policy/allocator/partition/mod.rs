//! Divides one pool of nodes between jobs, giving each its fair share on few nodes, and moving little.
//!
//! Every move costs a job a connection, a worker's start and a copy of its popular inputs. So shares may stray from
//! fair by a tenth, a job is first given the nodes that it has or had, and it keeps a node until another job wants it.
//!
//! What long tasks occupy cannot be moved. It counts toward their job's share, whether or not it was allocated.
//!
//! Invariant: what jobs hold of a node, and what is free, add up to its capacity.

mod sites;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use smallvec::SmallVec;

use super::claim::{Claim, Step, TOLERANCE, TOLERANCE_BETWEEN_ACCOUNTS};
use super::max_min::{Ask, fair_shares, shares_by_account};
use crate::{JobId, JobTerms, Map, NodeId, UNIT};

/// A job's target is up to this much more than its long tasks occupy, so that its other tasks are not stuck behind them.
/// A job that is over its fair share gets that only if it is spare, or it would start one more long task after another.
const BESIDE_LONG_TASKS: u64 = UNIT / 16;

/// A grant is a sliver if it is less than this, and its job has [`SLIVERS_PER_GRANT`] times as much on another node.
/// In a crowd, where all of a job's grants are small, it keeps them.
const SLIVER: u64 = UNIT / 16;
const SLIVERS_PER_GRANT: u64 = 8;

/// A job remembers so many nodes for each that it has had at one time, or for each of a few. Otherwise every job would come to list every node.
const PAST_NODES_PER_NODE: usize = 4;
const FEW_NODES: usize = 16;

type Takers = BinaryHeap<Reverse<(u128, JobId)>>;

#[derive(Clone, Debug, Default)]
pub(super) struct Partition {
    hosts: Map<NodeId, Host>,
    /// How many nodes each site has.
    by_site: BTreeMap<Arc<str>, usize>,
    claims: Map<JobId, Claim>,
    /// A job is given nothing on a node that it has excluded.
    excluded: BTreeSet<(JobId, NodeId)>,
    capacity: u64,
    grants_made: u64,
    /// The grants that have changed since [`Self::take_changes`].
    changed: BTreeSet<(JobId, NodeId)>,
}

#[derive(Clone, Debug)]
struct Host {
    site: Arc<str>,
    capacity: u64,
    free: u64,
    grants: SmallVec<[Grant; 2]>,
    /// What each job should have here, beyond its grant, as other jobs' expiring parts come free.
    awaited: BTreeMap<JobId, u64>,
    /// The value of `grants_made` when a job was last added here.
    last_granted: u64,
}

/// `expiring <= occupied <= held`, and `held` is not zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Grant {
    job: JobId,
    held: u64,
    /// The part that the job's long tasks are using.
    occupied: u64,
    /// The part of that which it loses as they end. It is not told of this part, so it starts no more tasks in it.
    expiring: u64,
}

impl Partition {
    pub fn add_node(&mut self, node: NodeId, capacity: u64, site: &Arc<str>) {
        self.hosts.entry(node).or_insert_with(|| {
            *self.by_site.entry(site.clone()).or_default() += 1;
            self.capacity += capacity;
            Host {
                site: site.clone(),
                capacity,
                free: capacity,
                grants: SmallVec::new(),
                awaited: BTreeMap::new(),
                last_granted: 0,
            }
        });
    }

    pub fn remove_node(&mut self, node: NodeId) {
        let Some(host) = self.hosts.get(&node) else { return };
        self.capacity -= host.capacity;
        host.grants.clone().into_iter().for_each(|grant| self.set(node, Grant::none(grant.job)));
        let Host { site, awaited, .. } = self.hosts.remove(&node).expect("it was just found");
        self.by_site.entry(site).and_modify(|count| *count -= 1);
        self.by_site.retain(|_, count| *count > 0);
        for job in awaited.into_keys() {
            self.update_claim(job, |claim| _ = claim.awaited.remove(&node));
            self.changed.insert((job, node));
        }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    /// A higher tier has taken some of the node, or has given it back. Returns whether that is news.
    pub fn set_capacity(&mut self, node: NodeId, capacity: u64) -> bool {
        let Some(host) = self.hosts.get(&node).filter(|host| host.capacity != capacity) else { return false };
        let held = host.capacity - host.free;
        let shrink = |amount: u64| amount * capacity.min(held) / held;
        for Grant { job, held, occupied, expiring } in host.grants.clone() {
            let [held, occupied, expiring] = [held, occupied, expiring].map(shrink);
            self.set(node, Grant { job, held, occupied, expiring });
        }
        let host = self.hosts.get_mut(&node).expect("it was just found");
        self.capacity = self.capacity + capacity - host.capacity;
        (host.free, host.capacity) = (host.free + capacity - host.capacity, capacity);
        true
    }

    pub fn free_on(&self, node: NodeId) -> u64 {
        self.hosts.get(&node).map_or(0, |host| host.free)
    }

    /// Takes about this much from the jobs on such nodes, and has none prefer those. Returns whether it took any.
    pub fn vacate(&mut self, amount: u64, is_unwanted: impl Fn(NodeId) -> bool) -> bool {
        let hosts = self.hosts.iter().filter(|(node, host)| !host.grants.is_empty() && is_unwanted(**node));
        let grants = hosts.flat_map(|(&node, host)| host.grants.iter().map(move |&grant| (node, grant)));
        let mut taken = 0;
        for (node, grant) in grants.filter(|(_, grant)| grant.occupied == 0).collect::<Vec<_>>() {
            if taken + grant.held.min(self.claims[&grant.job].ask.demand) <= amount {
                taken += grant.held;
                self.set(node, Grant::none(grant.job));
            }
        }
        self.claims.values_mut().for_each(|claim| claim.past.retain(|&node| !is_unwanted(node)));
        taken > 0
    }

    pub fn set_ask(&mut self, job: JobId, ask: Ask) {
        self.claims.entry(job).or_insert_with(|| Claim::new(ask));
        self.update_claim(job, |claim| claim.ask = ask);
    }

    pub fn set_terms(&mut self, job: JobId, terms: &JobTerms) {
        self.update_claim(job, |claim| claim.terms.clone_from(terms));
    }

    pub fn set_limit(&mut self, job: JobId, limit: u64) {
        self.update_claim(job, |claim| claim.limit = limit);
    }

    /// Makes the job prefer these nodes, as if it had had them.
    pub fn prefer(&mut self, job: JobId, nodes: &[NodeId]) {
        if let Some(claim) = self.claims.get_mut(&job) {
            claim.past.extend(nodes.iter().filter(|node| !claim.nodes.contains(node)));
        }
    }

    pub fn set_excluded(&mut self, excluded: BTreeSet<(JobId, NodeId)>) {
        for &(job, node) in &excluded {
            if self.claims.get(&job).is_some_and(|claim| claim.nodes.contains(&node)) {
                let occupied = self.hosts[&node].grant_of(job).occupied;
                self.set(node, Grant { job, held: occupied, occupied, expiring: occupied });
            }
        }
        self.excluded = excluded;
    }

    pub fn remove_job(&mut self, job: JobId) {
        let nodes = self.claims.get(&job).map(|claim| claim.nodes.clone()).unwrap_or_default();
        nodes.into_iter().for_each(|node| self.set(node, Grant::none(job)));
        self.set_awaited(job, BTreeMap::new());
        self.claims.remove(&job);
    }

    /// Records how much of a node each job's long tasks occupy. Returns whether that is news.
    pub fn set_occupied(&mut self, node: NodeId, by_job: impl Iterator<Item = (JobId, u64)>) -> bool {
        let Some(host) = self.hosts.get(&node) else { return false };
        let (before, mut left) = (host.grants.clone(), host.capacity);
        let mut occupied = BTreeMap::new();
        for (job, amount) in by_job.filter(|(job, amount)| *amount > 0 && self.claims.contains_key(job)) {
            *occupied.entry(job).or_default() += amount.min(left);
            left -= amount.min(left);
        }
        for grant in &before {
            let occupied = grant.occupied.min(occupied.get(&grant.job).copied().unwrap_or(0));
            let expired = grant.expiring.min(grant.occupied - occupied);
            let (held, expiring) = (grant.held - expired, grant.expiring - expired);
            self.set(node, Grant { job: grant.job, held, occupied, expiring });
        }
        for (&job, &amount) in &occupied {
            let grant = self.hosts[&node].grant_of(job);
            let (held, unallocated) = (grant.held.max(amount), amount.saturating_sub(grant.held));
            self.make_room(node, unallocated, |_, other| if other.job == job { 0 } else { u64::MAX });
            self.set(node, Grant { job, held, occupied: amount, expiring: grant.expiring + unallocated });
        }
        self.hosts[&node].grants != before
    }

    /// Where the job should start tasks.
    pub fn grants_of(&self, job: JobId) -> impl Iterator<Item = (NodeId, u64)> {
        let nodes = self.claims.get(&job).into_iter().flat_map(|claim| claim.nodes.union(&claim.awaited));
        let share = move |host: &Host| host.grant_of(job).usable() + host.awaited_by(job);
        nodes.map(move |node| (*node, share(&self.hosts[node]))).filter(|(_, share)| *share > 0)
    }

    /// How a node should divide its time. A job that asks for less than its fair share counts as if it had the whole
    /// node. Otherwise a job that makes one call at a time would wait long for each, because it asks for so little.
    pub fn weights_on(&self, node: NodeId) -> impl Iterator<Item = (JobId, u64)> {
        self.hosts.get(&node).into_iter().flat_map(move |host| {
            let awaited: u64 = host.awaited.values().sum();
            let waiting = host.awaited.keys().map(|&job| host.grant_of(job)).filter(|grant| grant.held == 0);
            host.grants.iter().copied().chain(waiting).map(move |Grant { job, held, expiring, .. }| {
                // What one job awaits counts as its own already, or a job would be favoured for being over its share.
                let due = held + host.awaited_by(job) - awaited.min(expiring);
                (job, if self.claims[&job].is_limited() { due.max(1) } else { host.capacity })
            })
        })
    }

    pub fn take_changes(&mut self) -> BTreeSet<(JobId, NodeId)> {
        std::mem::take(&mut self.changed)
    }

    /// `idle_cpu` says how much of a node was idle at its last heartbeat.
    pub fn rebalance(&mut self, idle_cpu: impl Fn(NodeId) -> u64) {
        self.set_targets();
        if self.by_site.len() > 1 {
            self.grow_by_site(&idle_cpu);
        }
        for step in [Step::UseSurplus, Step::RelieveShortage] {
            self.grow(step, None, |_| true, &idle_cpu);
        }
        for job in self.claims.keys().copied().collect::<Vec<_>>() {
            self.give_up_slivers(job);
            self.set_awaited(job, self.to_await(job));
        }
    }

    /// A job queues tasks wherever it has a grant, and they get turns in proportion to it. On a sliver they would wait
    /// far longer than on the job's other nodes. A job that is not limited has full weight on any grant.
    fn give_up_slivers(&mut self, job: JobId) {
        let claim = &self.claims[&job];
        if !claim.is_limited() {
            return;
        }
        let grants = || claim.nodes.iter().map(|node| (*node, self.hosts[node].grant_of(job)));
        let largest = grants().map(|(_, it)| it.held - it.occupied).max().unwrap_or(0);
        let least = SLIVER.min(largest / SLIVERS_PER_GRANT);
        let slivers: Vec<_> = grants().filter(|(_, it)| it.held < least && it.occupied == 0).collect();
        slivers.into_iter().for_each(|(node, _)| self.set(node, Grant::none(job)));
    }

    /// A job that long tasks keep from its share must have tasks queued behind them. Otherwise their own job would replace
    /// each as it ended, before the head had heard of that.
    fn to_await(&self, job: JobId) -> BTreeMap<NodeId, u64> {
        let claim = &self.claims[&job];
        let mut lacking = claim.deserved.saturating_sub(claim.held.max(claim.target));
        let mut awaited = BTreeMap::new();
        for &node in claim.nodes.iter().chain(&claim.past) {
            if lacking <= claim.deserved / TOLERANCE {
                break;
            }
            let others = self.hosts.get(&node).into_iter().flat_map(|host| &host.grants);
            let amount = others.filter(|it| it.job != job).map(|it| it.expiring).sum::<u64>().min(lacking);
            if amount > 0 && !self.excluded.contains(&(job, node)) {
                awaited.insert(node, amount);
                lacking -= amount;
            }
        }
        awaited
    }

    fn set_awaited(&mut self, job: JobId, awaited: BTreeMap<NodeId, u64>) {
        let Some(claim) = self.claims.get_mut(&job) else { return };
        let before = std::mem::replace(&mut claim.awaited, awaited.keys().copied().collect());
        for &node in before.union(&claim.awaited) {
            let (host, after) = (self.hosts.get_mut(&node).expect("it is in the pool"), awaited.get(&node));
            if host.awaited.get(&job) != after {
                host.awaited.remove(&job);
                host.awaited.extend(after.map(|&amount| (job, amount)));
                self.changed.insert((job, node));
            }
        }
    }

    fn set_targets(&mut self) {
        let mut jobs: Vec<_> = self.claims.keys().copied().collect();
        jobs.sort_unstable();
        let claims = || jobs.iter().map(|job| &self.claims[job]);
        let asks: Vec<_> = claims().map(|it| Ask { demand: it.ask.demand.min(it.limit), ..it.ask }).collect();
        let floor =
            |it: &Claim| it.occupied + it.ask.demand.saturating_sub(it.occupied).clamp(1, BESIDE_LONG_TASKS);
        let floors: Vec<_> = claims().map(|it| if it.occupied > 0 { floor(it) } else { 0 }).collect();
        let terms: Vec<_> = claims().map(|it| &it.terms).collect();
        let shares = shares_by_account(&floors, self.capacity, &asks, &terms);

        // A job reports at once only when its demand doubles. So if there is room, it gets enough to last until then.
        let headroom = |(it, &share): (&Claim, &u64)| Ask {
            demand: share.min(it.ask.demand).min(it.limit.saturating_sub(share)),
            weight: share.max(1),
        };
        let spare = self.capacity.saturating_sub(shares.iter().sum());
        let extras = fair_shares(spare, &claims().zip(&shares).map(headroom).collect::<Vec<_>>());

        let deserved = shares_by_account(&vec![0; jobs.len()], self.capacity, &asks, &terms);
        // An idle driver asks for one unit.
        let mut busy = claims().filter(|it| it.ask.demand > 1).map(|it| &it.terms.account);
        let has_rivals = busy.next().is_some_and(|first| busy.any(|other| other != first));
        let tolerance = if has_rivals && spare == 0 { TOLERANCE_BETWEEN_ACCOUNTS } else { TOLERANCE };
        for (index, &job) in jobs.iter().enumerate() {
            let (deserved, occupied) = (deserved[index], self.claims[&job].occupied);
            let is_satisfied = deserved >= asks[index].demand;
            self.update_claim(job, |claim| {
                (claim.target, claim.headroom) = (shares[index] + extras[index], extras[index]);
                (claim.deserved, claim.tolerance) = (deserved, tolerance);
                claim.deserves_room = is_satisfied || occupied < deserved;
            });
            if !is_satisfied && occupied > deserved + deserved / TOLERANCE {
                self.expire_occupied(job);
            }
        }
    }

    /// The job's long tasks alone exceed its share. If it replaced each as it ended, it would stay over for ever.
    fn expire_occupied(&mut self, job: JobId) {
        for node in self.claims[&job].nodes.clone() {
            let grant = self.hosts[&node].grant_of(job);
            self.set(node, Grant { expiring: grant.occupied, ..grant });
        }
    }

    /// The jobs that want more, with the neediest on top.
    fn takers(&self, step: Step, may_take: impl Fn(JobId) -> bool) -> Takers {
        let takers = self.claims.iter().filter(|(job, claim)| claim.wants_more(step) && may_take(**job));
        takers.map(|(&job, claim)| Reverse((claim.fraction_of_target(), job))).collect()
    }

    /// Lets these jobs grow in one site, or anywhere.
    fn grow(
        &mut self,
        step: Step,
        site: Option<&str>,
        may_take: impl Fn(JobId) -> bool,
        idle_cpu: impl Fn(NodeId) -> u64,
    ) {
        self.grow_on_familiar_nodes(step, site, self.takers(step, &may_take));
        self.grow_on_new_nodes(step, site, self.takers(step, &may_take), idle_cpu);
    }

    fn grow_on_familiar_nodes(&mut self, step: Step, site: Option<&str>, mut takers: Takers) {
        while let Some(Reverse((_, job))) = takers.pop() {
            let Claim { nodes, past, .. } = &self.claims[&job];
            let with_room = nodes
                .iter()
                .chain(past)
                .copied()
                .filter(|&node| self.room(node, step) > 0 && !self.excluded.contains(&(job, node)))
                .filter(|node| self.hosts[node].is_in(site));
            for node in with_room.collect::<Vec<_>>() {
                if !self.claims[&job].wants_more(step) {
                    break;
                }
                self.take(job, node, step);
            }
        }
    }

    /// The neediest job takes the roomiest node, one node at a time.
    fn grow_on_new_nodes(
        &mut self,
        step: Step,
        site: Option<&str>,
        mut takers: Takers,
        idle_cpu: impl Fn(NodeId) -> u64,
    ) {
        if takers.is_empty() {
            return;
        }
        // Free capacity is best, since nobody loses it. Among equals, a job loses the node that it has had least use of.
        let appeal = |this: &Self, node| {
            let (host, room) = (&this.hosts[&node], this.room(node, step));
            (room > 0).then(|| (room + host.free + idle_cpu(node), host.last_granted, node))
        };
        let hosts = self.hosts.iter().filter(|(_, host)| host.is_in(site));
        let mut nodes: BinaryHeap<_> = hosts.filter_map(|(&node, _)| appeal(self, node)).collect();
        while let Some(listed @ (.., node)) = nodes.pop() {
            // Its holders may have given their surplus elsewhere since it was listed.
            if appeal(self, node) == Some(listed) {
                if takers.is_empty() {
                    return;
                }
                let Some(job) = self.pop_taker(&mut takers, node) else { continue };
                let has_taken = self.take(job, node, step);
                let claim = &self.claims[&job];
                takers.extend(claim.wants_more(step).then(|| Reverse((claim.fraction_of_target(), job))));
                if !has_taken {
                    continue;
                }
            }
            nodes.extend(appeal(self, node));
        }
    }

    /// The neediest job that has not excluded the node.
    fn pop_taker(&self, takers: &mut Takers, node: NodeId) -> Option<JobId> {
        let mut passed_over = Vec::new();
        while takers.peek().is_some_and(|&Reverse((_, job))| self.excluded.contains(&(job, node))) {
            passed_over.extend(takers.pop());
        }
        let taker = takers.pop().map(|Reverse((_, job))| job);
        takers.extend(passed_over);
        taker
    }

    fn room(&self, node: NodeId, step: Step) -> u64 {
        let Some(host) = self.hosts.get(&node) else { return 0 };
        let givable = |grant: &Grant| self.claims[&grant.job].can_give(step).min(grant.held - grant.occupied);
        host.free + host.grants.iter().map(givable).sum::<u64>()
    }

    /// Gives the job some of the node's room, unless that would be a new node for too little and the job can do
    /// without. Returns whether it did.
    fn take(&mut self, job: JobId, node: NodeId, step: Step) -> bool {
        let (claim, host) = (&self.claims[&job], &self.hosts[&node]);
        let portion = claim.portion_of(self.room(node, step));
        // What no job takes is used by those on the node, so it must be too little to matter to them either.
        let users = host.grants.iter().map(|grant| &self.claims[&grant.job]).filter(|it| it.is_limited());
        let smallest_target = users.map(|it| it.target).fold(claim.target, u64::min);
        let is_sliver = portion < (smallest_target / claim.tolerance).min(host.capacity / 2);
        let can_do_without = step == Step::UseSurplus;
        if portion == 0 || (is_sliver && can_do_without && !claim.nodes.contains(&node)) {
            return false;
        }
        let grant = host.grant_of(job);
        self.make_room(node, portion, |holder, _| holder.can_give(step));
        self.set(node, Grant { held: grant.held + portion, ..grant });
        true
    }

    /// Frees this much of a node, taking no more from each holder than `can_give` says, and nothing that is occupied.
    fn make_room(&mut self, node: NodeId, amount: u64, can_give: impl Fn(&Claim, &Grant) -> u64) {
        for grant in self.hosts[&node].grants.clone() {
            let lacking = amount.saturating_sub(self.hosts[&node].free);
            let given =
                can_give(&self.claims[&grant.job], &grant).min(grant.held - grant.occupied).min(lacking);
            self.set(node, Grant { held: grant.held - given, ..grant });
        }
    }

    /// Replaces a job's grant on a node, and keeps every sum and index in step.
    fn set(&mut self, node: NodeId, after: Grant) {
        let (claim, host) = (self.claims.get_mut(&after.job), self.hosts.get_mut(&node));
        let (claim, host) = claim.zip(host).expect("both are in the pool");
        let before = host.grant_of(after.job);
        if before == after {
            return;
        }
        host.free = host.free + before.held - after.held;
        claim.held = claim.held - before.held + after.held;
        claim.occupied = claim.occupied - before.occupied + after.occupied;
        match host.grants.iter().position(|grant| grant.job == after.job) {
            Some(index) if after.held > 0 => host.grants[index] = after,
            Some(index) => {
                host.grants.remove(index);
                claim.nodes.remove(&node);
                if claim.past.len() >= PAST_NODES_PER_NODE * claim.most_nodes.max(FEW_NODES) {
                    claim.past.pop_first();
                }
                claim.past.insert(node);
            }
            None => {
                self.grants_made += 1;
                host.last_granted = self.grants_made;
                host.grants.push(after);
                claim.nodes.insert(node);
                claim.most_nodes = claim.most_nodes.max(claim.nodes.len());
                claim.past.remove(&node);
            }
        }
        if (before.held, before.expiring) != (after.held, after.expiring) {
            self.changed.insert((after.job, node));
        }
    }

    /// Whether a job is limited decides its weights, so its nodes must hear when that changes.
    fn update_claim(&mut self, job: JobId, change: impl FnOnce(&mut Claim)) {
        let claim = self.claims.get_mut(&job).expect("the job is in the pool");
        let was_limited = claim.is_limited();
        change(claim);
        if claim.is_limited() != was_limited {
            self.changed.extend(claim.nodes.union(&claim.awaited).map(|&node| (job, node)));
        }
    }
}

impl Host {
    fn is_in(&self, site: Option<&str>) -> bool {
        site.is_none_or(|site| *site == *self.site)
    }

    fn awaited_by(&self, job: JobId) -> u64 {
        self.awaited.get(&job).copied().unwrap_or(0)
    }

    fn grant_of(&self, job: JobId) -> Grant {
        self.grants.iter().find(|grant| grant.job == job).copied().unwrap_or(Grant::none(job))
    }
}

impl Grant {
    fn none(job: JobId) -> Self {
        Self { job, held: 0, occupied: 0, expiring: 0 }
    }

    fn usable(self) -> u64 {
        self.held - self.expiring
    }
}

#[cfg(test)]
mod tests;
