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
//! | `whereabouts` | which site its driver is in |
//! | `submitters` | who asks for it, and is told of it |
//! | `lending` | nodes that are idle all the same |
//! | `tiers` | what each priority leaves for the next |
//! | `quotas` | how much of an account's cap each node may use |
//! | `standing` | what people are told of all this |

mod claim;
mod lending;
mod max_min;
mod partition;
mod quotas;
mod standing;
mod submitters;
mod tiers;
mod whereabouts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use max_min::{Ask, capped, shares_by_account};
use partition::Partition;
use quotas::{Allocated, Quotas};
use submitters::Submitters;
use tiers::RecentUse;
use whereabouts::Whereabouts;

use crate::{
    Accounts, Advice, CapUse, ClaimId, DemandReport, JobId, JobTerms, Map, Member, NodeId, NodePool,
    Priority, Profile, Resources, Time, UNIT, Usage,
};

/// After each rebalancing the allocator pauses this long for each node and claim, which bounds its part of the head's time.
const PAUSE_PER_MEMBER: Duration = Duration::from_micros(20);

const LEND_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(crate) struct Allocator {
    runners: Map<NodeId, RunnerUsage>,
    claims: BTreeMap<ClaimId, Submitters>,
    /// The claims on which each node has reported. Some may have ended since.
    claims_by_submitter: Map<NodeId, BTreeSet<ClaimId>>,
    /// By tier and pool. Only those that have a claim.
    pools: BTreeMap<(Priority, NodePool), Partition>,
    /// If there are too many priorities, the tier that has all the lowest.
    lowest_tier: Option<Priority>,
    accounts: Arc<Accounts>,
    quotas: Quotas,
    whereabouts: Whereabouts,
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
    running: Vec<(JobId, u64)>,
    recent_use: RecentUse,
    /// The submitters that have had their turn to borrow it.
    offered_to: BTreeSet<(NodeId, ClaimId)>,
    told_weights: Vec<(JobId, u64)>,
}

impl RunnerUsage {
    fn new(profile: Arc<Profile>) -> Self {
        let (in_use, idle_beats, running, recent_use, offered_to, told_weights) = Default::default();
        Self {
            idle_cpu: profile.resources.cpu,
            profile,
            in_use,
            idle_beats,
            running,
            recent_use,
            offered_to,
            told_weights,
        }
    }
}

impl Allocator {
    pub fn accounts(&self) -> &Arc<Accounts> {
        &self.accounts
    }

    pub fn set_accounts(&mut self, accounts: Arc<Accounts>) {
        (self.accounts, self.quotas.is_stale) = (accounts, true);
        self.review_claims();
    }

    pub fn on_caps(&mut self, node: NodeId, uses: &[CapUse]) {
        // Until every node has reported, a new head does not know how much of a cap is left.
        self.has_predecessor |= !uses.is_empty() && self.next_rebalance == Time::default();
        self.quotas.on_report(node, uses);
    }

    pub fn on_roster_line(&mut self, line: &Member) {
        let Member { peer, profile: Some(profile), verdict: None } = line else { return };
        let (node, offer) = (peer.incarnation.node, &profile.resources);
        self.whereabouts.add(node, peer.address.ip(), &profile.site);
        if !offer.runs_tasks() || self.runners.contains_key(&node) {
            return;
        }
        for (_, partition) in self.pools.iter_mut().filter(|((_, pool), _)| pool.includes(offer)) {
            partition.add_node(node, capacity(offer), &profile.site);
        }
        self.runners.insert(node, RunnerUsage::new(profile.clone()));
        self.is_stale = true;
    }

    /// The node has died or left, and with it any job whose driver it had.
    pub fn on_gone(&mut self, node: NodeId) {
        self.remove_runner(node);
        self.quotas.on_gone(node);
        self.whereabouts.remove(node);
        self.set_excluded(node, Vec::new());
        let mut concerned = self.claims_by_submitter.remove(&node).unwrap_or_default();
        let of_job = self.claims.range(ClaimId { job: JobId::of_driver(node), pool: NodePool::Cpu }..);
        concerned.extend(of_job.map(|(claim, _)| claim.clone()).take_while(|it| it.job.driver() == node));
        for claim in concerned {
            let Some(submitters) = self.claims.get_mut(&claim) else { continue };
            if claim.job.driver() == node {
                submitters.clear();
            } else if submitters.remove(node).is_none() {
                continue;
            }
            self.on_submitters_changed(claim);
        }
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
        let claims = self.claims_by_submitter.get(&node).into_iter().flatten();
        let claims = claims.filter(|claim| self.claims.get_mut(claim).is_some_and(|it| it.forget_told(node)));
        self.claims_to_update.extend(claims.cloned());
    }

