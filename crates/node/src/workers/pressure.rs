//! Notices that memory is nearly gone while there is still time to choose what to kill.
//!
//! A task can outrun any reading. The kernel then prefers a worker to the node, and that is noticed too.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use tenure_core::Exit;

use crate::memory::{Memory, Reading};

/// Memory is low when less than this share of it is available.
const RESERVE_PERCENT: u64 = 5;
/// The next reading comes before workers that grow this fast could reach the reserve, within these bounds.
const GROWTH_BYTES_PER_SECOND: f64 = 16e9;
const SHORTEST_GAP: Duration = Duration::from_millis(100);
const LONGEST_GAP: Duration = Duration::from_secs(1);

pub struct PressureWatch {
    memory: Memory,
    deadline: Instant,
    /// Those that are accounted for.
    kernel_kills: u64,
}

impl PressureWatch {
    pub fn new(memory: Memory) -> Self {
        Self { kernel_kills: memory.kernel_kills(), memory, deadline: Instant::now() }
    }

    /// The kernel does not say whom it has killed, so each of its kills explains the next `SIGKILL`.
    pub fn explain(&mut self, exit: Exit) -> Exit {
        if exit != Exit::Signal(Signal::KILL.as_raw()) || self.memory.kernel_kills() <= self.kernel_kills {
            return exit;
        }
        self.kernel_kills += 1;
        Exit::OutOfMemory
    }

    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    /// Takes a reading if one is due.
    pub fn is_low(&mut self, now: Instant) -> bool {
        if now < self.deadline {
            return false;
        }
        let headroom_bytes = self.headroom_bytes();
        let gap = Duration::from_secs_f64(headroom_bytes as f64 / GROWTH_BYTES_PER_SECOND);
        self.deadline = now + gap.clamp(SHORTEST_GAP, LONGEST_GAP);
        headroom_bytes == 0
    }

    /// What is available now beyond the reserve, under the tightest limit.
    pub fn headroom_bytes(&self) -> u64 {
        let spare = |it: Reading| it.available_bytes.saturating_sub(it.total_bytes / 100 * RESERVE_PERCENT);
        self.memory.readings().map(spare).fold(u64::MAX, u64::min)
    }
}
