//! Saving up resources for an attempt that needs more than is free.
//!
//! Without a reservation, a stream of small tasks would take each CPU or byte as it came free, and a large task would
//! never start. But a reservation leaves resources idle, and the task in its way may run for hours. So it expires.
//! Small tasks then fill the gaps (backfilling) until the tasks that outlasted it have ended. The next reservation
//! lasts as long as the attempt has waited in all, so it soon outlasts any stream of small tasks.

use std::time::Duration;

use super::pool::Pool;
use super::queue::Queue;
use crate::{JobId, Resources, Time};

/// How long the first reservation lasts.
const FIRST_HOLD: Duration = Duration::from_millis(250);

/// An attempt that was handed back keeps its claim if it returns within this long.
const FORGET_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(super) struct Reservation {
    job: JobId,
    needs: Resources,
    first_asked: Time,
    last_queued: Time,
    state: State,
}

#[derive(Clone, Copy, Debug)]
enum State {
    Holding {
        until: Time,
    },
    /// The tasks that were running at this time are in the way.
    Backfilling {
        since: Time,
    },
}

impl Reservation {
    pub fn new(job: JobId, needs: &Resources, now: Time) -> Self {
        let state = State::Holding { until: now + FIRST_HOLD };
        Self { job, needs: needs.clone(), first_asked: now, last_queued: now, state }
    }

    pub fn is_for(&self, job: JobId, needs: &Resources) -> bool {
        self.job == job && self.needs == *needs
    }

    /// Whether its job has had no such attempt queued here for a while.
    pub fn has_lapsed(&mut self, queue: &Queue, now: Time) -> bool {
        if queue.has_any(|job, needs| self.is_for(job, needs)) {
            self.last_queued = now;
        }
        now - self.last_queued >= FORGET_AFTER
    }

    pub fn is_holding(&self) -> bool {
        matches!(self.state, State::Holding { .. })
    }

    /// The attempt is still first in line, and still does not fit.
    pub fn renew(&mut self, pool: &Pool, now: Time) {
        self.state = match self.state {
            State::Holding { until } if now >= until => State::Backfilling { since: now },
            State::Backfilling { since } if pool.fits_beside(&self.needs, |worker| worker.since <= since) => {
                State::Holding { until: now + (now - self.first_asked) }
            }
            state => state,
        };
    }

    /// Whether an attempt must wait, because it would take some of a resource that is being saved up.
    pub fn excludes(&self, needs: &Resources, pool: &Pool) -> bool {
        let lacks = |name: &String| {
            self.needs.amount(name).saturating_add(pool.in_use.amount(name)) > pool.offer.amount(name)
        };
        self.is_holding()
            && ((needs.cpu > 0 && !pool.has_cpu(self.needs.cpu)) || needs.named.keys().any(lacks))
    }
}
