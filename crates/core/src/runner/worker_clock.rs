//! When a worker's step ended, by the node's clock.
//!
//! The node reads the outcomes of a stretch's steps several at a time. Timed by their arrival, the first would seem slow and
//! the others instant, both in the timeline and to the rule that finds slow nodes. So the worker sends the time on its own
//! clock. The two clocks run at one rate, and the report that arrived quickest gives their offset.

use std::fmt;

use crate::Time;

#[derive(Clone, Copy, Default)]
pub(super) struct WorkerClock {
    /// The worker's last reading, and the latest that it can have been by the node's clock.
    last: Option<(u64, Time)>,
    is_of_running_task: bool,
}

impl WorkerClock {
    pub fn note_end(&mut self, clock_us: u64, now: Time) {
        let from_last = |(last_us, last): (u64, Time)| {
            Some(Time { micros: last.micros.checked_add(clock_us.checked_sub(last_us)?)? })
        };
        self.last = Some((clock_us, self.last.and_then(from_last).map_or(now, |it| it.min(now))));
        self.is_of_running_task = true;
    }

    /// When the running task ended, if its worker has said.
    pub fn take_end(&mut self) -> Option<Time> {
        let (_, ended) = self.last?;
        std::mem::take(&mut self.is_of_running_task).then_some(ended)
    }
}

/// Its readings must not make two states look different to the model checker.
impl fmt::Debug for WorkerClock {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("WorkerClock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at_ms;

    #[test]
    fn steps_that_are_read_together_keep_their_own_times() {
        let mut clock = WorkerClock::default();
        let ends = [(7_000, 103), (7_010, 110), (7_012, 150), (7_030, 150)].map(|(clock_ms, read_ms)| {
            clock.note_end(clock_ms * 1_000, at_ms(read_ms));
            clock.take_end()
        });
        assert_eq!(ends, [103, 110, 112, 130].map(|ms| Some(at_ms(ms))));
        assert_eq!(clock.take_end(), None);
    }
}
