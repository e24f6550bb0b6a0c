//! The head's allocation of nodes to jobs.
//!
//! If each job took any free CPU, every job would reach every node, and connections, workers and copies would all
//! grow as jobs times nodes. So submitters report their demand, and the allocator gives each job a fair share on as
//! few nodes as it can. It is never on a task's path, and saves nothing: a new head starts from the next reports.
//!
//! | File | Subject |
//! |---|---|
//! | `max_min` | how much each job should have |
//! | `partition`, `claim` | on which nodes |
//! | `submitters` | who asks for it, and is told of it |
//! | `lending` | nodes that are idle all the same |

mod claim;
mod lending;
mod max_min;
mod partition;
mod submitters;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use max_min::{Ask, fair_shares};
use partition::Partition;
use submitters::Submitters;

use crate::{
    Advice, ClaimId, DemandReport, JobId, Map, Member, NodeId, NodePool, Profile, Resources, Time, UNIT,
    Usage,
};

/// After each rebalancing the allocator pauses this long for each node and claim, which bounds its part of the head's time.
const PAUSE_PER_MEMBER: Duration = Duration::from_micros(20);

const LEND_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(crate) struct Allocator {
    runners: Map<NodeId, RunnerUsage>,
    claims: BTreeMap<ClaimId, Submitters>,
    /// Only those that have a claim.
    pools: BTreeMap<NodePool, Partition>,
    /// The nodes that each submitter has excluded for a job, if any. One submitter's word holds for the whole job.
    excluded_by: BTreeMap<NodeId, Vec<(JobId, NodeId)>>,
    /// Whether any input has changed since the last rebalancing.
    is_stale: bool,
    /// Whether some job has said that an earlier head gave it nodes.
    has_predecessor: bool,
    /// The claims whose submitters, and the runners whose weights, may be out of date.
    claims_to_update: BTreeSet<ClaimId>,
    runners_to_update: BTreeSet<NodeId>,
    next_rebalance: Time,
    next_lending: Time,
}

#[derive(Clone, Debug)]
struct RunnerUsage {
    profile: Arc<Profile>,
    /// As of its last heartbeat.
    idle_cpu: u64,
    in_use: Resources,
    idle_beats: u8,
    /// The submitters that have had their turn to borrow it.
    offered_to: BTreeSet<(NodeId, ClaimId)>,
    told_weights: Vec<(JobId, u64)>,
}

impl RunnerUsage {
    fn new(profile: Arc<Profile>) -> Self {
        let (in_use, idle_beats, offered_to, told_weights) = Default::default();
        Self { idle_cpu: profile.resources.cpu, profile, in_use, idle_beats, offered_to, told_weights }
    }
}

impl Allocator {
    pub fn on_roster_line(&mut self, line: &Member) {
        let Member { peer, profile: Some(profile), verdict: None } = line else { return };
        let (node, offer) = (peer.incarnation.node, &profile.resources);
        if !offer.runs_tasks() || self.runners.contains_key(&node) {
            return;
        }
        for (_, partition) in self.pools.iter_mut().filter(|(pool, _)| pool.includes(offer)) {
            partition.add_node(node, capacity(offer));
        }
        self.runners.insert(node, RunnerUsage::new(profile.clone()));
        self.is_stale = true;
    }

    /// The node has died or left, and with it any job whose driver it had.
    pub fn on_gone(&mut self, node: NodeId) {
        self.remove_runner(node);
        self.set_excluded(node, Vec::new());
        let mut changed = Vec::new();
        for (claim, submitters) in &mut self.claims {
            if claim.job.driver() == node {
                *submitters = Submitters::default();
            } else if submitters.remove(node).is_none() {
                continue;
            }
            changed.push(claim.clone());
        }
        changed.into_iter().for_each(|claim| self.on_submitters_changed(claim));
    }

    /// What the node was last told, unless that was none.
    pub fn told_weights(&self, node: NodeId) -> Option<Advice> {
        let weights = &self.runners.get(&node)?.told_weights;
        (!weights.is_empty()).then(|| Advice::Weights(weights.clone()))
    }

    /// The node has a new connection, so it may have missed some advice.
    pub fn on_connected(&mut self, node: NodeId) {
        if let Some(runner) = self.runners.get_mut(&node) {
            runner.told_weights.clear();
            self.runners_to_update.insert(node);
        }
        let claims =
            self.claims.iter_mut().filter_map(|(claim, it)| it.forget_told(node).then(|| claim.clone()));
        self.claims_to_update.extend(claims);
    }

