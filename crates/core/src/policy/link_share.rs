//! When an owner may take a restart point, so that those use a small share of its link's time.

use std::time::Duration;

use crate::Time;

/// The link brings restart points for no more than one part in so many of the time.
const TIME_PER_USE: f64 = 50.0;

/// What is assumed of the link until it has been timed: 100 Mbit/s.
const ASSUMED_BYTES_PER_S: f64 = 12.5e6;

/// A job that loses its nodes replays about one part in so many of its history, within these bounds.
const HISTORY_PER_INTERVAL: u32 = 8;
const SHORTEST_INTERVAL: Duration = Duration::from_secs(2);
const LONGEST_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub(crate) struct LinkShare {
    began: Time,
    last_tried: Time,
    last_used: Time,
    bytes_per_s: Option<f64>,
}

impl LinkShare {
    pub fn new(now: Time) -> Self {
        Self { began: now, last_tried: now, last_used: now, bytes_per_s: None }
    }

    /// The most bytes that a restart point may have, if one is due.
    pub fn take_turn(&mut self, now: Time) -> Option<u64> {
        let interval = ((now - self.began) / HISTORY_PER_INTERVAL).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL);
        (now - self.last_tried >= interval).then(|| {
            self.last_tried = now;
            ((now - self.last_used).as_secs_f64() / TIME_PER_USE * self.rate()) as u64
        })
    }

    pub fn is_timed(&self) -> bool {
        self.bytes_per_s.is_some()
    }

    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.rate())
    }

    pub fn on_arrived(&mut self, bytes: u64, took: Duration, now: Time) {
        self.bytes_per_s = Some(bytes as f64 / took.max(Duration::from_micros(100)).as_secs_f64());
        self.last_used = now;
    }

    /// The link may have slowed down, or a source may have died. So it is timed again.
    pub fn on_overdue(&mut self, waited: Duration, now: Time) {
        (self.bytes_per_s, self.last_used) = (None, now + waited.mul_f64(TIME_PER_USE));
    }

    fn rate(&self) -> f64 {
        self.bytes_per_s.unwrap_or(ASSUMED_BYTES_PER_S)
    }
}
