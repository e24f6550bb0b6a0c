//! This node's side of the allocation: a claim for each job and pool whose tasks it submits.
//!
//! Invariant: the fleet has a scope only for a claim that is here, and a claim stays while it has tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use super::demand::DemandEstimate;
use super::fleet::{Access, Fleet};
use super::headless::SlowStart;
use crate::timing::TICK;
use crate::{AllocationUpdate, ClaimId, DemandReport, Job, JobId, NodeId, NodePool, Resources, Time};

/// A claim that has had no tasks for this long is given up.
const WITHDRAW_AFTER: Duration = Duration::from_secs(10);

/// How a job whose tasks are waiting finds idle nodes outside its allocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Borrowing {
    FromHead,
    /// There is no head to ask.
    ByTrial,
    /// The fleet is overloaded. Nodes are idle because they wait for inputs, and more jobs would make them wait longer.
    Suspended,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Claims {
    by_id: BTreeMap<ClaimId, LocalClaim>,
    /// The job whose driver is on this node.
    own_job: Option<JobId>,
}

#[derive(Clone, Debug)]
struct LocalClaim {
    demand: DemandEstimate,
    slow_start: SlowStart,
}

impl Claims {
    /// A driver asks for a node as soon as it joins, and keeps it, so that a call never waits for the head.
    pub fn add_driver(&mut self, job: JobId, now: Time) {
        self.own_job = Some(job);
        self.by_id.insert(ClaimId { job, pool: NodePool::Cpu }, LocalClaim::new(true, now));
    }

    /// Makes the claim if it is new.
    pub fn demand(&mut self, job: &Job, pool: &NodePool, now: Time) -> &mut DemandEstimate {
        let (id, is_driver) = (ClaimId { job: job.id, pool: pool.clone() }, self.own_job == Some(job.id));
        let claim = self.by_id.entry(id).or_insert_with(|| LocalClaim::new(is_driver, now));
        claim.demand.set_job(job);
        &mut claim.demand
    }

    /// Returns a withdrawal if the claim has been given up. The first may have been lost with a connection, and the
    /// head would then go on to send only the changes to an allocation that this node has dropped.
    pub fn on_allocation(&self, update: AllocationUpdate, fleet: &mut Fleet) -> Option<DemandReport> {
        let AllocationUpdate { claim, is_complete, grants } = update;
        if !self.by_id.contains_key(&claim) {
            return Some(withdrawal(claim));
        }
        let previous = is_complete.then(|| fleet.scope(&claim)).into_iter().flatten();
        let mut changes: BTreeMap<_, _> = previous.map(|(node, _)| (node, 0)).collect();
        changes.extend(grants);
        for (node, share) in changes {
            fleet.set_access(&claim, node, (share > 0).then_some(Access::Allocated(share)));
        }
        None
    }

    pub fn on_idle_nodes(&self, claim: &ClaimId, nodes: Vec<NodeId>, fleet: &mut Fleet) {
        if self.by_id.contains_key(claim) {
            nodes.into_iter().for_each(|node| fleet.borrow(claim, node));
        }
    }

    /// The head may be a new one, or may have forgotten this node.
    pub fn report_again(&mut self) {
        self.by_id.values_mut().for_each(|claim| claim.demand.forget_reported());
    }

    pub fn update(&mut self, fleet: &Fleet, now: Time) {
        self.by_id.values_mut().for_each(|claim| claim.demand.update(fleet.totals(), now));
    }

    /// Gives `report` what the head should be told now, and says when to be called again.
    pub fn report(&mut self, fleet: &Fleet, mut report: impl FnMut(DemandReport), now: Time) -> Option<Time> {
        let wakes = self.by_id.iter_mut().flat_map(|(id, LocalClaim { demand, .. })| {
            if demand.report_due(now).is_some_and(|due| due <= now) {
                let previous = (!demand.has_reported()).then(|| fleet.scope(id)).into_iter().flatten();
                let previous = previous.map(|(node, _)| node).collect();
                report(DemandReport { previous, ..demand.take_report(id.clone(), now) });
            }
            demand.report_due(now).into_iter().chain(demand.update_due(now))
        });
        wakes.min()
    }

    /// Call it on every tick, with the least that each claim's waiting tasks need. Returns whether it borrowed any node.
    pub fn review(
        &mut self,
        mut backlogs: BTreeMap<ClaimId, Resources>,
        borrowing: Borrowing,
        fleet: &mut Fleet,
        now: Time,
    ) -> bool {
        let mut has_borrowed = false;
        for (id, claim) in &mut self.by_id {
            let backlog = backlogs.remove(id).or_else(|| claim.demand.lately_handed_back(now));
            claim.demand.note_backlog(backlog.filter(|_| borrowing != Borrowing::Suspended), now);
            if borrowing == Borrowing::ByTrial {
                has_borrowed |= claim.grow_without_head(id, fleet, now);
            } else if !claim.demand.has_backlog() {
                fleet.return_unused(id);
                let is_working = id.pool == NodePool::Cpu && claim.demand.idle_for(now) <= TICK;
                if is_working && borrowing == Borrowing::FromHead {
                    fleet.borrow_room(id);
                }
            }
        }
        has_borrowed
    }

    /// Gives `report` the last word on each claim that has long had no tasks.
    pub fn withdraw_idle(&mut self, fleet: &mut Fleet, mut report: impl FnMut(DemandReport), now: Time) {
        self.by_id.retain(|id, LocalClaim { demand, .. }| {
            let is_permanent = Some(id.job) == self.own_job && id.pool == NodePool::Cpu;
            let is_over = !is_permanent && demand.idle_for(now) >= WITHDRAW_AFTER;
            if is_over {
                fleet.remove_scope(id);
                report(withdrawal(id.clone()));
            }
            !is_over
        });
    }
}

fn withdrawal(claim: ClaimId) -> DemandReport {
    DemandReport {
        claim,
        claimant: Default::default(),
        share: 0,
        cpu: 0,
        waiting: None,
        previous: Vec::new(),
    }
}

impl LocalClaim {
    fn new(is_driver: bool, now: Time) -> Self {
        Self { demand: DemandEstimate::new(is_driver, now), slow_start: SlowStart::default() }
    }

    fn grow_without_head(&mut self, id: &ClaimId, fleet: &mut Fleet, now: Time) -> bool {
        let Some(needs) = self.demand.waiting(now) else { return false };
        let borrowed =
            |fleet: &Fleet| fleet.scope(id).filter(|(_, access)| *access == Access::Borrowed).count();
        let count = self.slow_start.nodes_to_try(borrowed(fleet), now);
        if count > 0 {
            fleet.candidates(id, needs).into_iter().take(count).for_each(|node| fleet.borrow(id, node));
            self.slow_start.note_borrowed(borrowed(fleet));
        }
        count > 0
    }
}
