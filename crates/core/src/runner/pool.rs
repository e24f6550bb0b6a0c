//! This node's workers, and the resources that they have been granted.
//!
//! A worker has its grant from its first assignment until its line is empty. While its task is blocked it lends that
//! out (`lending`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::preemption::Preemption;
use super::queue::{NextWorker, Queue};
use super::shortage::Shortage;
use super::worker::{State, Worker};
use crate::context::Context;
use crate::signal::SlotId;
use crate::{Effect, JobId, Map, ProcessId, Rank, Resources, Template, Time, UNIT};

/// Workers beyond one for each CPU are retired once they have been idle this long.
const SURPLUS_AFTER: Duration = Duration::from_secs(10);

/// The rest keep their job's imports warm through a person's pause for thought, and then go too.
const UNUSED_AFTER: Duration = Duration::from_secs(300);

/// The head counts on a task that has run this long to keep what it holds.
pub(super) const LONG_TASK: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(super) struct Pool {
    pub offer: Resources,
    /// The CPUs that are not lent out, and the named resources of every grant.
    pub in_use: Resources,
    /// What blocked tasks are waiting to have back. No new task may take it.
    pub claimed: Resources,
    pub preemption: Preemption,
    pub shortage: Shortage,
    workers: BTreeMap<ProcessId, Worker>,
    /// For each job, the most lately used last.
    idle: Map<JobId, Vec<ProcessId>>,
    /// Those that are using a CPU.
    pub running: BTreeSet<ProcessId>,
    last_id: ProcessId,
    /// How many of the workers are actors. They are the program's own, so they do not make the node crowded.
    actors: usize,
}

impl Pool {
    pub fn new(offer: Resources) -> Self {
        let (in_use, claimed, preemption, workers, idle, running) = Default::default();
        Self {
            offer,
            in_use,
            claimed,
            preemption,
            shortage: Shortage::default(),
            workers,
            idle,
            running,
            last_id: ProcessId::DRIVER,
            actors: 0,
        }
    }

    pub fn get(&self, id: ProcessId) -> Option<&Worker> {
        self.workers.get(&id)
    }

    pub fn get_mut(&mut self, id: ProcessId) -> Option<&mut Worker> {
        self.workers.get_mut(&id)
    }

