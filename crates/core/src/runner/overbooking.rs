//! Lets a small job's short task start on a full node, beside other jobs' long ones.
//!
//! Shares are evened out as tasks end, so a job that is under its share would otherwise wait for a task that may run for hours.
//!
//! Invariant: **this puts at most one task beyond the node's CPUs, and relaxes nothing else.** Memory, GPUs, named resources and
//! caps are checked as for any attempt.

use std::time::Duration;

use super::pool::Pool;
use super::preemption::slot_of;
use super::slot::Slot;
use super::slots::Slots;
use super::worker::Worker;
use crate::{Time, UNIT};

/// A task is waited for if it takes less than this, or less than so many times as long as the one that waits.
const LONG: Duration = Duration::from_millis(50);
const FAR_LONGER: u32 = 4;

/// Whether any attempt could be let start beyond the node's CPUs.
pub(super) fn has_room(slots: &Slots, pool: &Pool) -> bool {
    slots.queue.jobs() > 1 && pool.in_use.cpu + pool.claimed.cpu <= pool.offer.cpu && !slots.isolation.is_on()
}

/// Whether this one may. An actor would keep the CPU for life.
pub(super) fn is_allowed(slot: &Slot, slots: &Slots, pool: &Pool, now: Time) -> bool {
    let expected = |slot: &Slot| Duration::from_millis(slot.attempt.expected_ms.into());
    let uses_cpu = |it: &&Worker| !it.is_actor && it.grant.as_ref().is_some_and(|it| it.needs.cpu > 0);
    let rivals = || pool.running.iter().filter_map(|&process| pool.get(process)).filter(uses_cpu);
    let length =
        |rival: &Worker| rival.own_time(now).max(slot_of(rival, slots).map(expected).unwrap_or_default());
    has_room(slots, pool)
        && !slot.template.role.is_actor()
        && slot.template.needs.cpu <= UNIT.min(pool.offer.cpu)
        && slot.attempt.expected_ms < u16::MAX
        && rivals().any(|rival| slots.queue.is_behind(slot.template.job.id, rival.job.id, now))
        && rivals().all(|rival| length(rival) >= LONG.max(FAR_LONGER * expected(slot)))
}
