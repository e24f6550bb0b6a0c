//! Who makes room when the machine's real memory runs low.
//!
//! The worker that is furthest over what it has declared is *to blame*. Those whose end loses the least go first:
//!
//! 1. Idle workers that own nothing are asked to exit, so they finish what they have left unwritten.
//! 2. Tasks that can run again are killed, beginning with the lowest priority and the furthest over.
//! 3. An actor, a generator that has yielded, or a worker with results or a pool's state is killed only if it is to blame.
//!
//! A killed task then [waits for room](Shortage::holds_back), or it would use up its retries against the same neighbours.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use super::Runner;
use super::pool::Pool;
use super::preemption::slot_of;
use super::slots::Slots;
use super::worker::{State, Worker};
use crate::context::Context;
use crate::signal::{KillReason, Signal, SlotId};
use crate::{BackupRule, FunctionId, JobId, Map, Precedence, ProcessId, Template, Time};

/// A victim must have at least one part in this many of the blamed worker's excess. Ending smaller ones first would leave the
/// kernel time to pick its own.
const WORTH_ENDING: u64 = 8;

/// Nobody is killed for this long after idle workers have been asked to exit.
const EXIT_PATIENCE: Duration = Duration::from_millis(500);

/// One that has refused is not asked again for this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// A task that never fits thus gets its `OutOfMemoryError` after this long for each retry.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// How many functions a node remembers as hogs.
const HOGS_KEPT: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Shortage {
    asked_to_exit: Map<ProcessId, Time>,
    limits: Vec<Limit>,
    /// The functions whose tasks had to be killed in the last step, the latest first. Their neighbours do not go before them
    /// again, or each of their tries would cost those a retry.
    hogs: VecDeque<(JobId, FunctionId)>,
}

/// No more tasks of a function run at once than were left when one was killed.
#[derive(Clone, Debug)]
struct Limit {
    function: (JobId, FunctionId),
    most: usize,
    /// The attempt that was to blame, if that is of another function and no smaller than the victim. The limit ends with it.
    culprit: Option<SlotId>,
    until: Time,
}

/// A worker, with what its node knows of its memory.
#[derive(Clone, Copy)]
struct Suspect<'a> {
    worker: &'a Worker,
    bytes: u64,
    /// The bytes beyond what its task has declared.
    excess: u64,
    precedence: Precedence,
}

impl Shortage {
    pub fn is_on(&self) -> bool {
        !self.limits.is_empty()
    }

    fn note_hog(&mut self, function: (JobId, FunctionId)) {
        self.hogs.retain(|&it| it != function);
        self.hogs.push_front(function);
        self.hogs.truncate(HOGS_KEPT);
    }

    pub fn holds_back(&self, template: &Template, slots: &Slots, pool: &Pool) -> bool {
        let function = (template.job.id, template.function);
        self.limits.iter().any(|limit| {
            // A blocked task may be waiting for the one that is held back.
            let running = pool.running.iter().filter_map(|&process| pool.get(process));
            limit.function == function
                && running.filter(|it| function_of(it, slots) == Some(function)).count() >= limit.most
        })
    }
}

fn function_of(worker: &Worker, slots: &Slots) -> Option<(JobId, FunctionId)> {
    slot_of(worker, slots).map(|slot| (slot.template.job.id, slot.template.function))
}

impl Runner {
    /// Takes one step towards making room. `usage` has each worker's bytes, with those that this node holds for it.
    pub fn on_memory_low(
        &mut self,
        usage: &[(ProcessId, u64)],
        owns_nothing: impl Fn(ProcessId) -> bool,
        cx: &mut Context,
    ) {
        let asked = &mut self.pool.shortage.asked_to_exit;
        asked.retain(|_, &mut at| cx.now - at < ASK_AGAIN_AFTER);
        if self.pool.iter().any(|worker| self.is_making_room(worker, cx.now)) {
            return;
        }
        let suspects: Vec<_> = usage.iter().filter_map(|&(it, bytes)| self.suspect(it, bytes, cx)).collect();
        let Some(&blamed) = suspects.iter().max_by_key(|it| (it.excess, it.bytes)) else { return };

        let idle = suspects.iter().filter(|it| self.may_ask_to_exit(it.worker) && owns_nothing(it.worker.id));
        if total_bytes(idle.clone()) > blamed.excess / WORTH_ENDING {
            for process in idle.map(|it| it.worker.id).collect::<Vec<_>>() {
                self.pool.shortage.asked_to_exit.insert(process, cx.now);
                self.retire(process, cx);
            }
            return;
        }
        // Those that have declined a task stay only for their threads or their results, and the node inherits the results.
        let declined = suspects.iter().filter(|Suspect { worker, .. }| {
            worker.state == State::Suspended && worker.declined.is_some() && worker.id != blamed.worker.id
        });
        if total_bytes(declined.clone()) > blamed.bytes {
            return declined.for_each(|it| cx.signal(Signal::Kill(it.worker.id, KillReason::Stopped)));
        }

        let highest =
            suspects.iter().filter(|it| it.worker.running().is_some()).map(|it| it.precedence).max();
        let highest = highest.unwrap_or_default();
        let task = self.task_to_kill(&suspects, blamed, highest, &owns_nothing);
        let hog = self.task_function(blamed).filter(|_| task.is_none());
        let victim = task.unwrap_or(blamed);
        let is_evicted =
            self.evictable(highest, &owns_nothing).iter().any(|(it, _)| it.id == victim.worker.id);
        let reason = if is_evicted { KillReason::Evicted } else { KillReason::OutOfMemory };
        cx.signal(Signal::Kill(victim.worker.id, reason));
        if let Some(limit) = self.limit_after(victim, blamed, &suspects, cx.now) {
            self.pool.shortage.limits.retain(|it| it.function != limit.function);
            self.pool.shortage.limits.push(limit);
        }
        if let Some(function) = hog {
            self.pool.shortage.note_hog(function);
        }
    }

