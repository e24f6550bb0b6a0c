//! Exponential back-off, with jitter so that those who failed together do not try again together.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Backoff {
    shortest: Duration,
    longest: Duration,
    ceiling: Duration,
    pause: Duration,
}

impl Backoff {
    pub const fn new(shortest: Duration, longest: Duration) -> Self {
        Self { shortest, longest, ceiling: Duration::ZERO, pause: Duration::ZERO }
    }

    /// Between the dials to one peer.
    pub const fn for_dials() -> Self {
        Self::new(Duration::from_millis(20), Duration::from_secs(2))
    }

    /// Zero until it is first lengthened.
    pub fn pause(&self) -> Duration {
        self.pause
    }

    pub fn lengthen(&mut self) {
        self.ceiling = (2 * self.ceiling).clamp(self.shortest, self.longest);
        self.pause = self.ceiling.mul_f32(0.5 + fastrand::f32() / 2.0);
    }

    pub fn reset(&mut self) {
        (self.ceiling, self.pause) = (Duration::ZERO, Duration::ZERO);
    }
}