    /// A worker that has not exited.
    pub fn worker(&mut self, id: ProcessId) -> &mut Worker {
        self.workers.get_mut(&id).unwrap_or_else(|| panic!("{id:?} has exited"))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Worker> {
        self.workers.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Worker> {
        self.workers.values_mut()
    }

    pub fn len(&self) -> usize {
        self.workers.len()
    }

    pub fn has_cpu(&self, cpu: u64) -> bool {
        cpu == 0 || self.in_use.cpu + self.claimed.cpu + cpu <= self.offer.cpu + self.preemption.cpu_below
    }

    /// Whether an attempt could start now.
    pub fn fits(&self, needs: &Resources, rank: Rank) -> bool {
        self.has_cpu_at(needs.cpu, rank.depth) && self.has_named(needs, rank)
    }

    /// Whether the CPU is free for a task of this depth, to which some of the tasks that poll do not lend theirs.
    pub fn has_cpu_at(&self, cpu: u64, depth: u32) -> bool {
        let keeps = |it: &&Worker| {
            it.polling.as_ref().is_some_and(|polling| polling.keeps_cpu_from(depth))
                && !self.running.contains(&it.id)
        };
        let kept =
            || self.iter().filter(keeps).filter_map(|it| Some(it.grant.as_ref()?.needs.cpu)).sum::<u64>();
        cpu == 0 || (self.has_cpu(cpu) && self.has_cpu(cpu + kept()))
    }

    fn may_borrow(&self, needs: &Resources, rank: Rank) -> bool {
        let is_free = |(name, need): (&String, &u64)| {
            need.saturating_add(self.in_use.amount(name)) <= self.offer.amount(name)
        };
        rank.inherits_resources && (rank.inherits_custom || needs.custom().all(is_free))
    }

    pub fn has_named(&self, needs: &Resources, rank: Rank) -> bool {
        self.is_free(needs)
            || (self.may_borrow(needs, rank)
                && self.is_lent(needs, &[])
                && self.offer.has_named(needs, &self.held_by(|it| it.keeps_named_from(rank)))
                && self.has_gpus(needs, |it| it.keeps_named_from(rank)))
    }

    /// Whether the named resources can be had without borrowing.
    pub fn is_free(&self, needs: &Resources) -> bool {
        self.offer.has_named(needs, &self.in_use) && self.has_gpus(needs, |_| true)
    }

    /// Whether the named resources are free of all but blocked tasks, and of older claims.
    pub fn is_lent(&self, needs: &Resources, gpus: &[u32]) -> bool {
        let mut taken = self.held_by(|worker| worker.keeps_named());
        taken.add_named(&self.claimed);
        self.offer.has_named(needs, &taken) && self.has_these_gpus(gpus, needs, |it| it.keeps_named())
    }

    /// Whether the named resources will be free of all but blocked tasks, once those that poll are blocked again.
    pub fn will_be_lent(&self, needs: &Resources, gpus: &[u32]) -> bool {
        self.offer.has_named(needs, &self.held_by(Worker::is_computing))
            && self.has_these_gpus(gpus, needs, Worker::is_computing)
    }

    /// Whether an attempt is an heir that lacks only what tasks that poll hold. Their answers wait while it is queued.
    pub fn awaits_polls(&self, needs: &Resources, rank: Rank) -> bool {
        let stays = |it: &Worker| it.is_computing() || it.refuses(rank);
        self.may_borrow(needs, rank)
            && !self.has_named(needs, rank)
            && self.offer.has_named(needs, &self.held_by(stays))
            && self.has_gpus(needs, stays)
    }

    /// Whether an attempt could start if only these workers kept what they have.
    pub fn fits_beside(&self, needs: &Resources, is_staying: impl Fn(&Worker) -> bool) -> bool {
        let held = self.held_by(&is_staying);
        (needs.cpu == 0 || held.cpu + needs.cpu <= self.offer.cpu)
            && self.offer.has_named(needs, &held)
            && self.has_gpus(needs, is_staying)
    }

    /// Whether some task is using a named resource that it has inherited from a blocked one.
    pub fn is_overcommitted(&self) -> bool {
        self.in_use.named.iter().any(|(name, amount)| *amount > self.offer.amount(name))
    }

    /// What each job's tasks hold, of those that have been running for long enough to be planned around.
    pub fn held_by_long_tasks(&self, now: Time) -> Vec<(JobId, Resources)> {
        let is_long = |worker: &Worker| worker.grant.is_some() && worker.own_time(now) >= LONG_TASK;
        let jobs: BTreeSet<_> =
            self.iter().filter(|worker| is_long(worker)).map(|worker| worker.job.id).collect();
        jobs.into_iter()
            .map(|job| (job, self.held_by(|worker| worker.job.id == job && is_long(worker))))
            .collect()
    }

    /// The CPU that each job's tasks are using, apart from those that are starved.
    pub fn cpu_by_job(&self) -> Vec<(JobId, u64)> {
        let mut jobs = BTreeMap::<_, u64>::new();
        let fed = self.running.iter().map(|id| &self.workers[id]).filter(|it| !it.starvation.is_displaced());
        fed.flat_map(|it| &it.grant).for_each(|it| *jobs.entry(it.job.id).or_default() += it.needs.cpu);
        jobs.into_iter().collect()
    }

    pub fn held_by(&self, is_counted: impl Fn(&Worker) -> bool) -> Resources {
        let mut held = Resources::default();
        for worker in self.iter().filter(|worker| is_counted(worker)) {
            let Some(template) = &worker.grant else { continue };
            held.add_named(&template.needs);
            held.cpu += if self.running.contains(&worker.id) { template.needs.cpu } else { 0 };
        }
        held
    }

    /// Beyond this many processes, a new one needs a good reason.
    pub fn is_crowded(&self) -> bool {
        self.workers.len() - self.actors >= self.crowd()
    }

    pub fn crowd(&self) -> usize {
        (16 + 4 * self.offer.cpu / UNIT) as usize
    }

    /// Whether each of so many jobs can have a worker kept for it.
    pub fn has_room_for(&self, jobs: usize) -> bool {
        jobs < self.crowd()
    }

    pub fn spawn(&mut self, first: SlotId, template: &Template, cx: &mut Context) -> ProcessId {
        self.last_id.0 += 1;
        let mut worker = Worker::new(self.last_id, template, first, cx.now);
        worker.environment.gpus = self.gpu_loads_for(&template.needs).choose().expect("the task fits");
        self.workers.insert(self.last_id, worker);
        self.actors += usize::from(template.role.is_actor());
        cx.effects.push(Effect::Spawn(self.last_id, template.job.clone()));
        self.last_id
    }

    /// A new worker will not be given the attempt that it was started for. It has run nothing, so tasks may have it.
    pub fn free_from_actor(&mut self, id: ProcessId) {
        self.actors -= usize::from(std::mem::take(&mut self.worker(id).is_actor));
    }

    fn has_idle(&self, job: JobId) -> bool {
        self.idle.get(&job).is_some_and(|idle| !idle.is_empty())
    }

    /// Which worker the job's next task would get, on a node that so many jobs share.
    pub fn next_worker(&self, job: JobId, jobs: usize) -> NextWorker {
        if self.has_idle(job) {
            NextWorker::Idle
        } else if self.has_room_for(jobs) {
            NextWorker::New
        } else {
            NextWorker::NewForOneTurn
        }
    }

    /// The idle worker that such a task would get.
    pub fn idle_for(
        &self,
        template: &Template,
        confinement: Option<crate::Confinement>,
    ) -> Option<ProcessId> {
        let is_spoiled =
            |id: &ProcessId| self.preemption.cpu_below > 0 && self.preemption.has_spoiled(&self.workers[id]);
        let idle = self.idle.get(&template.job.id)?.iter().copied();
        let loads = self.gpu_loads_for(&template.needs);
        let suits = |it: &Worker| it.suits(template, confinement) && loads.allow(&it.environment.gpus);
        let mut alike = idle.filter(|id| suits(&self.workers[id]) && !is_spoiled(id));
        // A build goes to the one that has been idle longest, since the others' next tasks may be on their way.
        alike.clone().rfind(|id| self.workers[id].built.suits(template)).or_else(|| alike.next())
    }

    pub fn take_idle(
        &mut self,
        template: &Template,
        confinement: Option<crate::Confinement>,
        now: Time,
    ) -> Option<ProcessId> {
        let id = self.idle_for(template, confinement)?;
        self.set_state(id, State::Busy, now);
        Some(id)
    }

    pub fn set_state(&mut self, id: ProcessId, state: State, now: Time) {
        let worker = self.worker(id);
        let (job, before) = (worker.job.id, std::mem::replace(&mut worker.state, state));
        worker.since = now;
        if state == State::Busy {
            // Its start was no task's time.
            worker.meter.take(now);
        }
        if before == State::Idle {
            let idle = self.idle.get_mut(&job).expect("it was idle");
            idle.remove(idle.iter().rposition(|each| *each == id).expect("it was idle"));
        }
        if state == State::Idle {
            self.idle.entry(job).or_default().push(id);
        }
    }

    pub fn rest(&mut self, id: ProcessId, now: Time) {
        let worker = self.worker(id);
        let state = if worker.doubts.is_empty() && !worker.is_unresponsive() && worker.declined.is_none() {
            State::Idle
        } else {
            State::Suspended
        };
        self.set_state(id, state, now);
    }

    pub fn grant(&mut self, id: ProcessId, template: &Arc<Template>, queue: &mut Queue, now: Time) {
        self.worker(id).grant = Some(template.clone());
        self.in_use.add_named(&template.needs);
        self.take_cpu(id, queue, now);
    }

    pub fn end_grant(&mut self, id: ProcessId, queue: &mut Queue, now: Time) {
        self.yield_cpu(id, queue, now);
        // Heirs can take a sum to its ceiling, and subtracting from that would make a resource seem free.
        if self.worker(id).grant.take().is_some_and(|template| !template.needs.named.is_empty()) {
            self.in_use.named = self.held_by(|_| true).named;
        }
    }

    /// Takes the CPU of a worker's grant, unless it has it already.
    pub fn take_cpu(&mut self, id: ProcessId, queue: &mut Queue, now: Time) {
        if let Some(template) = &self.workers[&id].grant
            && self.running.insert(id)
        {
            self.in_use.cpu += template.needs.cpu;
            queue.start_charging(&template.job, template.needs.weight(), now);
            self.worker(id).meter.set_has_cpu(true, now);
        }
    }

    /// Lets others use the CPU of a worker's grant.
    pub fn yield_cpu(&mut self, id: ProcessId, queue: &mut Queue, now: Time) {
        if let Some(template) = &self.workers[&id].grant
            && self.running.remove(&id)
        {
            self.in_use.cpu -= template.needs.cpu;
            queue.stop_charging(&template.job, template.needs.weight(), now);
            let worker = self.worker(id);
            worker.blocked_since = now;
            worker.meter.set_has_cpu(false, now);
        }
    }

    pub fn remove(&mut self, id: ProcessId, queue: &mut Queue, now: Time) -> Worker {
        self.end_grant(id, queue, now);
        let state = self.worker(id).state;
        self.set_state(id, State::Retiring, now);
        self.idle.retain(|_, idle| !idle.is_empty());
        let mut worker = self.workers.remove(&id).expect("it was just found");
        worker.state = state;
        self.actors -= usize::from(worker.is_actor);
        worker
    }

    /// The idle workers that could go, the longest idle first. A crowded node does not wait. A job that `is_waiting` for
    /// its turn keeps its last worker, or it would spend that turn on starting another.
    pub fn surplus(&self, now: Time, is_waiting: impl Fn(JobId) -> bool) -> Vec<ProcessId> {
        let kept = self.offer.cpu.div_ceil(UNIT) as usize * (1 + self.preemption.extra_priorities);
        let excess = self.workers.len().saturating_sub(kept + self.actors);
        let patience = if self.is_crowded() { SURPLUS_AFTER / 20 } else { SURPLUS_AFTER };
        let long = |state| self.iter().filter(move |it| it.state == state && now - it.since >= patience);
        let is_kept = |it: &Worker| is_waiting(it.job.id) && self.idle[&it.job.id].last() == Some(&it.id);
        // Workers that have declined may stay for as long as their job, and must not cost every pool its state meanwhile.
        let is_full =
            self.is_crowded() && self.iter().filter(|it| it.declined.is_none()).count() >= self.crowd();
        let may_go = |it: &&Worker| !is_kept(it) && (!it.is_stateful() || is_full);
        let mut stale: Vec<_> = long(State::Idle).filter(may_go).map(|it| (it.since, it.id)).collect();
        stale.sort_unstable();
        let unused = stale.partition_point(|(since, _)| now - *since >= UNUSED_AFTER);
        let mut idle: Vec<_> = stale.into_iter().take(excess.max(unused)).map(|(_, id)| id).collect();
        // No node knows whether such a group will get another call, and its workers keep its values for as long as they live.
        let keeps_values = |it: &&Worker| !it.group_handles.is_empty() && !it.is_stateful();
        // A confined worker is of no use until the next fault.
        let expired = long(State::Idle)
            .filter(|it| keeps_values(it) || it.confined_with.is_some())
            .filter(|it| now - it.since >= SURPLUS_AFTER);
        let expired: Vec<_> = expired.map(|it| it.id).filter(|id| !idle.contains(id)).collect();
        idle.extend(expired.into_iter().chain(long(State::Suspended).map(|worker| worker.id)));
        idle
    }

    /// A later task can reach a handle that an earlier one has left in a variable, so a worker that borrows usually stays.
    /// But a job may have any number of groups, and never use one again. A new worker serves a later call or a rebuild.
    pub fn may_retire_as_borrower(&self, id: ProcessId) -> bool {
        let worker = &self.workers[&id];
        let is_replaceable = worker.group.is_some() && !worker.is_stateful() && !worker.has_named_a_loan;
        is_replaceable && (!worker.group_handles.is_empty() || self.is_crowded())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at_ms, template};
    use crate::{AttemptId, Incarnation, NodeId};

    #[test]
    fn neither_a_workers_start_nor_its_imports_make_a_task_long() {
        let mut cx = Context::new(Incarnation::unassigned(NodeId(1)), at_ms(0));
        let (mut pool, template) = (Pool::new(Resources::cpus(1)), template(1, UNIT, Resources::cpus(1)));
        let process = pool.spawn(SlotId { submitter: NodeId(1), attempt: AttemptId(1) }, &template, &mut cx);
        pool.grant(process, &template, &mut Queue::default(), at_ms(0));
        let is_long = |pool: &Pool, ms| !pool.held_by_long_tasks(at_ms(ms)).is_empty();
        assert!(!is_long(&pool, 2_000));
        pool.set_state(process, State::Busy, at_ms(2_000));
        pool.worker(process).imports.set_running(true, at_ms(2_000));
        assert_eq!([5_000, 60_000].map(|ms| is_long(&pool, ms)), [false, true]);
        pool.worker(process).imports.set_running(false, at_ms(5_000));
        assert_eq!([5_500, 6_000].map(|ms| is_long(&pool, ms)), [false, true]);
    }

    #[test]
    fn a_stateful_groups_idle_worker_is_kept_for_that_group_alone() {
        let mut cx = Context::new(Incarnation::unassigned(NodeId(1)), at_ms(0));
        let (mut pool, ordinary) = (Pool::new(Resources::cpus(1)), template(1, UNIT, Resources::cpus(1)));
        let group = Some(crate::WorkerGroup { id: 7, is_stateful: true });
        let grouped = Template { group, ..Template::clone(&ordinary) };
        let process = pool.spawn(SlotId { submitter: NodeId(1), attempt: AttemptId(1) }, &grouped, &mut cx);
        pool.set_state(process, State::Idle, at_ms(0));
        assert_eq!(pool.surplus(at_ms(3_600_000), |_| false), []);
        assert_eq!(pool.take_idle(&ordinary, None, at_ms(0)), None);
        assert_eq!(pool.take_idle(&grouped, None, at_ms(0)), Some(process));
    }

    #[test]
    fn spare_workers_go_soon_and_the_last_only_after_long() {
        let mut cx = Context::new(Incarnation::unassigned(NodeId(1)), at_ms(0));
        let mut pool = Pool::new(Resources::cpus(1));
        let [spare, last] = [1, 2].map(|attempt| {
            let first = SlotId { submitter: NodeId(1), attempt: AttemptId(attempt) };
            let process = pool.spawn(first, &template(1, UNIT, Resources::cpus(1)), &mut cx);
            pool.set_state(process, State::Idle, at_ms(0));
            process
        });
        assert_eq!(pool.surplus(at_ms(9_000), |_| false), []);
        assert_eq!(pool.surplus(at_ms(299_000), |_| false), [spare]);
        assert_eq!(pool.surplus(at_ms(300_000), |_| false), [spare, last]);
        assert_eq!(pool.surplus(at_ms(300_000), |_| true), [spare]);
    }
}
