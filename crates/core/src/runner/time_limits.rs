//! Ends the attempts that reach their task's `timeout`, by killing their workers.
//!
//! The clock runs from when the worker calls the function. Each retry gets a new worker, so a task would never succeed
//! if slow imports counted against it. A rebuild and its descendants have no limit, or a result that was once ready could be lost.
//! The clock stops while only the runtime holds the task up, since a lost node or a busy one must use no retry.
//! A download counts while its bytes arrive, or a loop of reads would never reach its limit.

use std::time::Duration;

use super::Runner;
use super::lending::HeldAnswer;
use super::slots::Slots;
use super::worker::{State, Worker};
use crate::context::Context;
use crate::leases::Leases;
use crate::reads::Reads;
use crate::services::Services;
use crate::signal::{KillReason, ReadId, Signal};
use crate::store::Store;
use crate::timing::{HICCUP, LEASE, OWN_PAUSE, PING_AFTER};
use crate::{ProcessId, RequestId, Time};

/// The clock starts anyway if the worker has not loaded the function and its arguments after this long.
const LOADING_ALLOWANCE: Duration = Duration::from_secs(60);

impl Runner {
    pub fn on_began(&mut self, process: ProcessId, now: Time) {
        if let Some(worker) = self.pool.get_mut(process) {
            worker.deadline = time_limit(worker, &self.slots).map(|limit| now + limit);
        }
    }

    pub fn on_want(&mut self, process: ProcessId, request: RequestId, now: Time) {
        if let Some(worker) = self.pool.get_mut(process) {
            worker.wants.push((request, now));
        }
    }

    pub fn on_supplied(&mut self, process: ProcessId, request: RequestId) {
        if let Some(worker) = self.pool.get_mut(process) {
            worker.wants.retain(|&(other, _)| other != request);
        }
    }

    pub fn is_timed(&self, process: ProcessId, now: Time) -> bool {
        self.pool.get(process).is_some_and(|worker| is_timed(worker, &self.slots, now))
    }

    /// Call it on every tick, with the time since the last.
    pub fn enforce_time_limits(&mut self, gap: Duration, reads: &Reads, services: &mut Services) {
        let Services { cx, leases, store, .. } = services;
        // If the whole machine was paused, so was the task, and a paused node must cost only time.
        let paused = if gap >= OWN_PAUSE { gap } else { Duration::ZERO };
        for worker in self.pool.iter_mut().filter(|worker| worker.state == State::Busy) {
            let Some(limit) = time_limit(worker, &self.slots) else { continue };
            let held_for = if may_wait_for_driver(worker, leases, cx) {
                Some(Duration::MAX)
            } else {
                held_up_for(worker, &self.held_answers, reads, store, cx.now)
                    .max(unanswered_for(worker, reads, cx))
            };
            // A wait is left out once it has lasted for a hiccup, and then from its start.
            let paused = match held_for.filter(|&wait| wait >= HICCUP) {
                Some(wait) if wait < HICCUP + gap => wait.max(gap),
                Some(_) => gap,
                None => paused,
            };
            let deadline = worker.deadline.map_or(cx.now + LOADING_ALLOWANCE + limit, |it| it + paused);
            worker.deadline = Some(deadline);
            let may_be_left_out = |wait| wait < HICCUP && wait > cx.now - deadline;
            if deadline <= cx.now && !held_for.is_some_and(may_be_left_out) {
                cx.signal(Signal::Kill(worker.id, KillReason::TimedOut(limit)));
            }
        }
    }
}

/// `None` unless the task waits only for the runtime. For results that have finished, it is the time since any of their bytes
/// arrived. A wait for a rebuild, for a lease, or to have back what it has lent, is left out however short it is.
fn held_up_for(
    worker: &Worker,
    held_answers: &[HeldAnswer],
    reads: &Reads,
    store: &Store,
    now: Time,
) -> Option<Duration> {
    if worker.awaits_lease() {
        return Some(Duration::MAX);
    }
    let id = |request: &RequestId| ReadId { process: worker.id, request: *request };
    let for_values = |read| {
        reads.has_finished(read).filter(|&has_finished| has_finished)?;
        Some(if reads.lacks_source(read) { Duration::MAX } else { now - reads.progressed(read, store)? })
    };
    let for_read = |read| {
        if held_answers.iter().any(|held| held.has_values_of(read)) {
            Some(Duration::MAX)
        } else if reads.has_finished(read).is_some() {
            for_values(read)
        } else {
            worker.watches.iter().map(id).map(for_values).min()?
        }
    };
    // `None` is the least, so one read that is not held up decides.
    worker.reads.iter().map(id).map(for_read).min()?
}

/// How long the task has waited for an answer that its driver, or the silent owner of what it reads, has yet to give.
fn unanswered_for(worker: &Worker, reads: &Reads, cx: &Context) -> Option<Duration> {
    let awaited =
        worker.reads.iter().flat_map(|&request| reads.awaited(ReadId { process: worker.id, request }, 0));
    let silences = awaited.map(|result| cx.suspicion.silence(result.owner.node, cx.now));
    let for_driver = worker.wants.first().map(|&(_, asked)| cx.now - asked);
    silences.filter(|silence| (PING_AFTER..LEASE).contains(silence)).chain(for_driver).max()
}

/// Whether the task is blocked while its job's driver is silent. That holds up the driver's values, and every descendant's writes.
fn may_wait_for_driver(worker: &Worker, leases: &mut Leases, cx: &mut Context) -> bool {
    let driver = worker.job.id.driver();
    !worker.reads.is_empty() && driver != cx.me.node && {
        leases.renew(driver, cx);
        leases.is_overdue(driver, PING_AFTER, cx.now) && !leases.is_overdue(driver, LEASE, cx.now)
    }
}

/// Whether the running task has a limit, and its clock has started.
pub(super) fn is_timed(worker: &Worker, slots: &Slots, now: Time) -> bool {
    time_limit(worker, slots).zip(worker.deadline).is_some_and(|(limit, deadline)| deadline <= now + limit)
}

fn time_limit(worker: &Worker, slots: &Slots) -> Option<Duration> {
    let slot = slots.get(worker.running()?)?;
    let serves_rebuild = slot.attempt.ancestry.as_ref().is_some_and(|ancestry| ancestry.is_rebuild);
    slot.template.timeout.filter(|_| !slot.attempt.rank.rebuild && !serves_rebuild)
}
