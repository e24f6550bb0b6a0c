//! What a task lends while it waits, and when it has that back.
//!
//! A blocked task lends its CPU to any task. It lends its memory and custom resources only to *heirs*: the tasks that
//! a blocked holder of such resources is waiting for. The answer to its read is then held back, to keep two rules:
//!
//! - **Tasks that are not blocked never hold more of a named resource than the node has.** The one exception is a task that
//!   has given up on a wait, or has lost an owner. Its borrower may run until that task cancels it, so it cannot wait long.
//! - A task that has got its values waits for a CPU, ahead of every task that has yet to start. A timeout or an error is
//!   not delayed for that. Nor is a task delayed by long ones, since it cannot move to another node.
//!
//! A held answer waits only for tasks that are not blocked, so it cannot be part of a deadlock.
//!
//! A task that *polls*, with reads that time out, is waiting too. It may also be computing, so between its reads it
//! keeps its CPU from the tasks at its own depth, which it cannot be waiting for, until it has run for long.
//! None of its reads is answered while an heir lacks only what such tasks hold. They are soon all blocked at once.

use std::collections::BTreeSet;
use std::time::Duration;

use super::demand::Activity;
use super::running::{HURRY_AFTER, HURRY_AGAIN_AFTER};
use super::worker::Worker;
use super::{Runner, preemption};
use crate::context::Context;
use crate::signal::{ReadEnd, ReadId, Signal};
use crate::{Map, ProcessId, Resources, ResultId, Time};

/// A task that has had its CPU for this long no longer keeps a blocked one from going on. It takes four times as long
/// for each time over that the node's CPUs are in use already.
pub(super) const LONG_HOLD: Duration = Duration::from_secs(4);

/// A task that has given up on a wait goes on after this long, if its borrower has been running for as long.
const LONGEST_LOAN: Duration = Duration::from_secs(10);

/// A read that could be answered, if its task had back what it has lent.
#[derive(Clone, Debug)]
pub(super) struct HeldAnswer {
    read: ReadId,
    since: Time,
    needs_cpu: bool,
    is_owner_lost: bool,
    /// It has neither failed nor got all its results. Every wait for watches ends so.
    is_partial: bool,
    /// It has timed out, and its task has been polling for long enough to be taken for waiting.
    is_poll: bool,
    /// A poll lets heirs go first.
    yields: bool,
}

impl HeldAnswer {
    pub fn has_values_of(&self, read: ReadId) -> bool {
        self.read == read && self.needs_cpu
    }
}

/// The state of a task since one of its reads first timed out.
#[derive(Clone, Debug)]
pub(super) struct Polling {
    since: Time,
    /// How long it last ran between two reads.
    gap: Duration,
    depth: u32,
    /// Whether a read has yet to time out.
    is_waiting: bool,
    /// See [`LONG_HOLD`].
    is_long: bool,
    /// While it lends its CPU without being blocked.
    pub lends_until: Option<Time>,
    /// The results that have been hurried for it lately, and when to forget that.
    hurried: BTreeSet<ResultId>,
    pub hurry_again_at: Time,
}

impl Polling {
    fn new(now: Time) -> Self {
        let (gap, depth, is_waiting, is_long, lends_until, hurried) = Default::default();
        Self { since: now, gap, depth, is_waiting, is_long, lends_until, hurried, hurry_again_at: now }
    }

    pub fn on_blocked(&mut self, gap: Duration, depth: u32) {
        (self.gap, self.depth, self.is_waiting) = (gap, depth, true);
    }

    pub fn keeps_cpu_from(&self, depth: u32) -> bool {
        !self.is_waiting && !self.is_long && depth == self.depth
    }

    /// A read has been answered. If it timed out, the task is expected to poll again about as soon as it did before.
    fn on_answered(&mut self, was_poll: bool, now: Time) {
        self.lends_until = was_poll.then(|| now + 2 * self.gap + HURRY_AFTER);
    }
}

