//! Notices that the machine has been suspended, which the monotonic clock leaves out.
//!
//! The boot clock counts a suspension. A virtual machine that is paused may stop that too, and have only its date put right.
//! A date that is set forward looks the same, which is harmless: the core only asks again for what it took on trust.

use std::time::{Duration, Instant, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use tenure_core::timing::TICK;

pub fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

pub struct SuspensionWatch {
    /// Read before the others, so that a pause between the readings is no sign of a suspension.
    monotonic: Instant,
    others: [Duration; 2],
}

impl SuspensionWatch {
    pub fn new() -> Self {
        let monotonic = Instant::now();
        Self { monotonic, others: [since_boot(), UNIX_EPOCH.elapsed().unwrap_or_default()] }
    }

    /// If another clock has gained on the monotonic one since the last call, returns the boot clock's gain.
    pub fn take_suspension(&mut self) -> Option<Duration> {
        let before = std::mem::replace(self, Self::new());
        let counted = before.monotonic.elapsed() + TICK;
        let has_gained =
            self.others.iter().zip(before.others).any(|(now, then)| now.saturating_sub(then) > counted);
        let measured = self.monotonic.saturating_duration_since(before.monotonic);
        has_gained.then(|| self.others[0].saturating_sub(before.others[0] + measured))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_clock_shows_a_suspension() {
        for clock in 0..2 {
            let mut watch = SuspensionWatch::new();
            watch.monotonic += Duration::from_secs(60);
            watch.others[1 - clock] += Duration::from_secs(60);
            watch.others[clock] = watch.others[clock].saturating_sub(Duration::from_secs(1));
            let slept = watch.take_suspension().expect("a clock has gained");
            assert_eq!(slept >= Duration::from_secs(1), clock == 0);
        }
    }
}
