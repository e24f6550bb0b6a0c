//! Pre-emption that loses no work: a task starts beside those of lower priority, and the kernel gives it the CPU.
//!
//! To an attempt, the CPU of the lower priorities counts as free. The node then has more tasks running than CPUs, and the
//! lowest are *starved*: their workers are told to yield, so they run only on what the others leave. Starved time counts
//! toward no time limit.
//!
//! Invariant: a starved task has its CPU back before another of its priority starts.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::demand::Activity;
use super::pool::Pool;
use super::slot::Slot;
use super::slots::Slots;
use super::worker::{State, Worker};
use super::{Runner, caps, eviction};
use crate::context::Context;
use crate::signal::SlotId;
use crate::{Effect, ExitWork, Precedence, ProcessId, Time};

/// A worker goes on yielding for this long after it was last starved, so that a stream of bursts costs no system calls.
const RESTORE_AFTER: Duration = Duration::from_secs(1);

/// Where yielding cannot be undone, a worker that outranks others on its node yields only once it has been starved for this long.
const LAST_RESORT_AFTER: Duration = Duration::from_secs(1);

/// One worker's part in it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Starvation {
    since: Option<Time>,
    /// The time up to which that has been left out of its time limit.
    counted_to: Time,
    pub is_yielding: bool,
    /// It yields only to actors that have no calls, and so has its CPU all the same.
    is_nominal: bool,
}

impl Starvation {
    pub fn is_starved(&self) -> bool {
        self.since.is_some() && !self.is_nominal
    }

    pub fn is_displaced(&self) -> bool {
        self.since.is_some()
    }
}

/// The whole pool's.
#[derive(Clone, Debug, Default)]
pub(super) struct Preemption {
    /// While one attempt is considered for a CPU: how much the lower priorities use or have claimed, and how much it may
    /// [overbook](super::overbooking). Otherwise zero.
    pub cpu_below: u64,
    highest_starved: Option<Precedence>,
    /// Whether some worker is starved, or has yet to be restored.
    pub is_under_way: bool,
    /// How many priorities the workers' jobs have, besides the first.
    pub extra_priorities: usize,
    /// The kernel would not let this node restore a worker that has yielded.
    is_permanent: bool,
}

impl Preemption {
    /// Whether the worker could no longer take the CPU from a lower priority, and a new one could do its work.
    pub fn has_spoiled(&self, worker: &Worker) -> bool {
        self.is_permanent && worker.starvation.is_yielding && !worker.is_stateful()
    }
}

/// Applies the priorities and caps to the queue's heads, which it must be shown in order.
#[derive(Default)]
pub(super) struct Gate {
    /// The accounts whose quotas are being saved up for an earlier attempt.
    saving: Vec<Arc<str>>,
    highest: Precedence,
}

impl Gate {
    /// Returns whether the attempt may start if it fits, and has the pool count what it could pre-empt as free.
    pub fn admits(&mut self, slot: &Slot, slots: &Slots, pool: &mut Pool) -> bool {
        let (template, precedence) = (&slot.template, slot.class.precedence);
        if let Some((quota, used)) = caps::quota_and_use(slot, slots, pool)
            && let Some(account) = &slot.class.capped
            && (used + template.needs.cpu > quota || self.saving.contains(account))
        {
            self.saving.extend((template.needs.cpu <= quota).then(|| account.clone()));
            return false;
        }
        self.highest = self.highest.max(precedence);
        consider(precedence, slots, pool);
        // What one victim has freed must not be taken again while the next is dying.
        precedence == self.highest || template.needs.named.is_empty() || !eviction::is_under_way(pool)
    }
}

/// Has the pool count as free the CPU that an attempt of this priority could pre-empt.
pub(super) fn consider(precedence: Precedence, slots: &Slots, pool: &mut Pool) {
    let running = cpu_below(precedence, true, slots, pool);
    pool.preemption.cpu_below = running + claimed_below(precedence, slots, pool);
}