    pub fn on_heartbeat(&mut self, node: NodeId, usage: &Usage) {
        let in_force = usage.exclusions.iter().filter(|(_, left)| !left.is_zero());
        self.set_excluded(node, in_force.map(|(it, _)| (it.job, it.node)).collect());
        if usage.draining.is_some() {
            return self.remove_runner(node);
        }
        let Some(runner) = self.runners.get_mut(&node) else { return };
        let offer = &runner.profile.resources;
        runner.idle_cpu = usage.idle_cpu.min(offer.cpu);
        runner.in_use.clone_from(&usage.resources_in_use);
        runner.idle_beats = if runner.idle_cpu > 0 { runner.idle_beats.saturating_add(1) } else { 0 };
        for (pool, partition) in &mut self.pools {
            let occupied = usage.long_tasks.iter().map(|(job, held)| (*job, share_held(pool, held, offer)));
            self.is_stale |= partition.set_occupied(node, occupied);
        }
    }

    pub fn on_demand(&mut self, from: NodeId, mut report: DemandReport) {
        let (claim, mut previous) = (report.claim.clone(), std::mem::take(&mut report.previous));
        self.has_predecessor |= !previous.is_empty();
        self.claims.entry(claim.clone()).or_default().on_demand(from, report);
        self.on_submitters_changed(claim.clone());
        // A task is cheapest on the node that submits it.
        previous.extend(self.runners.contains_key(&from).then_some(from));
        if let Some(partition) = self.pools.get_mut(&claim.pool) {
            partition.prefer(claim.job, &previous);
        }
    }

    /// Whether jobs are running on an earlier head's allocation, which should stand until all have reported.
    pub fn has_predecessor(&self) -> bool {
        self.has_predecessor
    }

    /// When [`Self::advise`] will next have something to do, other than to lend idle nodes.
    pub fn due(&self) -> Option<Time> {
        let has_news =
            self.is_stale || !self.claims_to_update.is_empty() || !self.runners_to_update.is_empty();
        has_news.then_some(self.next_rebalance)
    }

    /// Returns what should be sent now, and to whom.
    pub fn advise(&mut self, now: Time) -> Vec<(NodeId, Advice)> {
        let mut advice = Vec::new();
        if self.due().is_some_and(|due| due <= now) {
            self.next_rebalance = now + PAUSE_PER_MEMBER * (self.runners.len() + self.claims.len()) as u32;
            if std::mem::take(&mut self.is_stale) {
                self.rebalance();
            }
            self.update_runners(&mut advice);
            self.update_submitters(&mut advice);
        }
        if now >= self.next_lending {
            self.next_lending = now + LEND_EVERY;
            let excluded = self.excluded();
            advice.extend(lending::lend_idle_nodes(&mut self.runners, &mut self.claims, &excluded, now));
        }
        advice
    }

    fn on_submitters_changed(&mut self, claim: ClaimId) {
        let new = || new_partition(&claim.pool, &self.runners);
        let (submitters, partition) =
            (&self.claims[&claim], self.pools.entry(claim.pool.clone()).or_insert_with(new));
        if submitters.is_empty() {
            partition.remove_job(claim.job);
            self.claims.remove(&claim);
        } else {
            partition.set_ask(claim.job, submitters.ask());
            self.claims_to_update.insert(claim);
        }
        self.is_stale = true;
    }

    fn excluded(&self) -> BTreeSet<(JobId, NodeId)> {
        self.excluded_by.values().flatten().copied().collect()
    }

    fn set_excluded(&mut self, submitter: NodeId, excluded: Vec<(JobId, NodeId)>) {
        self.is_stale |= self.excluded_by.remove(&submitter).unwrap_or_default() != excluded;
        if !excluded.is_empty() {
            self.excluded_by.insert(submitter, excluded);
        }
    }

    pub fn remove_runner(&mut self, node: NodeId) {
        if self.runners.remove(&node).is_some() {
            self.pools.values_mut().for_each(|partition| partition.remove_node(node));
            self.is_stale = true;
        }
    }

    fn rebalance(&mut self) {
        self.limit_to_fair_cpu();
        let excluded = self.excluded();
        self.pools.retain(|pool, partition| {
            partition.set_excluded(excluded.clone());
            partition.rebalance(|node| self.runners[&node].idle_cpu);
            for (job, node) in partition.take_changes() {
                self.claims_to_update.insert(ClaimId { job, pool: pool.clone() });
                self.runners_to_update.insert(node);
            }
            self.claims.keys().any(|claim| claim.pool == *pool)
        });
    }

