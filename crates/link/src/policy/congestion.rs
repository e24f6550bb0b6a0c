//! Tells a congested network from a cut, by how long the dials that succeed take to connect.
//!
//! Across a cut a dial never connects, and the others connect at once. Under congestion they connect late.

use std::time::Duration;

use tokio::time::Instant;

/// One lost packet, which delays a dial by a second, does not bring the average up to this. Two in a row do.
const SLOW: Duration = Duration::from_millis(300);
/// An average that no dial has added to for this long is dropped, so that a cut that follows is still gone round.
const STALE_AFTER: Duration = Duration::from_secs(3);
/// So that a pause of this process counts for no more than one lost packet.
const LONGEST_SAMPLE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct Congestion {
    /// A moving average, and when it last moved.
    connect_time: Option<(Duration, Instant)>,
}

impl Congestion {
    pub fn on_connected(&mut self, took: Duration, now: Instant) {
        self.connect_time = Some(((3 * self.connect_time(now) + took.min(LONGEST_SAMPLE)) / 4, now));
    }

    fn connect_time(&self, now: Instant) -> Duration {
        self.connect_time.filter(|&(_, at)| now - at < STALE_AFTER).map_or(Duration::ZERO, |(time, _)| time)
    }

    pub fn is_congested(&self, now: Instant) -> bool {
        self.connect_time(now) >= SLOW
    }
}