/// The CPU that the blocked tasks of lower priorities are waiting to have back.
pub(super) fn claimed_below(precedence: Precedence, slots: &Slots, pool: &Pool) -> u64 {
    if pool.claimed.cpu == 0 { 0 } else { cpu_below(precedence, false, slots, pool).min(pool.claimed.cpu) }
}

fn cpu_below(precedence: Precedence, is_running: bool, slots: &Slots, pool: &Pool) -> u64 {
    if !slots.demand.classes.has_any_below(precedence) {
        return 0;
    }
    let workers = pool.iter().filter(|worker| pool.running.contains(&worker.id) == is_running);
    let active = workers.filter_map(|it| slot_of(it, slots)).filter(|it| it.activity == Activity::Active);
    active.filter(|it| it.class.precedence < precedence).map(|it| it.template.needs.cpu).sum()
}

/// Whether a worker must give up its grant when its task ends, for the sake of a priority or a cap.
pub(super) fn must_pause(worker: &Worker, slot: &Slot, slots: &Slots, pool: &Pool) -> bool {
    let is_in_the_way = |starved| starved >= slot.class.precedence || pool.preemption.has_spoiled(worker);
    pool.preemption.highest_starved.is_some_and(is_in_the_way)
        || caps::quota_and_use(slot, slots, pool).is_some_and(|(quota, used)| used > quota)
}

pub(super) fn slot_of<'a>(worker: &Worker, slots: &'a Slots) -> Option<&'a Slot> {
    slots.get(worker.attempt().or(worker.running())?)
}

impl Runner {
    pub fn note_yielding_is_permanent(&mut self) {
        self.pool.preemption.is_permanent = true;
    }

    pub fn preempting_workers(&self) -> Vec<ProcessId> {
        let Some(starved) = self.pool.preemption.highest_starved else { return Vec::new() };
        let outranks =
            |it: &&Worker| slot_of(it, &self.slots).is_some_and(|slot| slot.class.precedence > starved);
        self.pool.iter().filter(outranks).map(|worker| worker.id).collect()
    }

    /// Each priority may need a worker for every CPU at a moment's notice, so the pool keeps that many.
    pub(super) fn count_priorities(&mut self, cx: &Context) {
        let priorities: BTreeSet<_> = self.pool.iter().map(|it| cx.accounts.priority_of(&it.job)).collect();
        self.pool.preemption.extra_priorities = priorities.len().saturating_sub(1);
    }

    /// Decides which workers are starved. Call it once tasks have started or ended, and before time limits are checked.
    pub fn review_starvation(&mut self, cx: &mut Context) {
        let classes = &self.slots.demand.classes;
        if !self.pool.preemption.is_under_way && !classes.has_any_below(classes.highest()) {
            return;
        }
        let (starved, now) = (self.choose_starved(0), cx.now);
        let slowed = self.choose_starved(self.cpu_of_idle_actors());
        let (is_permanent, mut is_under_way) = (self.pool.preemption.is_permanent, !starved.is_empty());
        for worker in self.pool.iter_mut() {
            let Starvation { since, counted_to, is_yielding, .. } = worker.starvation;
            let precedence = starved.iter().find(|(id, _)| *id == worker.id).map(|(_, it)| *it);
            if worker.starvation.is_starved() {
                worker.deadline = worker.deadline.map(|deadline| deadline + (now - counted_to));
            }
            worker.starvation.is_nominal = slowed.iter().all(|&(id, _)| id != worker.id);
            if since.is_some() || precedence.is_some() {
                worker.starvation.counted_to = now;
                // Its time says nothing about this node's speed.
                worker.running().into_iter().for_each(|id| self.slots.slot(id).delay_us = None);
            }
            worker.starvation.since = precedence.map(|_| since.unwrap_or(now));
            worker.meter.set_starved(worker.starvation.is_starved(), now);
            let should_yield = match worker.starvation.since {
                Some(since) => {
                    let is_lowest = precedence == starved.first().map(|(_, it)| *it);
                    let is_due = !is_permanent || is_lowest || now - since >= LAST_RESORT_AFTER;
                    is_yielding || (is_due && worker.state == State::Busy)
                }
                None => is_yielding && (is_permanent || now - worker.starvation.counted_to < RESTORE_AFTER),
            };
            // A worker that outranks a starved one must not share with it. A killed one needs the CPU to free its memory.
            // One that is exiting has a fixed time to save its work, which the promise to reclaim memory keeps short.
            let outranks = |slot: &Slot| starved.last().is_some_and(|(_, it)| *it < slot.class.precedence);
            let needs_cpu = matches!(worker.state, State::BeingKilled(_))
                || worker.state == State::Retiring
                || worker.exit_work == ExitWork::UnderWay
                || slot_of(worker, &self.slots).is_some_and(|slot| slot.is_retiring || outranks(slot));
            let should_yield = should_yield && (is_permanent || !needs_cpu);
            if should_yield != is_yielding {
                worker.starvation.is_yielding = should_yield;
                cx.effects.push(Effect::SetYielding(worker.id, should_yield));
            }
            is_under_way |= should_yield && !is_permanent;
        }
        let preemption = &mut self.pool.preemption;
        (preemption.highest_starved, preemption.is_under_way) =
            (starved.last().map(|(_, it)| *it), is_under_way);
    }

