//! Which workers have built which per-worker objects, and when an attempt waits for such a worker.
//!
//! Submitters decide how many workers should have an object, by how many of its tasks they send at once. So an attempt
//! waits only for a worker that is busy with *other* tasks, and for no longer than the build has taken there.

use std::collections::VecDeque;
use std::time::Duration;

use super::pool::Pool;
use super::queue::Place;
use super::slot::Slot;
use super::slots::Slots;
use super::worker::{State, Worker};
use crate::{Affinity, Template, Time};

/// As many as a worker keeps. See `tenure._per_worker.cache`.
const REMEMBERED: usize = 16;

/// So many queued attempts are looked at, for one that need not wait.
const LOOKED_AT: usize = 64;

/// The objects that a worker is thought to have, the latest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Built {
    /// Each with how long its first task took, once that has ended.
    objects: VecDeque<(Affinity, Option<Duration>)>,
    /// That of the last task that it was given.
    current: Option<Affinity>,
}

impl Built {
    pub fn on_assigned(&mut self, affinity: Option<Affinity>) {
        self.current = affinity;
        let Some(key) = affinity else { return };
        let known = self.objects.iter().position(|it| it.0 == key).and_then(|at| self.objects.remove(at));
        self.objects.push_front(known.unwrap_or((key, None)));
        self.objects.truncate(REMEMBERED);
    }

    pub fn on_finished(&mut self, took: Duration) {
        if let Some((_, cost)) = self.objects.front_mut() {
            cost.get_or_insert(took);
        }
    }

    /// Whether such a task would need no build here.
    pub fn suits(&self, template: &Template) -> bool {
        template.affinity.is_none_or(|key| self.objects.iter().any(|it| it.0 == key))
    }

    fn cost_of(&self, key: Affinity) -> Option<Duration> {
        self.objects.iter().find(|it| it.0 == key)?.1
    }
}

/// The first attempt, from this one on in its line, that is not waiting for a worker.
pub(super) fn first_not_waiting(first: Place, slots: &Slots, pool: &Pool, now: Time) -> Option<Place> {
    let slot_at = |place: Place| slots.get(place.slot).expect("it is queued");
    if slot_at(first).template.affinity.is_none() || slots.isolation.is_on() {
        return Some(first);
    }
    let mut line = slots.queue.line_from(first, &slot_at(first).template).take(LOOKED_AT);
    line.find(|&(place, since)| !should_wait(slot_at(place), now - since, pool)).map(|(place, _)| place)
}

fn should_wait(slot: &Slot, waited: Duration, pool: &Pool) -> bool {
    let (template, confinement) = (&*slot.template, slot.confinement());
    let Some(key) = template.affinity else { return false };
    let is_worth_waiting_for = |worker: &Worker| {
        (worker.job.id, worker.state) == (template.job.id, State::Busy)
            && worker.suits(template, confinement)
            && worker.built.current != Some(key)
            && worker.built.cost_of(key).is_some_and(|cost| waited < cost)
    };
    // One that is blocked in a read is not running, and may be waiting for this very attempt.
    !pool
        .idle_for(template, confinement)
        .and_then(|id| pool.get(id))
        .is_some_and(|idle| idle.built.suits(template))
        && pool.running.iter().filter_map(|&id| pool.get(id)).any(is_worth_waiting_for)
}