    pub fn on_heartbeat(&mut self, node: NodeId, usage: &Usage) {
        let in_force = usage.exclusions.iter().filter(|(_, left)| !left.is_zero());
        self.set_excluded(node, in_force.map(|(it, _)| (it.job, it.node)).collect());
        if usage.draining.is_some() {
            return self.remove_runner(node);
        }
        self.note_use(node, &usage.running);
        let Some(runner) = self.runners.get_mut(&node) else { return };
        let offer = &runner.profile.resources;
        runner.idle_cpu = usage.idle_cpu.min(offer.cpu);
        runner.in_use.clone_from(&usage.resources_in_use);
        runner.idle_beats = if runner.idle_cpu > 0 { runner.idle_beats.saturating_add(1) } else { 0 };
        for ((_, pool), partition) in &mut self.pools {
            let occupied = usage.long_tasks.iter().map(|(job, held)| (*job, share_held(pool, held, offer)));
            self.is_stale |= partition.set_occupied(node, occupied);
        }
    }

    pub fn on_demand(&mut self, from: NodeId, mut report: DemandReport) {
        let (claim, mut previous) = (report.claim.clone(), std::mem::take(&mut report.previous));
        self.has_predecessor |= !previous.is_empty();
        self.claims.entry(claim.clone()).or_default().on_demand(from, report);
        let reported = self.claims_by_submitter.entry(from).or_default();
        if reported.insert(claim.clone()) {
            reported.retain(|it| self.claims.contains_key(it));
        }
        self.on_submitters_changed(claim.clone());
        // A task is cheapest on the node that submits it.
        previous.extend(self.runners.contains_key(&from).then_some(from));
        let tier = self.claims.get(&claim).and_then(|it| it.tier);
        if let Some(partition) = tier.and_then(|tier| self.pools.get_mut(&(tier, claim.pool))) {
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
        has_news.then_some(self.next_rebalance).or_else(|| Some(self.quotas.due()?.max(self.next_rebalance)))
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
            advice.extend(self.quotas.review(&self.accounts, &self.allocated_to_capped(), now));
            self.update_submitters(&mut advice);
        }
        if now >= self.next_lending {
            self.next_lending = now + LEND_EVERY;
            self.avoid_needless_preemption();
            self.claims
                .values_mut()
                .for_each(|it| it.is_at_cap = self.quotas.saturated.contains(&it.terms.account));
            let excluded = self.excluded();
            advice.extend(lending::lend_idle_nodes(&mut self.runners, &mut self.claims, &excluded, now));
        }
        advice
    }

    /// Brings the claim's terms up to date, and puts it in its tier.
    fn on_submitters_changed(&mut self, claim: ClaimId) {
        self.is_stale = true;
        let submitters = self.claims.get_mut(&claim).expect("it has had a report");
        submitters.terms = self.accounts.terms(&submitters.claimant.account, submitters.claimant.priority);
        let tier = self.lowest_tier.max(Some(submitters.terms.priority)).filter(|_| !submitters.is_empty());
        let left = std::mem::replace(&mut submitters.tier, tier).filter(|&before| Some(before) != tier);
        let mut former_nodes = Vec::new();
        if let Some(partition) = left.and_then(|tier| self.pools.get_mut(&(tier, claim.pool.clone()))) {
            former_nodes.extend(partition.grants_of(claim.job).map(|(node, _)| node));
            partition.remove_job(claim.job);
        }
        let Some(tier) = tier else { return drop(self.claims.remove(&claim)) };
        let entry = self.pools.entry((tier, claim.pool.clone()));
        let partition = entry.or_insert_with_key(|key| new_partition(key, &self.runners));
        partition.set_ask(claim.job, submitters.ask());
        partition.set_terms(claim.job, &submitters.terms);
        partition.set_drivers_site(claim.job, self.whereabouts.site_of(claim.job.driver()));
        partition.prefer(claim.job, &former_nodes);
        self.claims_to_update.insert(claim);
    }