    fn cpu_of_idle_actors(&self) -> u64 {
        self.pool.held_by(|it| it.is_actor && it.running().is_some_and(|life| self.actors.is_idle(life))).cpu
    }

    /// The workers that must yield so that the rest fit, the lowest priority first.
    fn choose_starved(&self, unused_cpu: u64) -> Vec<(ProcessId, Precedence)> {
        let mut excess = self.pool.in_use.cpu.saturating_sub(self.pool.offer.cpu + unused_cpu);
        if excess == 0 {
            return Vec::new();
        }
        let running = self.pool.running.iter().filter_map(|&process| {
            let worker = self.pool.get(process)?;
            let slot = slot_of(worker, &self.slots).filter(|it| it.template.needs.cpu > 0)?;
            let Starvation { since, is_yielding, .. } = worker.starvation;
            let order = (since.is_none(), !is_yielding, Reverse(worker.since));
            Some((slot.class.precedence, order, process, slot.template.needs.cpu))
        });
        let mut running: Vec<_> = running.collect();
        running.sort_unstable();
        let highest = running.last().map(|it| it.0);
        let lower = running.into_iter().filter(|it| Some(it.0) < highest).take_while(|&(.., cpu)| {
            let is_needed = excess > 0;
            excess = excess.saturating_sub(cpu);
            is_needed
        });
        lower.map(|(precedence, _, process, _)| (process, precedence)).collect()
    }

    /// Call it on every tick, with the time since the last. While a higher priority keeps this node full, the tasks that a
    /// blocked one waits for are probably starved too. So its clock stops. It also does while a higher priority has a named
    /// resource here that one of its children needs.
    pub fn excuse_blocked_tasks(
        &mut self,
        gap: Duration,
        has_child_that_needs: impl Fn(SlotId, &str) -> bool,
    ) {
        let highest = self.slots.demand.classes.highest();
        let is_excused = |worker: &&Worker| {
            let Some((id, slot)) = worker.running().zip(slot_of(worker, &self.slots)) else { return false };
            let outranks = |it: &Worker| {
                slot_of(it, &self.slots).is_some_and(|it| it.class.precedence > slot.class.precedence)
            };
            let Pool { in_use, claimed, offer, .. } = &self.pool;
            let is_full = || in_use.cpu + claimed.cpu >= offer.cpu + self.cpu_of_idle_actors();
            (slot.class.precedence < highest && is_full())
                || self.pool.held_by(outranks).named.keys().any(|name| has_child_that_needs(id, name))
        };
        let blocked = self.pool.iter().filter(|it| it.deadline.is_some() && !it.reads.is_empty());
        for process in blocked.filter(is_excused).map(|it| it.id).collect::<Vec<_>>() {
            self.pool.worker(process).deadline.iter_mut().for_each(|deadline| *deadline = *deadline + gap);
        }
    }
}
