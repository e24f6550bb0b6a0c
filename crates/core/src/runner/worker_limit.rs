//! Whether an attempt may have a new worker process.
//!
//! CPUs alone do not bound the processes, since a blocked task lends its CPU out and a task may ask for none. So a
//! crowded node limits each job to an equal part of its workers. A plain limit would deadlock if all of a job's
//! workers were blocked on a task that had none. But that task inherits a rank above theirs, so a job at its limit
//! may still start a task that outranks all its blocked ones. The count then grows only with the depth of the waiting.

use super::pool::Pool;
use super::slots::Slots;
use super::worker::State;
use crate::{JobId, Map, Rank, Resources, UNIT};

pub(super) struct WorkerLimit {
    /// Only the jobs with a task on some worker. Empty unless the node is crowded.
    jobs: Map<JobId, JobWorkers>,
    /// How many workers make the node crowded.
    crowd: usize,
    cpus: usize,
}

#[derive(Default)]
struct JobWorkers {
    running: usize,
    /// Those of the running that have yet to start. They are counted only on a node that several jobs share.
    starting: usize,
    blocked: usize,
    highest_blocked: Option<Rank>,
}

impl WorkerLimit {
    pub fn of(slots: &Slots, pool: &Pool) -> Self {
        let mut jobs = Map::<JobId, JobWorkers>::default();
        if pool.is_crowded() {
            for worker in pool.iter().filter(|worker| pool.running.contains(&worker.id)) {
                let job = jobs.entry(worker.job.id).or_default();
                job.running += 1;
                job.starting +=
                    usize::from(matches!(worker.state, State::Starting(_)) && slots.queue.jobs() > 1);
            }
            let blocked = pool.iter().filter(|worker| !worker.reads.is_empty()).filter_map(|it| it.running());
            // A shelved attempt counts as blocked, since the worker that it has left behind takes no other.
            for slot in blocked.chain(slots.shelved.iter().map(|&(id, _)| id)).filter_map(|id| slots.get(id))
            {
                let job = jobs.entry(slot.template.job.id).or_default();
                job.blocked += 1;
                job.highest_blocked = job.highest_blocked.max(Some(slot.attempt.rank));
            }
        }
        Self { jobs, crowd: pool.crowd(), cpus: pool.offer.cpu.div_ceil(UNIT).max(1) as usize }
    }

    /// A node on which nothing has started for a while allows twice as many, in case its tasks are waiting
    /// for each other outside the runtime.
    pub fn allows(&self, job: JobId, needs: &Resources, rank: Rank, is_stalled: bool) -> bool {
        let Some(workers) = self.jobs.get(&job) else { return true };
        // A new worker costs another job its own, and a burst of short tasks is over before it is up. So a job's
        // workers at most double in the time of one start.
        if workers.starting >= (workers.running - workers.starting).max(1) {
            return false;
        }
        let limit = (1 + usize::from(is_stalled)) * self.crowd / self.jobs.len();
        let is_bounded_by_cpus = needs.cpu >= UNIT || workers.running < self.cpus;
        workers.running + workers.blocked < limit
            || (is_bounded_by_cpus && Some(rank) > workers.highest_blocked)
    }

    /// Whether the attempt can have no new worker, and its job has no running task whose worker it could take over.
    pub fn is_stuck(&self, job: JobId, needs: &Resources, rank: Rank) -> bool {
        !self.allows(job, needs, rank, false) && self.jobs[&job].running == 0
    }
}