impl Runner {
    /// Returns whether the read blocks a task. If so, [`Signal::Resumed`] will say when to answer it.
    pub fn hold_answer(&mut self, read: ReadId, end: ReadEnd, now: Time) -> bool {
        let Some(worker) = self.pool.get_mut(read.process) else { return false };
        if worker.watches.remove(&read.request) && end == ReadEnd::OwnerLost {
            self.on_watch_lost(read.process, now);
        }
        let worker = self.pool.worker(read.process);
        // If another of its threads has lent what the task holds, this one must not go on without it.
        if worker.side_reads.on_ended(read.request, end, now) && !worker.reads.is_empty() {
            worker.reads.insert(read.request);
        }
        if !worker.reads.contains(&read.request) {
            return false;
        }
        let is_partial = matches!(end, ReadEnd::Enough | ReadEnd::Expired);
        let follows_a_loss =
            is_partial && worker.watch_lost_at.is_some_and(|since| now - since < LONGEST_LOAN);
        let is_owner_lost = end == ReadEnd::OwnerLost || follows_a_loss;
        let needs_cpu = matches!(end, ReadEnd::Complete | ReadEnd::Enough) && !is_owner_lost;
        worker.has_given_up |= end != ReadEnd::Complete;
        if let Some(held) = self.held_answers.iter_mut().find(|held| held.read == read) {
            (held.needs_cpu, held.is_owner_lost) =
                (held.needs_cpu && needs_cpu, held.is_owner_lost || is_owner_lost);
            return true;
        }
        let polling = (end == ReadEnd::Expired).then(|| worker.polling.get_or_insert(Polling::new(now)));
        let is_poll = polling.is_some_and(|polling| {
            polling.is_waiting = false;
            now - polling.since >= HURRY_AFTER
        });
        self.held_answers.push(HeldAnswer {
            read,
            since: now,
            needs_cpu,
            is_owner_lost,
            is_partial,
            is_poll,
            yields: is_poll,
        });
        true
    }

    /// A future or `as_completed` has met a lost owner. The task waits for those through other reads, which have no results
    /// and may begin before or after this. One thread settles all futures, so any of those reads could hold up the news.
    pub fn on_watch_lost(&mut self, process: ProcessId, now: Time) {
        let Some(worker) = self.pool.get_mut(process) else { return };
        worker.watch_lost_at = Some(now);
        for held in
            self.held_answers.iter_mut().filter(|held| held.read.process == process && held.is_partial)
        {
            (held.needs_cpu, held.is_owner_lost) = (false, true);
        }
    }

    /// Whether a task that polls should now hurry this result. Its reads may be too short for any tick to find one open.
    pub fn should_hurry_for_poll(&mut self, process: ProcessId, result: ResultId, now: Time) -> bool {
        let polling = self.pool.get_mut(process).and_then(|worker| worker.polling.as_mut());
        let Some(polling) = polling.filter(|it| now - it.since >= HURRY_AFTER) else { return false };
        if polling.hurry_again_at <= now {
            polling.hurried.clear();
            polling.hurry_again_at = now + HURRY_AGAIN_AFTER;
        }
        polling.hurried.insert(result)
    }

    /// Releases every answer that can be, oldest first, and keeps new tasks from what the others are waiting for.
    pub(super) fn resume_tasks(&mut self, cx: &mut Context) {
        self.pool.claimed = Resources::default();
        let mut held = std::mem::take(&mut self.held_answers);
        held.retain(|answer| !self.try_to_resume(answer, cx));
        self.held_answers = held;
    }

    /// Call it once heirs have had their chance to start.
    pub(super) fn end_polls(&mut self, cx: &mut Context) {
        let mut held = std::mem::take(&mut self.held_answers);
        let mut has_changed = false;
        for answer in held.iter_mut().filter(|it| it.yields && !self.has_heir_waiting(it.read.process)) {
            (answer.yields, has_changed) = (false, true);
        }
        self.held_answers = held;
        if has_changed {
            self.resume_tasks(cx);
        }
    }

    /// Call it on every tick. The tasks that have stopped polling have their CPUs back.
    pub(super) fn end_polling(&mut self, now: Time) {
        self.note_long_pollers(now);
        let stopped = self.pool.iter_mut().filter(|worker| worker.reads.is_empty()).filter_map(|worker| {
            worker.polling.as_mut()?.lends_until.take_if(|until| *until <= now).map(|_| worker.id)
        });
        stopped.collect::<Vec<_>>().into_iter().for_each(|process| self.return_cpu(process, now));
    }

    /// Only the tasks at a task's own depth count against it, or a deep recursion would never lend to anything.
    fn note_long_pollers(&mut self, now: Time) {
        let mut cpu_by_depth = Map::<u32, u64>::default();
        for worker in self.pool.iter().filter(|worker| worker.lends_for_polling()) {
            if let (Some(polling), Some(grant)) = (&worker.polling, &worker.grant) {
                *cpu_by_depth.entry(polling.depth).or_default() += grant.needs.cpu;
            }
        }
        let offer = self.pool.offer.cpu;
        for Worker { polling, since, .. } in self.pool.iter_mut() {
            let Some(polling) = polling else { continue };
            let in_use = cpu_by_depth.get(&polling.depth).copied().unwrap_or(0);
            polling.is_long = now - *since >= long_hold(in_use, offer);
        }
    }

