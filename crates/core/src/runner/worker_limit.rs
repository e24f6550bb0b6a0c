//! How many of a job's tasks may be under way at once, each in a process of its own.
//!
//! CPUs alone do not bound the processes, since a blocked task lends its CPU out and a task may ask for none. But any
//! fixed limit can deadlock, since the node cannot know which task the others are waiting for. So the rule is:
//!
//! **The limit delays an attempt, and never refuses it for good. The delay does not depend on any other task ending.**
//!
//! A crowded node gives each job an equal part of its workers. A job that has used its part may still start:
//!
//! - at once, a task that is deeper than its newest blocked one. That is how a single call stack grows, so it costs one
//!   process for each level of nesting. Older blocked tasks have no say, since they may be waiting for hours.
//! - after a pause, any task. Beyond twice the job's part, each such task that is still under way doubles the pause at
//!   its own depth. A flood of tasks that all block thus gains only a few processes, and delays no other depth.
//!
//! A task that is void, or whose submitter is silent, may never end, and the next attempt of its parent submits new tasks at
//! the same depth. So it delays only those of its own owner, which would probably fare no better.
//!
//! A generator with backpressure ends only as its reader goes on, and that reader may need any other task first. So such
//! generators delay only each other, and not one that a reader has waited for.
//!
//! An attempt that is being delayed is handed back, so that it cannot keep a deeper one out of its submitter's window.

use std::time::Duration;

use super::pool::Pool;
use super::slot::Slot;
use super::slots::Slots;
use super::worker::State;
use crate::context::Context;
use crate::{JobId, Map, OwnerId, Resources, Time, UNIT};

/// The shortest pause.
pub(super) const PAUSE: Duration = Duration::from_millis(250);

/// The shortest pause beyond twice a job's part, at a depth that has a whole part to itself. One more is unlikely to help.
const FLOOD_PAUSE: Duration = Duration::from_secs(10);

pub(super) struct WorkerLimit {
    /// Only the jobs with a task under way. Empty unless the node is crowded.
    jobs: Map<JobId, Vec<Task>>,
    /// How many workers make the node crowded.
    crowd: usize,
    cpus: usize,
    now: Time,
}

/// On what ground a task was let start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Admission {
    #[default]
    AtOnce,
    AfterPause,
    /// After a pause, and beyond twice its job's part. It had this depth then.
    Extra(u32),
}

#[derive(Clone, Copy)]
struct Task {
    /// If it may never end, the owner whose attempts alone it delays.
    delays_only: Option<OwnerId>,
    has_backpressure: bool,
    since: Time,
    depth: u32,
    admission: Admission,
    status: Status,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    /// Its worker has yet to start, on a node that several jobs share.
    Starting,
    Running,
    Blocked,
    /// It is void, and the worker that it has left behind takes no other.
    Shelved,
}

impl WorkerLimit {
    pub fn of(slots: &Slots, pool: &Pool, cx: &Context) -> Self {
        let mut jobs = Map::<JobId, Vec<Task>>::default();
        if pool.is_crowded() {
            let on_workers = pool.iter().filter(|worker| !worker.is_actor).filter_map(|worker| {
                let status = match worker.state {
                    State::Starting(_) if slots.queue.jobs() > 1 => Status::Starting,
                    _ if pool.running.contains(&worker.id) => Status::Running,
                    _ => Status::Blocked,
                };
                Some((worker.attempt().or(worker.running())?, status))
            });
            let shelved = slots.shelved.iter().map(|&(id, _)| (id, Status::Shelved));
            for (id, status) in on_workers.chain(shelved) {
                let Some(slot) = slots.get(id) else { continue };
                let (since, admission) = slot.admitted;
                let may_never_end = status == Status::Shelved || cx.suspicion.is_suspect(id.submitter);
                let delays_only = may_never_end.then_some(slot.attempt.task.owner);
                let has_backpressure = slot.template.has_backpressure();
                let task = Task {
                    delays_only,
                    has_backpressure,
                    since,
                    depth: slot.attempt.rank.depth,
                    admission,
                    status,
                };
                jobs.entry(slot.template.job.id).or_default().push(task);
            }
        }
        Self { jobs, crowd: pool.crowd(), cpus: pool.offer.cpu.div_ceil(UNIT).max(1) as usize, now: cx.now }
    }