    /// The tasks of every pool use the same CPUs. So a job that is alone in a pool must not have all its nodes, if
    /// that would give it more than its fair share of CPU.
    fn limit_to_fair_cpu(&mut self) {
        let Some(capacity) = self.pools.get(&NodePool::Cpu).map(Partition::capacity) else { return };
        let mut jobs = BTreeMap::<JobId, Ask>::new();
        for (claim, submitters) in &self.claims {
            jobs.entry(claim.job).or_insert(Ask { demand: 0, ..submitters.ask() }).demand += submitters.cpu();
        }
        let shares = fair_shares(capacity, &jobs.values().copied().collect::<Vec<_>>());
        let shares: Map<_, _> =
            jobs.iter().zip(shares).map(|((&job, ask), fair)| (job, (fair, ask.demand))).collect();
        for (claim, submitters) in &self.claims {
            let (fair, wanted) = shares[&claim.job];
            // The pool of CPUs is fair by itself to a job that uses no other.
            let is_exempt =
                submitters.cpu() == 0 || (claim.pool == NodePool::Cpu && submitters.cpu() == wanted);
            let limit = match fair < wanted && !is_exempt {
                true => (u128::from(submitters.ask().demand) * u128::from(fair) / u128::from(wanted)) as u64,
                false => u64::MAX,
            };
            self.pools.get_mut(&claim.pool).expect("it has a claim").set_limit(claim.job, limit.max(1));
        }
    }

    fn update_runners(&mut self, advice: &mut Vec<(NodeId, Advice)>) {
        for node in std::mem::take(&mut self.runners_to_update) {
            let Some(runner) = self.runners.get_mut(&node) else { continue };
            let mut weights = BTreeMap::<JobId, u64>::new();
            let using_cpu = self.pools.iter().filter(|(pool, _)| **pool != NodePool::Workers);
            for (job, weight) in using_cpu.flat_map(|(_, partition)| partition.weights_on(node)) {
                weights.entry(job).and_modify(|most| *most = weight.max(*most)).or_insert(weight);
            }
            // A lone job has the whole node whatever its weight, so the runner need not hear of it.
            let weights = if weights.len() > 1 { weights.into_iter().collect() } else { Vec::new() };
            if weights != runner.told_weights {
                runner.told_weights = weights.clone();
                advice.push((node, Advice::Weights(weights)));
            }
        }
    }

    fn update_submitters(&mut self, advice: &mut Vec<(NodeId, Advice)>) {
        for claim in std::mem::take(&mut self.claims_to_update) {
            let Some(submitters) = self.claims.get_mut(&claim) else { continue };
            // A submitter needs to know only how many tasks to keep there, and the fractions change far more often.
            let grants = self.pools[&claim.pool].grants_of(claim.job);
            let allocation = grants.map(|(node, share)| (node, share.next_multiple_of(UNIT))).collect();
            let updates = submitters.updates(&claim, &allocation).into_iter();
            advice.extend(updates.map(|(node, update)| (node, Advice::Allocation(update))));
        }
    }
}

fn new_partition(pool: &NodePool, runners: &Map<NodeId, RunnerUsage>) -> Partition {
    let mut partition = Partition::default();
    let offers = runners.iter().map(|(&node, runner)| (node, &runner.profile.resources));
    offers
        .filter(|(_, offer)| pool.includes(offer))
        .for_each(|(node, offer)| partition.add_node(node, capacity(offer)));
    partition
}

/// A node with no CPUs can still run the tasks that need only its other resources.
pub(super) fn capacity(offer: &Resources) -> u64 {
    if offer.cpu > 0 { offer.cpu } else { UNIT }
}

/// The share of a node that these resources amount to, for the tasks of this pool.
fn share_held(pool: &NodePool, held: &Resources, offer: &Resources) -> u64 {
    match pool {
        NodePool::Cpu | NodePool::Wide(_) => held.cpu,
        NodePool::Workers => 0,
        NodePool::Offering(name) => {
            let (held, offered) = (u128::from(held.amount(name)), u128::from(offer.amount(name)));
            (held.min(offered) * u128::from(capacity(offer)) / offered.max(1)) as u64
        }
    }
}