    /// Returns whether the answer is no longer held.
    fn try_to_resume(&mut self, answer: &HeldAnswer, cx: &mut Context) -> bool {
        let ReadId { process, request } = answer.read;
        // If the task has ended meanwhile, the read is that of a thread which it has left behind.
        let worker = self.pool.get(process).filter(|worker| worker.reads.contains(&request));
        if let Some(worker) = worker
            && let (Some(id), Some(template)) = (worker.running(), worker.grant.clone())
        {
            let (needs, is_last) = (&template.needs, worker.reads.len() == 1);
            if answer.yields && !answer.is_owner_lost {
                return false;
            }
            if !needs.named.is_empty()
                && !self.pool.is_lent(needs, &worker.environment.gpus)
                && !self.must_share(answer, worker, needs, cx.now)
            {
                // Tasks that poll would take turns for ever. But a claim must not keep others waiting for a long task.
                if self.pool.will_be_lent(needs, &worker.environment.gpus) {
                    self.pool.claimed.add_named(needs);
                }
                return false;
            }
            let slot = self.slots.get(id).expect("it is running");
            let is_within_cap = self.may_resume_within_cap(slot, cx);
            preemption::consider(slot.class.precedence, &self.slots, &mut self.pool);
            let has_cpu = || is_within_cap && self.can_return_cpu(needs.cpu, cx.now);
            let must_wait = answer.needs_cpu && is_last && !has_cpu();
            self.pool.preemption.cpu_below = 0;
            if must_wait {
                self.pool.claimed.add_named(needs);
                // Other accounts may use the CPU that a cap keeps it from.
                self.pool.claimed.cpu += if is_within_cap { needs.cpu } else { 0 };
                self.slots.set_activity(id, Activity::Active);
                return false;
            }
            self.unblock(answer, cx.now);
        }
        cx.signal(Signal::Resumed(answer.read));
        true
    }

    /// Whether a task must go on beside its borrower, because waiting could hang its program or break promise 4.
    fn must_share(&self, answer: &HeldAnswer, worker: &Worker, needs: &Resources, now: Time) -> bool {
        let is_recent = |it: &Worker| it.reads.is_empty() && now - it.since.max(it.resumed) < LONGEST_LOAN;
        let has_waited = worker.has_given_up && now - answer.since >= LONGEST_LOAN;
        answer.is_owner_lost
            || (has_waited
                && !self.pool.will_be_lent(needs, &worker.environment.gpus)
                && self.pool.offer.has_named(needs, &self.pool.held_by(is_recent)))
    }

    fn unblock(&mut self, &HeldAnswer { read, is_poll, .. }: &HeldAnswer, now: Time) {
        let worker = self.pool.worker(read.process);
        worker.reads.remove(&read.request);
        if worker.reads.is_empty() {
            worker.resumed = now;
            worker.polling.iter_mut().for_each(|polling| polling.on_answered(is_poll, now));
            if !worker.lends_for_polling() {
                self.return_cpu(read.process, now);
            }
        }
    }

    pub(super) fn return_cpu(&mut self, process: ProcessId, now: Time) {
        if let Some(id) = self.pool.worker(process).running() {
            self.pool.take_cpu(process, &mut self.slots.queue, now);
            self.slots.set_activity(id, Activity::Active);
        }
    }

    fn can_return_cpu(&self, cpu: u64, now: Time) -> bool {
        let pool = &self.pool;
        if pool.has_cpu(cpu) {
            return true;
        }
        let long = long_hold(pool.in_use.cpu, pool.offer.cpu);
        // An actor does not give its CPU back by finishing, so nothing waits for one.
        let recent = pool.held_by(|it| !it.is_actor && now - it.since.max(it.resumed) < long);
        recent.cpu + pool.claimed.cpu + cpu <= pool.offer.cpu
    }

    /// Whether a queued heir is waiting for tasks that poll to lend it the kind of resource that this worker's task holds.
    fn has_heir_waiting(&self, process: ProcessId) -> bool {
        let Some(lender) = self.pool.get(process).and_then(|worker| worker.grant.as_ref()) else {
            return false;
        };
        !lender.needs.named.is_empty()
            && self.slots.queue.backwards().any(|(needs, id, _)| {
                let rank = self.slots.get(id).expect("it is queued").attempt.rank;
                needs.named.keys().any(|name| lender.needs.amount(name) > 0)
                    && self.pool.awaits_polls(needs, rank)
            })
    }
}

/// See [`LONG_HOLD`].
fn long_hold(cpu_in_use: u64, offer: u64) -> Duration {
    let times_over = (cpu_in_use / offer.max(1)).saturating_sub(1);
    LONG_HOLD.saturating_mul(4_u32.saturating_pow(times_over.try_into().unwrap_or(u32::MAX)))
}
