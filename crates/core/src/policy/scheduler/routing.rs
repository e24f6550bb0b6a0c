//! The part of a round that places tasks with per-worker objects. See [`affinities`](crate::policy::affinities).

use std::time::Duration;

use super::rounds::constrained;
use super::{Scheduler, claim_of};
use crate::policy::affinities::Workers;
use crate::policy::ready::{ReadyTask, Ticket};
use crate::{NodeId, Template, Time, UNIT};

/// Whether another build would pay changes with the time alone, so it is looked at again this soon.
const REVIEW_AFTER: Duration = Duration::from_millis(10);

/// A build begins by reading its inputs. The CPU that it lends meanwhile is not worth starting another build on.
const BRIEF_READ: Duration = Duration::from_millis(200);

/// So many objects at the front of the line are looked at in one step.
const LOOKED_AT: usize = 8;

impl Scheduler {
    /// Returns the task if it is not one to be routed.
    pub(super) fn enqueue_routed(&mut self, task: ReadyTask) -> Option<ReadyTask> {
        // One that needs no CPU must be able to start while all are busy.
        let is_free = task.constraints.is_none()
            && !task.ticket.is_backup
            && !task.template.spread
            && task.template.node_affinity.is_none()
            && task.template.needs.cpu > 0;
        let Some(key) = task.template.affinity.filter(|&key| is_free && self.affinities.accepts(key, &task))
        else {
            return Some(task);
        };
        self.affinities.push(key, task);
        None
    }

    pub(super) fn next_routed(&mut self, now: Time) -> Option<(NodeId, ReadyTask)> {
        if self.affinities.is_empty() {
            self.affinities.free_since = None;
            return None;
        }
        let mut affinities = std::mem::take(&mut self.affinities);
        let has_room = |node, workers, template: &Template| self.has_warm_room(node, workers, template);
        let next = affinities.next_warm(has_room).or_else(|| {
            let has_unrouted_cpu = self.has_cpu_beyond(affinities.cpu_in_use);
            let is_free = self.fleet.free_cpu(1) > 0;
            affinities.free_since = is_free.then(|| affinities.free_since.unwrap_or(now));
            let may_borrow = affinities.free_since.is_some_and(|since| now - since >= BRIEF_READ);
            (has_unrouted_cpu || may_borrow).then_some(())?;
            for skip in 0..LOOKED_AT {
                let (key, may_build) = affinities.next_in_need(skip, now)?;
                let object = affinities.object(key);
                // A node's window has room for more tasks than it has CPUs, but two objects must not share a CPU.
                let has_cpu = |&node: &NodeId| {
                    let runner = self.fleet.runner(node);
                    runner.is_some_and(|it| {
                        (may_borrow && it.free_cpu() > 0) || affinities.cpu_in_use_on(node) < it.share()
                    })
                };
                let cold_node = || may_build.then(|| self.best(&object.queue)).flatten().filter(has_cpu);
                if let Some(node) = object.warm_node(has_room).or_else(cold_node) {
                    affinities.free_since = affinities.free_since.filter(|_| !has_unrouted_cpu);
                    return Some((node, affinities.pop(key)));
                }
            }
            affinities.rotate();
            None
        });
        self.affinities = affinities;
        next
    }

    pub(super) fn on_routed_lane_started(&mut self, node: NodeId, template: &Template, now: Time) {
        if template.affinity.is_some() {
            self.affinities.on_lane_started(node, template, self.tasks_at_once(node, template), now);
        }
    }

    pub(super) fn next_routing_review(&self, now: Time) -> Option<Time> {
        let is_holding_back = !self.affinities.is_empty()
            && (self.has_cpu_beyond(self.affinities.cpu_in_use) || self.affinities.free_since.is_some());
        is_holding_back.then(|| now + REVIEW_AFTER)
    }

    /// The ordinary queues drop stale tasks, and park and warn of those that no node fits.
    pub(super) fn stop_routing_hopeless(&mut self, mut is_waiting: impl FnMut(&Ticket) -> bool) {
        let is_hopeless = |ticket: &Ticket, template: &Template| {
            !is_waiting(ticket) || !self.fleet.can_run(&template.needs, |_| true)
        };
        for task in self.affinities.take_from_fronts(LOOKED_AT, is_hopeless) {
            self.ready.push(task);
        }
    }

    /// Other tasks may keep every CPU busy, so any that routed tasks do not have is spare.
    fn has_cpu_beyond(&self, routed_cpu: u64) -> bool {
        routed_cpu < self.fleet.allocated_cpus() as u64 * UNIT
    }

    /// A task that queued on the node might go to any of its workers, so that is allowed only if all have the object. And
    /// it would be recalled if a CPU were free elsewhere.
    fn has_warm_room(&self, node: NodeId, Workers { warm, lanes }: Workers, template: &Template) -> bool {
        let claim = claim_of(template, &self.fleet);
        let request = constrained(template, &claim, None, &self.failures, &self.stragglers.times);
        (lanes < warm || (warm >= self.tasks_at_once(node, template) && self.fleet.free_cpu(1) == 0))
            && self.fleet.is_in_scope(node, request)
            && self.fleet.runner(node).is_some_and(|runner| runner.takes(request))
    }

    fn tasks_at_once(&self, node: NodeId, template: &Template) -> u32 {
        let count = self.fleet.runner(node).map_or(0, |runner| runner.cpus() / template.needs.weight());
        u32::try_from(count).unwrap_or(u32::MAX).max(1)
    }
}
