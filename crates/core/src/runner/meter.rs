//! How long a worker's running task has had its CPUs, which is what its account is billed for.
//!
//! The meter stops while the task is blocked or starved, since another task may then have those CPUs, and is billed for them.

use std::fmt;
use std::time::Duration;

use crate::Time;

#[derive(Clone, Copy, Default)]
pub(super) struct Meter {
    held: Duration,
    counted_to: Time,
    has_cpu: bool,
    is_starved: bool,
}

impl Meter {
    pub fn read(&self, now: Time) -> Duration {
        self.held + if self.has_cpu && !self.is_starved { now - self.counted_to } else { Duration::ZERO }
    }

    /// Returns the reading, and starts again from zero.
    pub fn take(&mut self, now: Time) -> Duration {
        self.advance(now);
        std::mem::take(&mut self.held)
    }

    pub fn set_has_cpu(&mut self, has_cpu: bool, now: Time) {
        self.advance(now);
        self.has_cpu = has_cpu;
    }

    pub fn set_starved(&mut self, is_starved: bool, now: Time) {
        self.advance(now);
        self.is_starved = is_starved;
    }

    fn advance(&mut self, now: Time) {
        (self.held, self.counted_to) = (self.read(now), now.max(self.counted_to));
    }
}

/// No decision depends on it, so it must not make two states look different to the model checker.
impl fmt::Debug for Meter {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Meter")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at_ms;

    #[test]
    fn time_that_is_blocked_or_starved_or_both_is_left_out_once() {
        let mut meter = Meter::default();
        meter.set_has_cpu(true, at_ms(100));
        meter.set_starved(true, at_ms(110));
        meter.set_has_cpu(false, at_ms(200));
        meter.set_starved(false, at_ms(300));
        meter.set_has_cpu(true, at_ms(400));
        assert_eq!([405, 407].map(|ms| meter.take(at_ms(ms)).as_millis()), [15, 2]);
    }
}