    fn review_claims(&mut self) {
        self.claims
            .keys()
            .cloned()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|it| self.on_submitters_changed(it));
    }

    fn claims_of(&self, job: JobId) -> impl Iterator<Item = &Submitters> {
        let from = self.claims.range(ClaimId { job, pool: NodePool::Cpu }..);
        from.take_while(move |(claim, _)| claim.job == job).map(|(_, submitters)| submitters)
    }

    /// The CPU that each job asks for with these of its claims, in all pools together.
    fn cpu_asks(&self, is_counted: impl Fn(&Submitters) -> bool) -> BTreeMap<JobId, (Ask, &JobTerms)> {
        let mut jobs = BTreeMap::new();
        for (claim, it) in self.claims.iter().filter(|(_, it)| is_counted(it)) {
            jobs.entry(claim.job).or_insert((Ask { demand: 0, ..it.ask() }, &it.terms)).0.demand += it.cpu();
        }
        jobs
    }

    fn allocated_to_capped(&self) -> Allocated {
        let mut allocated = Allocated::new();
        for (claim, submitters) in self.claims.iter().filter(|(_, it)| it.terms.cap.is_some() && it.cpu() > 0)
        {
            for (node, share) in self.pools[&key_of(claim, submitters)].grants_of(claim.job) {
                *allocated.entry((node, submitters.terms.account.clone())).or_default() += share;
            }
        }
        allocated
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
        self.limit_tiers();
        let tiers = self.pools.iter().filter(|((_, pool), _)| *pool == NodePool::Cpu);
        for (tier, capacity) in tiers.map(|((tier, _), it)| (*tier, it.capacity())).collect::<Vec<_>>() {
            self.limit_to_fair_cpu(tier, capacity);
        }
        let excluded = self.excluded();
        self.pools.retain(|(tier, pool), partition| {
            partition.set_excluded(excluded.clone());
            partition.rebalance(|node| self.runners[&node].idle_cpu);
            for (job, node) in partition.take_changes() {
                self.claims_to_update.insert(ClaimId { job, pool: pool.clone() });
                self.runners_to_update.insert(node);
            }
            self.claims.iter().any(|(claim, it)| claim.pool == *pool && it.tier == Some(*tier))
        });
    }

    /// The tasks of every pool use the same CPUs. So a job that is alone in a pool must not have all its nodes, if
    /// that would give it more than its fair share of CPU.
    fn limit_to_fair_cpu(&mut self, tier: Priority, capacity: u64) {
        let jobs = self.cpu_asks(|it| it.tier == Some(tier));
        let (asks, terms): (Vec<_>, Vec<_>) = jobs.values().copied().unzip();
        let allowed = capped(&asks, &terms);
        let shares = shares_by_account(&vec![0; asks.len()], capacity, &allowed, &terms);
        let indexes: Map<_, _> = jobs.into_keys().zip(0..).collect();
        for (claim, submitters) in self.claims.iter().filter(|(_, it)| it.tier == Some(tier)) {
            let index: usize = indexes[&claim.job];
            let (fair, wanted) = (shares[index], asks[index].demand);
            let is_capped = allowed[index].demand < wanted;
            // The pool of CPUs is fair by itself to a job that uses no other.
            let is_exempt = submitters.cpu() == 0
                || (claim.pool == NodePool::Cpu && submitters.cpu() == wanted && !is_capped);
            let limit = match fair < wanted && !is_exempt {
                true => (u128::from(submitters.ask().demand) * u128::from(fair) / u128::from(wanted)) as u64,
                false => u64::MAX,
            };
            let partition = self.pools.get_mut(&key_of(claim, submitters)).expect("it has a claim");
            partition.set_limit(claim.job, limit.max(1));
        }
    }

    fn update_runners(&mut self, advice: &mut Vec<(NodeId, Advice)>) {
        for node in std::mem::take(&mut self.runners_to_update) {
            let Some(runner) = self.runners.get_mut(&node) else { continue };
            let mut weights = BTreeMap::<JobId, u64>::new();
            let using_cpu = self.pools.iter().filter(|((_, pool), _)| *pool != NodePool::Workers);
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
            let grants = self.pools[&key_of(&claim, submitters)].grants_of(claim.job);
            let allocation = grants.map(|(node, share)| (node, share.next_multiple_of(UNIT))).collect();
            submitters.home = self.pools[&key_of(&claim, submitters)].home_of(claim.job);
            let site_of = |node| self.runners.get(&node).map(|it| &it.profile.site);
            let are_near = |one, other| site_of(one) == site_of(other);
            let updates = submitters.updates(&claim, &allocation, are_near).into_iter();
            advice.extend(updates.map(|(node, update)| (node, Advice::Allocation(update))));
        }
    }
}

fn key_of(claim: &ClaimId, submitters: &Submitters) -> (Priority, NodePool) {
    (submitters.tier.expect("it has a submitter"), claim.pool.clone())
}

fn new_partition(key: &(Priority, NodePool), runners: &Map<NodeId, RunnerUsage>) -> Partition {
    let mut partition = Partition::default();
    for (&node, runner) in runners.iter().filter(|(_, runner)| key.1.includes(&runner.profile.resources)) {
        partition.add_node(node, runner.capacity_for(key), &runner.profile.site);
    }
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
