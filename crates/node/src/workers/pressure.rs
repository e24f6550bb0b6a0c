//! Notices that memory is nearly gone while there is still time to choose what to kill.

use std::time::{Duration, Instant};

use crate::memory::Memory;

/// Memory is low when less than this share of it is available.
const RESERVE_PERCENT: u64 = 5;
/// The next reading comes before workers that grow this fast could reach the reserve, within these bounds.
const GROWTH_BYTES_PER_SECOND: f64 = 16e9;
const SHORTEST_GAP: Duration = Duration::from_millis(100);
const LONGEST_GAP: Duration = Duration::from_secs(1);

pub struct PressureWatch {
    memory: Memory,
    deadline: Instant,
}

impl PressureWatch {
    pub fn new(memory: Memory) -> Self {
        Self { memory, deadline: Instant::now() }
    }

    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    /// Takes a reading if one is due.
    pub fn is_low(&mut self, now: Instant) -> bool {
        if now < self.deadline {
            return false;
        }
        let headroom_bytes = self
            .memory
            .readings()
            .map(|reading| {
                reading.available_bytes.saturating_sub(reading.total_bytes / 100 * RESERVE_PERCENT)
            })
            .fold(u64::MAX, u64::min);
        let gap = Duration::from_secs_f64(headroom_bytes as f64 / GROWTH_BYTES_PER_SECOND);
        self.deadline = now + gap.clamp(SHORTEST_GAP, LONGEST_GAP);
        headroom_bytes == 0
    }
}