    pub fn jobs_awaiting_memory(&self) -> impl Iterator<Item = JobId> {
        self.pool.shortage.limits.iter().map(|limit| limit.function.0)
    }

    /// Call it on every tick.
    pub(super) fn lift_limits(&mut self, now: Time) {
        let mut limits = std::mem::take(&mut self.pool.shortage.limits);
        limits.retain(|limit| now < limit.until && limit.culprit.is_none_or(|it| self.is_assigned(it)));
        self.pool.shortage.limits = limits;
    }

    fn is_making_room(&self, worker: &Worker, now: Time) -> bool {
        let asked = self.pool.shortage.asked_to_exit.get(&worker.id);
        match worker.state {
            State::BeingKilled(_) => true,
            State::Retiring => asked.is_some_and(|&at| now - at < EXIT_PATIENCE),
            _ => false,
        }
    }

    fn suspect(&self, process: ProcessId, bytes: u64, cx: &Context) -> Option<Suspect<'_>> {
        let worker = self.pool.get(process)?;
        let declared = worker.grant.as_ref().map_or(0, |template| template.needs.memory());
        let precedence = match slot_of(worker, &self.slots) {
            Some(slot) => slot.class.precedence,
            None => Precedence::of(cx.accounts.priority_of(&worker.job)),
        };
        Some(Suspect { worker, bytes, excess: bytes.saturating_sub(declared), precedence })
    }

    fn task_function(&self, suspect: Suspect) -> Option<(JobId, FunctionId)> {
        function_of(suspect.worker, &self.slots).filter(|_| !suspect.worker.is_actor)
    }

    /// A borrowed handle that it has pickled may have no other hold.
    fn may_ask_to_exit(&self, worker: &Worker) -> bool {
        worker.state == State::Idle
            && !worker.is_stateful()
            && !worker.has_named_a_loan
            && !self.pool.shortage.asked_to_exit.contains_key(&worker.id)
    }

    /// `None` unless some task that has nothing else to lose would make a difference. `highest` is the highest running priority.
    fn task_to_kill<'a>(
        &self,
        suspects: &[Suspect<'a>],
        blamed: Suspect,
        highest: Precedence,
        owns_nothing: impl Fn(ProcessId) -> bool,
    ) -> Option<Suspect<'a>> {
        let may_go = |it: &&Suspect| {
            let (worker, is_blamed) = (it.worker, it.worker.id == blamed.worker.id);
            let Some(slot) = slot_of(worker, &self.slots) else { return is_blamed && !worker.is_stateful() };
            let can_run_again = slot.template.backup != BackupRule::Never
                && (slot.template.max_retries != Some(0) || it.precedence < highest)
                && !worker.attempt().is_some_and(|id| worker.parents.is_spared(id));
            let has_only_its_task =
                !worker.is_actor && !worker.is_stateful() && !slot.has_yielded() && owns_nothing(worker.id);
            has_only_its_task && (can_run_again || is_blamed || it.precedence < blamed.precedence)
        };
        // What a task has declared is its own, unless a higher priority needs it.
        let spare = |it: &Suspect| if it.precedence < highest { it.bytes } else { it.excess };
        let tasks = suspects.iter().filter(may_go);
        let is_hog = self.task_function(blamed).is_some_and(|it| self.pool.shortage.hogs.contains(&it));
        let worthwhile = tasks.clone().filter(|it| {
            spare(it) >= blamed.excess / WORTH_ENDING
                && (!is_hog || it.worker.id == blamed.worker.id || it.precedence < blamed.precedence)
        });
        let chosen = worthwhile.min_by_key(|it| (it.precedence, Reverse((it.excess, it.bytes))));
        // Declared bytes count here, since a worker that has declared nothing is to blame however small it is.
        let are_worthwhile_together = || total_bytes(tasks.clone()) >= blamed.excess;
        chosen
            .or_else(|| tasks.clone().max_by_key(|it| it.bytes).filter(|_| are_worthwhile_together()))
            .copied()
    }

    /// `None` if no neighbour's end would help, as when the task is too large by itself.
    fn limit_after(
        &self,
        victim: Suspect,
        blamed: Suspect,
        suspects: &[Suspect],
        now: Time,
    ) -> Option<Limit> {
        let function = self.task_function(victim)?;
        let siblings = suspects.iter().filter(|it| {
            it.worker.id != victim.worker.id && function_of(it.worker, &self.slots) == Some(function)
        });
        let culprit = blamed.worker.attempt().filter(|_| {
            function_of(blamed.worker, &self.slots) != Some(function) && blamed.bytes >= victim.bytes
        });
        // The limit outlasts these, since the function's next tasks are likely to be as large.
        let has_large_siblings = siblings.clone().any(|it| it.bytes >= victim.bytes / WORTH_ENDING);
        let limit = Limit { function, most: siblings.count(), culprit, until: now + LONGEST_WAIT };
        (has_large_siblings || culprit.is_some()).then_some(limit)
    }
}

fn total_bytes<'a>(suspects: impl Iterator<Item = &'a Suspect<'a>>) -> u64 {
    suspects.map(|it| it.bytes).sum()
}
