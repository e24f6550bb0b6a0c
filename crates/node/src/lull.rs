//! Finds the first quiet moment after a spell of work, when the heap can be trimmed and delay nobody.
//!
//! Dropping millions of results frees hundreds of megabytes, which the allocator would keep for good.

use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_secs(2);
/// A period is quiet if the loop has worked for less than this in it...
const QUIET: Duration = Duration::from_millis(10);
/// ...and this much work can have left something worth giving back.
const SPELL: Duration = Duration::from_millis(200);

pub struct LullWatch {
    period_start: Instant,
    in_period: Duration,
    since_lull: Duration,
}

impl LullWatch {
    pub fn new(now: Instant) -> Self {
        Self { period_start: now, in_period: Duration::ZERO, since_lull: Duration::ZERO }
    }

    /// Notes a turn of the loop, and returns whether a lull has now followed a spell of work.
    pub fn note(&mut self, start: Instant, end: Instant) -> bool {
        self.in_period += end - start;
        if end - self.period_start < PERIOD {
            return false;
        }
        let worked = std::mem::take(&mut self.in_period);
        self.period_start = end;
        self.since_lull += worked;
        let is_lull = worked < QUIET && self.since_lull >= SPELL;
        if is_lull {
            self.since_lull = Duration::ZERO;
        }
        is_lull
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_lull_follows_a_spell_of_work_and_none_comes_during_it() {
        let born = Instant::now();
        let mut watch = LullWatch::new(born);
        let lulls: Vec<_> = (1..)
            .zip([0, 500, 500, 0, 0].map(Duration::from_millis))
            .map(|(period, work)| watch.note(born + period * PERIOD - work, born + period * PERIOD))
            .collect();
        assert_eq!(lulls, [false, false, false, true, false]);
    }
}
