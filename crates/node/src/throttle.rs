//! Back-pressure on a process that submits faster than the cluster runs, which bounds the memory of its unfinished tasks.
//!
//! Those tasks may all be waiting for something that the process would do next. So if none ends for a while, the limit is raised.

use std::time::{Duration, Instant};

/// So many take about 500 MB.
const LEAST_LIMIT: usize = 1_000_000;
/// A job of long chains needs many unfinished tasks for each CPU that it keeps busy.
const LIMIT_PER_CPU: usize = 256;
/// It doubles with the limit.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);

pub struct Throttle {
    doublings: u32,
    /// The limit before any doubling, and when the cluster's CPUs were counted for it.
    limit: Option<(usize, Instant)>,
    last_pending: usize,
    last_progress: Instant,
}

impl Throttle {
    pub fn new(now: Instant) -> Self {
        Self { doublings: 0, limit: None, last_pending: 0, last_progress: now }
    }

    /// Call it on every turn, with the number of unfinished tasks. Returns whether the process should wait.
    pub fn review(&mut self, pending: usize, count_cpus: impl FnOnce() -> usize, now: Instant) -> bool {
        let has_progressed = pending < std::mem::replace(&mut self.last_pending, pending);
        if pending < LEAST_LIMIT / 2 {
            self.doublings = 0;
        }
        let is_full = pending >= LEAST_LIMIT && pending >= self.limit(count_cpus, now) << self.doublings;
        let is_stuck =
            is_full && !has_progressed && now - self.last_progress >= FIRST_PATIENCE * (1 << self.doublings);
        self.doublings += u32::from(is_stuck);
        if has_progressed || is_stuck || !is_full {
            self.last_progress = now;
        }
        is_full && !is_stuck
    }

    /// For a caller that does not review on every turn. The time since it last did shows nothing about progress.
    pub fn restart_patience(&mut self, now: Instant) {
        self.last_progress = now;
    }

    fn limit(&mut self, count_cpus: impl FnOnce() -> usize, now: Instant) -> usize {
        self.limit.take_if(|(_, at)| now - *at >= FIRST_PATIENCE);
        self.limit.get_or_insert_with(|| (LEAST_LIMIT.max(LIMIT_PER_CPU * count_cpus()), now)).0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One turn a second.
    fn waits<const N: usize>(cpus: usize, pending: [usize; N]) -> [bool; N] {
        let mut now = Instant::now();
        let mut throttle = Throttle::new(now);
        pending.map(|pending| {
            now += Duration::from_secs(1);
            throttle.review(pending, || cpus, now)
        })
    }

    #[test]
    fn a_driver_waits_for_as_long_as_its_tasks_keep_ending() {
        assert_eq!(waits(8, [5, 4, 3, 2, 1, 0].map(|over| LEAST_LIMIT + over)), [true; 6]);
        assert_eq!(waits(8, [LEAST_LIMIT, LEAST_LIMIT - 1]), [true, false]);
    }

    #[test]
    fn the_limit_rises_while_nothing_ends_and_returns_afterwards() {
        let pending = [1, 1, 1, 2, 2, 2, 2, 2, 0, 1].map(|it| it * LEAST_LIMIT);
        assert_eq!(waits(8, pending), [true, false, false, true, true, true, false, false, false, true]);
    }

    #[test]
    fn a_large_fleet_has_a_higher_limit() {
        assert_eq!(waits(100_000, [25_000_000, 26_000_000]), [false, true]);
    }
}
