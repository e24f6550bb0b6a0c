//! How long an unused connection to one peer stays open.
//!
//! It starts short, so that a node's connections follow its current peers. It grows whenever a connection is needed
//! again soon after it was closed, so that a peer that is used now and then is not dialled each time.

use std::time::Duration;

use tokio::time::Instant;

const SHORTEST_IDLE: Duration = Duration::from_secs(10);
pub const LONGEST_IDLE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct IdleTimeout {
    timeout: Duration,
    closed_at: Option<Instant>,
}

impl Default for IdleTimeout {
    fn default() -> Self {
        Self { timeout: SHORTEST_IDLE, closed_at: None }
    }
}

impl IdleTimeout {
    pub fn get(&self) -> Duration {
        self.timeout
    }

    /// One end has closed the connection because it was idle.
    pub fn on_closed(&mut self, now: Instant) {
        self.closed_at = Some(now);
    }

    pub fn on_opened(&mut self, now: Instant) {
        self.timeout = match self.closed_at.take().map(|closed_at| now - closed_at) {
            None => self.timeout,
            Some(gap) if gap < LONGEST_IDLE => (2 * (self.timeout + gap)).min(LONGEST_IDLE),
            Some(_) => SHORTEST_IDLE,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_is_used_at_intervals_is_dialled_again_only_once() {
        for interval in [11, 25, 59].map(Duration::from_secs) {
            let (mut idle, used) = (IdleTimeout::default(), Instant::now());
            idle.on_closed(used + idle.get());
            idle.on_opened(used + interval);
            assert!(idle.get() > interval);
        }
    }

    #[test]
    fn a_long_absence_makes_it_short_again() {
        let (mut idle, now) = (IdleTimeout { timeout: LONGEST_IDLE, closed_at: None }, Instant::now());
        idle.on_closed(now);
        idle.on_opened(now + LONGEST_IDLE);
        assert_eq!(idle.get(), SHORTEST_IDLE);
    }
}