    /// `None` if the attempt must wait. A task on an idle worker costs no process now, but if it blocks then the task
    /// that it waits for will. So it is limited too, though later.
    pub fn admit(&self, Slot { attempt, template, .. }: &Slot, has_worker: bool) -> Option<Admission> {
        let Some(tasks) = self.jobs.get(&template.job.id).filter(|_| !template.role.is_actor()) else {
            return Some(Admission::AtOnce);
        };
        let may_go_unread = template.has_backpressure() && !attempt.rank.has_reader && !attempt.rank.rebuild;
        let counts = |task: &Task| may_go_unread || !task.has_backpressure;
        let count = tasks.iter().filter(|task| counts(task)).count();
        let is_within = |parts| count < parts * self.crowd / self.jobs.len();
        if is_within(1 + usize::from(has_worker)) {
            return Some(Admission::AtOnce);
        }
        let has_a_say =
            |task: &Task| counts(task) && task.delays_only.is_none_or(|owner| owner == attempt.task.owner);
        let (tasks, depth) =
            (&tasks.iter().copied().filter(has_a_say).collect::<Vec<_>>(), attempt.rank.depth);
        if self.extends_stack(tasks, &template.needs, depth) {
            Some(Admission::AtOnce)
        } else if !self.has_paused(tasks, depth) {
            None
        } else if is_within(2) {
            Some(Admission::AfterPause)
        } else {
            self.has_paused_for_extra(tasks, depth).then_some(Admission::Extra(depth))
        }
    }

    /// A new worker costs another job its own, and a burst of short tasks is over before it is up. So a job's workers
    /// at most double in the time of one start.
    pub fn is_growing(&self, job: JobId) -> bool {
        let Some(tasks) = self.jobs.get(&job) else { return false };
        let count = |status| tasks.iter().filter(|task| task.status == status).count();
        count(Status::Starting) >= count(Status::Running).max(1)
    }

    fn extends_stack(&self, tasks: &[Task], needs: &Resources, depth: u32) -> bool {
        let waiting = tasks.iter().filter(|task| matches!(task.status, Status::Blocked | Status::Shelved));
        let top = waiting.max_by_key(|task| (task.since, task.depth));
        let above = tasks.iter().filter(|task| top.is_none_or(|top| task.since > top.since));
        let is_bounded_by_cpus = needs.cpu >= UNIT || above.count() < self.cpus;
        is_bounded_by_cpus && top.is_none_or(|top| depth > top.depth)
    }

    fn has_paused(&self, tasks: &[Task], depth: u32) -> bool {
        let mut rivals =
            tasks.iter().filter(|task| task.depth == depth || task.admission != Admission::AtOnce);
        rivals.all(|task| self.now - task.since >= PAUSE)
    }

    fn has_paused_for_extra(&self, tasks: &[Task], depth: u32) -> bool {
        let is_extra = |task: &Task| task.admission == Admission::Extra(depth);
        let peers = || tasks.iter().filter(|task| task.depth == depth || is_extra(task));
        let shortest = if peers().count() >= self.crowd / self.jobs.len() { FLOOD_PAUSE } else { PAUSE };
        // The peers of a void task would probably be void too, and each would leave a worker behind.
        let doublings = peers().filter(|task| is_extra(task) || task.status == Status::Shelved).count();
        let pause = shortest.saturating_mul(2_u32.saturating_pow(doublings as u32));
        peers().all(|task| self.now - task.since >= pause)
    }
}
