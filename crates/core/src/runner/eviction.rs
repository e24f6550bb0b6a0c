//! Pre-emption by killing, for what a starved task would keep: its memory, and its named resources.
//!
//! An evicted task runs again, and uses no retry. Never evicted are a worker that has state or owns results, and an attempt
//! whose owner has not allowed it. Owners stop allowing it after a few times, so every task finishes in the end.

use std::cmp::Reverse;
use std::time::Duration;

use super::pool::Pool;
use super::slot::Slot;
use super::worker::{State, Worker};
use super::{Runner, caps, preemption};
use crate::context::Context;
use crate::signal::KillReason;
use crate::{Precedence, ProcessId, Resources};

/// An attempt waits this long for a lower priority to end by itself.
pub(super) const EVICT_AFTER: Duration = Duration::from_secs(2);

pub(super) fn is_under_way(pool: &Pool) -> bool {
    pool.iter().any(|worker| worker.state == State::BeingKilled(KillReason::Evicted))
}

impl Runner {
    /// The youngest tasks of lower priority that hold what an attempt has long been waiting for.
    pub fn victims_for_resources(
        &self,
        owns_nothing: impl Fn(ProcessId) -> bool,
        cx: &Context,
    ) -> Vec<ProcessId> {
        if self.pool.in_use.named.is_empty() || is_under_way(&self.pool) || self.slots.isolation.is_on() {
            return Vec::new();
        }
        let overdue =
            self.slots.queue.backwards().filter(|it| !it.0.named.is_empty() && cx.now - it.2 >= EVICT_AFTER);
        let mut overdue: Vec<_> = overdue.filter_map(|(_, id, _)| Some((id, self.slots.get(id)?))).collect();
        overdue.retain(|(_, slot)| !cx.roster.is_dead(slot.template.job.id.driver()));
        overdue.sort_unstable_by_key(|(id, slot)| slot.place(*id));

        // What will be in use once the victims have gone, and the attempts before this one have started.
        let (mut in_use, mut started_cpu, mut victims) = (self.pool.in_use.clone(), 0, Vec::new());
        for (_, slot) in overdue {
            if !self.would_have_cpu(slot, started_cpu) {
                continue;
            }
            let mut candidates = self.evictable(slot.class.precedence, &owns_nothing);
            candidates.retain(|(worker, _)| !victims.contains(&worker.id));
            let needs = &slot.template.needs;
            let fits = |staying: &Resources, going: &[ProcessId]| {
                self.pool.offer.has_named(needs, staying)
                    && self.pool.has_gpus(needs, |it| !victims.contains(&it.id) && !going.contains(&it.id))
            };
            let Some(chosen) = fewest_to_make_room(fits, &in_use, candidates) else {
                continue;
            };
            for (worker, victim) in chosen {
                in_use.subtract_named(&victim.template.needs);
                victims.push(worker.id);
            }
            in_use.add_named(needs);
            started_cpu += needs.cpu;
        }
        victims
    }

    /// The tasks below this priority that may be killed: the lowest first, and among those the youngest.
    pub(super) fn evictable(
        &self,
        above: Precedence,
        owns_nothing: impl Fn(ProcessId) -> bool,
    ) -> Vec<(&Worker, &Slot)> {
        let busy = self.pool.iter().filter(|worker| worker.state == State::Busy && !worker.is_stateful());
        let tasks = busy.filter_map(|worker| {
            let id = worker.running().filter(|&id| !worker.parents.is_spared(id))?;
            let slot = self.slots.get(id).filter(|it| it.class.precedence < above)?;
            // It may have gone on to the next in its line by the time that the signal comes.
            let allows =
                |id| self.slots.get(id).is_some_and(|it| it.attempt.may_be_evicted && !it.has_yielded());
            (worker.line.iter().all(|turn| allows(turn.slot)) && owns_nothing(worker.id))
                .then_some((worker, slot))
        });
        let mut tasks: Vec<_> = tasks.collect();
        tasks.sort_by_key(|(worker, slot)| (slot.class.precedence, Reverse(worker.since)));
        tasks
    }

    /// Killing for an attempt would be in vain if it could not start then, after others that take this much CPU.
    fn would_have_cpu(&self, slot: &Slot, others: u64) -> bool {
        let stays = |worker: &Worker| {
            preemption::slot_of(worker, &self.slots)
                .is_some_and(|it| it.class.precedence >= slot.class.precedence)
        };
        let cpu = others + slot.template.needs.cpu;
        (slot.template.needs.cpu == 0 || self.pool.held_by(stays).cpu + cpu <= self.pool.offer.cpu)
            && caps::quota_and_use(slot, &self.slots, &self.pool)
                .is_none_or(|(quota, used)| used + cpu <= quota)
    }
}

/// The first candidates that free enough for `needs`, without any that could be spared. `None` if all would not do.
fn fewest_to_make_room<'a>(
    fits: impl Fn(&Resources, &[ProcessId]) -> bool,
    in_use: &Resources,
    mut candidates: Vec<(&'a Worker, &'a Slot)>,
) -> Option<Vec<(&'a Worker, &'a Slot)>> {
    let mut staying = in_use.clone();
    candidates.iter().for_each(|(_, slot)| staying.subtract_named(&slot.template.needs));
    let mut going: Vec<_> = candidates.iter().map(|(worker, _)| worker.id).collect();
    fits(&staying, &going).then_some(())?;
    candidates.reverse();
    candidates.retain(|(worker, slot)| {
        going.retain(|&it| it != worker.id);
        staying.add_named(&slot.template.needs);
        let must_go = !fits(&staying, &going);
        if must_go {
            going.push(worker.id);
            staying.subtract_named(&slot.template.needs);
        }
        must_go
    });
    Some(candidates)
}
