//! The head's allocation of nodes to jobs.
//!
//! If each job took any free CPU, every job would reach every node, and connections, workers and copies would all
//! grow as jobs times nodes. So submitters report their demand, and the allocator gives each job a fair share on as
//! few nodes as it can. It is never on a task's path, and saves nothing: a new head starts from the next reports.
//!
//! | File | Subject |
//! |---|---|
//! | `max_min` | how much each job should have |
//! | `partition` | on which nodes |
//! | `submitters` | who asks for it, and is told of it |

mod max_min;
mod partition;
mod submitters;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use partition::Partition;
use submitters::Submitters;

use crate::{Advice, JobDemand, JobId, Map, Member, NodeId, NodePool, Profile, Resources, Time, UNIT, Usage};

/// After each rebalancing the allocator pauses this long for each node and job, which bounds its part of the head's time.
const PAUSE_PER_MEMBER: Duration = Duration::from_micros(20);

/// Each idle node is offered to one waiting submitter this often.
const LEND_EVERY: Duration = Duration::from_millis(500);

/// A submitter is offered as many idle nodes at a time as it has been allocated, or this many if that is more.
const FEWEST_OFFERS: usize = 4;

/// A node is idle once so many heartbeats in a row have said so, since it was last offered.
const IDLE_AFTER_BEATS: u8 = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct Allocator {
    runners: Map<NodeId, RunnerState>,
    jobs: BTreeMap<JobId, Submitters>,
    pools: BTreeMap<NodePool, Partition>,
    /// Whether any input has changed since the last rebalancing.
    is_stale: bool,
    /// The jobs whose submitters, and the runners whose weights, may be out of date.
    jobs_to_update: BTreeSet<JobId>,
    runners_to_update: BTreeSet<NodeId>,
    next_rebalance: Time,
    next_lending: Time,
    /// When each waiting submitter was last offered a node. They take turns, since one may have no use for the offer.
    last_offers: Map<(NodeId, JobId), Time>,
}

