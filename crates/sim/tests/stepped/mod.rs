//! Time for the tests of heads, whose worlds move in steps of one length.

use std::time::Duration;

pub trait Stepped {
    const STEP: Duration;

    fn step(&mut self);

    fn pass(&mut self, span: Duration) {
        (0..span.as_millis() / Self::STEP.as_millis()).for_each(|_| self.step());
    }

    /// Returns how long it took.
    #[track_caller]
    fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let mut waited = Duration::ZERO;
        while !condition(self) {
            assert!(waited < Duration::from_secs(60), "it never happened");
            self.step();
            waited += Self::STEP;
        }
        waited
    }
}
