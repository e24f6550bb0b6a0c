//! Ends the attempts that reach their task's `timeout`, by killing their workers.
//!
//! The clock runs from when the worker calls the function. Each retry gets a new worker, so a task would never succeed
//! if slow imports counted against it. A rebuild has no limit, or a result that was once ready could be lost.
//! The clock stops while only the runtime holds the task up, since a lost node or a busy one must use no retry.

use std::time::Duration;

use super::Runner;
use super::lease_waits::PATIENCE;
use super::leases::Leases;
use super::lending::HeldAnswer;
use super::slots::Slots;
use super::worker::{Doom, State, Worker};
use crate::context::{Context, Signal};
use crate::reads::{ReadId, Reads};
use crate::timing::{OWN_PAUSE, PING_AFTER};
use crate::{ProcessId, RequestId, Time};

/// The clock starts anyway if the worker has not loaded the function after this long.
const LOADING_ALLOWANCE: Duration = Duration::from_secs(60);

impl Runner {
    pub fn on_began(&mut self, process: ProcessId, now: Time) {
        if let Some(worker) = self.pool.get_mut(process) {
            worker.deadline = time_limit(worker, &self.slots).map(|limit| now + limit);
        }
    }

    pub fn is_timed(&self, process: ProcessId, now: Time) -> bool {
        self.pool.get(process).is_some_and(|worker| is_timed(worker, &self.slots, now))
    }

    /// Call it on every tick, with the time since the last.
    pub fn enforce_time_limits(&mut self, gap: Duration, reads: &Reads, cx: &mut Context) {
        // If the whole machine was paused, so was the task, and a paused node must cost only time.
        let paused = if gap >= OWN_PAUSE { gap } else { Duration::ZERO };
        for worker in self.pool.iter_mut().filter(|worker| worker.state == State::Busy) {
            let Some(limit) = time_limit(worker, &self.slots) else { continue };
            let is_stopped = is_held_up(worker, &self.held_answers, reads)
                || may_wait_for_driver(worker, &mut self.slots.leases, cx);
            let paused = if is_stopped { gap } else { paused };
            let deadline = worker.deadline.map_or(cx.now + LOADING_ALLOWANCE + limit, |it| it + paused);
            worker.deadline = Some(deadline);
            if deadline <= cx.now {
                cx.signal(Signal::Kill(worker.id, Doom::TimedOut(limit)));
            }
        }
    }
}

/// Whether the task waits only for the runtime: for a lease, to have back what it has lent, or for results that have finished.
fn is_held_up(worker: &Worker, held_answers: &[HeldAnswer], reads: &Reads) -> bool {
    let id = |request: &RequestId| ReadId { process: worker.id, request: *request };
    let is_answered = |read| held_answers.iter().any(|held| held.has_values_of(read));
    let are_watches_finished = || {
        !worker.watches.is_empty() && worker.watches.iter().all(|it| reads.has_finished(id(it)) == Some(true))
    };
    let is_held = |read| is_answered(read) || reads.has_finished(read).unwrap_or_else(are_watches_finished);
    !worker.lease_waits.is_empty() || (!worker.reads.is_empty() && worker.reads.iter().map(id).all(is_held))
}

/// Whether the task is blocked while its job's driver is silent. That holds up the driver's values, and every descendant's writes.
fn may_wait_for_driver(worker: &Worker, leases: &mut Leases, cx: &mut Context) -> bool {
    let driver = worker.job.id.driver();
    !worker.reads.is_empty() && {
        leases.renew(driver, cx);
        leases.is_overdue(driver, PING_AFTER, cx.now) && !leases.is_overdue(driver, PATIENCE, cx.now)
    }
}

/// Whether the running task has a limit, and its clock has started.
pub(super) fn is_timed(worker: &Worker, slots: &Slots, now: Time) -> bool {
    time_limit(worker, slots).zip(worker.deadline).is_some_and(|(limit, deadline)| deadline <= now + limit)
}

fn time_limit(worker: &Worker, slots: &Slots) -> Option<Duration> {
    let slot = slots.get(worker.running()?)?;
    slot.template.timeout.filter(|_| !slot.attempt.rank.rebuild)
}