#[derive(Clone, Debug)]
struct RunnerState {
    profile: Arc<Profile>,
    /// As of its last heartbeat.
    idle_cpu: u64,
    in_use: Resources,
    idle_beats: u8,
    told_weights: Vec<(JobId, u64)>,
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
        let (in_use, idle_beats, told_weights) = Default::default();
        let state =
            RunnerState { profile: profile.clone(), idle_cpu: offer.cpu, in_use, idle_beats, told_weights };
        self.runners.insert(node, state);
        self.is_stale = true;
    }

    /// The node has died or left, and with it any job whose driver it had.
    pub fn on_gone(&mut self, node: NodeId) {
        self.remove_runner(node);
        self.remove_job(JobId::of_driver(node));
        let jobs: Vec<_> =
            self.jobs.iter_mut().filter_map(|(&job, it)| it.remove(node).then_some(job)).collect();
        jobs.into_iter().for_each(|job| self.on_submitters_changed(job));
    }

    /// The node has a new connection, so it may have missed some advice.
    pub fn on_connected(&mut self, node: NodeId) {
        if let Some(runner) = self.runners.get_mut(&node) {
            runner.told_weights.clear();
            self.runners_to_update.insert(node);
        }
        self.jobs_to_update
            .extend(self.jobs.iter_mut().filter_map(|(&job, it)| it.forget_told(node).then_some(job)));
    }

    pub fn on_heartbeat(&mut self, node: NodeId, usage: &Usage) {
        if usage.draining.is_some() {
            self.remove_runner(node);
        } else if let Some(runner) = self.runners.get_mut(&node) {
            runner.idle_cpu = usage.idle_cpu.min(runner.profile.resources.cpu);
            runner.in_use.clone_from(&usage.resources_in_use);
            runner.idle_beats = if runner.idle_cpu > 0 { runner.idle_beats.saturating_add(1) } else { 0 };
        }
    }

    pub fn on_demand(&mut self, from: NodeId, mut report: JobDemand) {
        let (job, mut previous) = (report.job, std::mem::take(&mut report.previous));
        self.jobs.entry(job).or_default().on_demand(from, report);
        self.on_submitters_changed(job);
        // A task is cheapest on the node that submits it.
        previous.extend(self.runners.contains_key(&from).then_some(from));
        self.pools.values_mut().for_each(|partition| partition.prefer(job, &previous));
    }

    /// When [`Self::advise`] will next have something to do, other than to lend idle nodes.
    pub fn due(&self) -> Option<Time> {
        let has_news = self.is_stale || !self.jobs_to_update.is_empty() || !self.runners_to_update.is_empty();
        has_news.then_some(self.next_rebalance)
    }

    /// Returns what should be sent now, and to whom.
    pub fn advise(&mut self, now: Time) -> Vec<(NodeId, Advice)> {
        let mut advice = Vec::new();
        if self.due().is_some_and(|due| due <= now) {
            self.next_rebalance = now + PAUSE_PER_MEMBER * (self.runners.len() + self.jobs.len()) as u32;
            self.rebalance();
            self.update_runners(&mut advice);
            self.update_submitters(&mut advice);
        }
        if now >= self.next_lending {
            self.next_lending = now + LEND_EVERY;
            self.lend_idle_nodes(&mut advice, now);
        }
        advice
    }

    fn on_submitters_changed(&mut self, job: JobId) {
        let submitters = &self.jobs[&job];
        if submitters.is_empty() {
            return self.remove_job(job);
        }
        for (pool, ask) in submitters.asks() {
            if !self.pools.contains_key(pool) {
                self.pools.insert(pool.clone(), new_partition(pool, &self.runners));
            }
            self.pools.get_mut(pool).expect("it was just made").set_ask(job, ask);
        }
        self.jobs_to_update.insert(job);
        self.is_stale = true;
    }

    fn remove_runner(&mut self, node: NodeId) {
        if self.runners.remove(&node).is_some() {
            self.pools.values_mut().for_each(|partition| partition.remove_node(node));
            self.is_stale = true;
        }
    }

    fn remove_job(&mut self, job: JobId) {
        if self.jobs.remove(&job).is_some() {
            self.pools.values_mut().for_each(|partition| partition.remove_job(job));
            self.is_stale = true;
        }
    }

    fn rebalance(&mut self) {
        if !std::mem::take(&mut self.is_stale) {
            return;
        }
        self.pools.retain(|_, partition| {
            partition.rebalance(|node| self.runners[&node].idle_cpu);
            for (job, node) in partition.take_changes() {
                self.jobs_to_update.insert(job);
                self.runners_to_update.insert(node);
            }
            self.jobs.keys().any(|&job| partition.has_job(job))
        });
    }

    fn update_runners(&mut self, advice: &mut Vec<(NodeId, Advice)>) {
        for node in std::mem::take(&mut self.runners_to_update) {
            let Some(runner) = self.runners.get_mut(&node) else { continue };
            let weights = sums(self.pools.values().flat_map(|partition| partition.weights_on(node)));
            // A lone job has the whole node whatever its weight, so the runner need not hear of it.
            let weights = if weights.len() > 1 { weights.into_iter().collect() } else { Vec::new() };
            if weights != runner.told_weights {
                runner.told_weights = weights.clone();
                advice.push((node, Advice::Weights(weights)));
            }
        }
    }

    fn update_submitters(&mut self, advice: &mut Vec<(NodeId, Advice)>) {
        for job in std::mem::take(&mut self.jobs_to_update) {
            let Some(submitters) = self.jobs.get_mut(&job) else { continue };
            let mut allocation = sums(self.pools.values().flat_map(|partition| partition.grants_of(job)));
            // A submitter needs to know only how many tasks to keep there, and the fractions change far more often.
            allocation.values_mut().for_each(|cpu| *cpu = cpu.next_multiple_of(UNIT));
            let updates = submitters.updates(job, &allocation).into_iter();
            advice.extend(updates.map(|(node, update)| (node, Advice::Allocation(update))));
        }
    }

    /// A node may be idle although it is allocated: its job's driver has stalled, or the job asked for more than it can
    /// use. And a job's own nodes may be busy with another job's long tasks. Lending covers all such mistakes.
    fn lend_idle_nodes(&mut self, advice: &mut Vec<(NodeId, Advice)>, now: Time) {
        let waiting =
            self.jobs.iter().flat_map(|(&job, it)| it.waiting().map(move |submitter| (job, submitter)));
        let mut waiting: Vec<_> = waiting.collect();
        let still_waiting = waiting.iter().map(|&(job, (submitter, ..))| (submitter, job));
        self.last_offers =
            still_waiting.filter_map(|key| Some((key, *self.last_offers.get(&key)?))).collect();
        if waiting.is_empty() {
            return;
        }
        waiting.sort_by_cached_key(|&(job, (submitter, _, known))| {
            (self.last_offers.get(&(submitter, job)).copied(), known.values().sum::<u64>())
        });
        let mut waiting = VecDeque::from(waiting);
        let mut offers = BTreeMap::<(NodeId, JobId), Vec<NodeId>>::new();
        for (&node, runner) in self.runners.iter_mut().filter(|(_, it)| it.idle_beats >= IDLE_AFTER_BEATS) {
            let taker = waiting
                .iter()
                .position(|(_, (_, needs, known))| runner.could_start(needs) && !known.contains_key(&node));
            let Some(taker @ (job, (submitter, _, known))) = taker.and_then(|index| waiting.remove(index))
            else {
                continue;
            };
            let offered = offers.entry((submitter, job)).or_default();
            offered.push(node);
            runner.idle_beats = 0;
            if offered.len() < known.len().max(FEWEST_OFFERS) {
                waiting.push_back(taker);
            }
        }
        self.last_offers.extend(offers.keys().map(|&key| (key, now)));
        advice.extend(offers.into_iter().map(|((to, job), nodes)| (to, Advice::IdleNodes(job, nodes))));
    }
}

impl RunnerState {
    fn could_start(&self, needs: &Resources) -> bool {
        needs.cpu <= self.idle_cpu && self.profile.resources.has_named(needs, &self.in_use)
    }
}

fn new_partition(pool: &NodePool, runners: &Map<NodeId, RunnerState>) -> Partition {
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

fn sums<K: Ord>(amounts: impl Iterator<Item = (K, u64)>) -> BTreeMap<K, u64> {
    let mut sums = BTreeMap::new();
    amounts.for_each(|(key, amount)| *sums.entry(key).or_default() += amount);
    sums
}
