//! Whether work is worth sending to a cold node, where it would have to start a worker.
//!
//! A start costs as much as a hundred short tasks, and holds a CPU meanwhile. If small jobs ran from every busy
//! node to a free one, their starts would make the next job run too, until the fleet did nothing but fork. So
//! short tasks keep to the warm nodes, unless they keep those busy or have stopped getting through.

use std::time::Duration;

use crate::Time;

/// About how much CPU a new worker takes, from its fork to its exit.
const START_US: u64 = 10_000;

/// Work that takes up less than one part in this many of the warm CPUs' time has little to gain from more.
const LIGHT_ONE_IN: u64 = 4;

/// When nothing has finished for this long, either the tasks are not short or they are behind some that are not.
const PATIENCE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default)]
pub(super) struct Footprint {
    /// The work that has been sent, less what a light load would have been in the same time.
    surplus_us: u64,
    updated: Time,
    /// Since when attempts have been outstanding and none has finished.
    waiting_since: Option<Time>,
    was_last_long: bool,
}

impl Footprint {
    pub fn advance(&mut self, now: Time, warm_cpus: u64) {
        let passed_us = (now - std::mem::replace(&mut self.updated, now)).as_micros() as u64;
        // The past counts for little, or a job would go on spreading long after its one large batch.
        let surplus_us = self.surplus_us.min(2 * START_US * warm_cpus);
        self.surplus_us = surplus_us.saturating_sub(passed_us * warm_cpus / LIGHT_ONE_IN);
    }

    /// `lane_us` is how long such lanes take, if that is known.
    pub fn on_sent(&mut self, lane_us: Option<u64>, now: Time) {
        self.surplus_us += lane_us.unwrap_or(0);
        self.was_last_long = is_long(lane_us);
        self.waiting_since.get_or_insert(now);
    }

    pub fn on_progress(&mut self, now: Time) {
        self.waiting_since = Some(now);
    }

    pub fn on_idle(&mut self) {
        self.waiting_since = None;
    }

    /// Whether a lane should take a cold node rather than wait, when this many like it are ready.
    pub fn should_grow(&self, lane_us: Option<u64>, ready: usize, warm_cpus: u64) -> bool {
        is_long(lane_us) || self.is_cramped(ready as u64 * lane_us.unwrap_or(0), warm_cpus)
    }

    /// Whether work that waits on a node should be recalled for a cold one.
    pub fn should_move(&self, warm_cpus: u64) -> bool {
        self.was_last_long || self.is_cramped(0, warm_cpus)
    }

    /// When patience will run out, if it has not.
    pub fn deadline(&self) -> Option<Time> {
        self.waiting_since.map(|since| since + PATIENCE).filter(|&due| due > self.updated)
    }

    fn is_cramped(&self, ready_us: u64, warm_cpus: u64) -> bool {
        let is_stalled = self.waiting_since.is_some() && self.deadline().is_none();
        is_stalled || self.surplus_us + ready_us >= START_US * warm_cpus
    }
}

fn is_long(lane_us: Option<u64>) -> bool {
    lane_us.is_none_or(|lane_us| lane_us >= START_US)
}
