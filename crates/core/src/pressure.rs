//! Notices that memory is nearly gone while there is still time to choose what to kill.
//!
//! A task can outrun any reading. The kernel then prefers a worker to the node, and that is noticed too.
//! This stands beside the [`Node`](crate::Node), and turns the shell's readings into its events.

use std::time::Duration;

use crate::timing::HEARTBEAT;
use crate::{Event, Exit, ProcessId, Time};

/// Memory is low when less than this share of it is available.
const RESERVE_PERCENT: u64 = 5;
/// Cached copies are dropped while less than this share is available, so that nobody is killed for them.
const CACHE_RESERVE_PERCENT: u64 = 12;
/// The next reading comes before workers that grow this fast could reach the reserve, within these bounds.
const GROWTH_BYTES_PER_SECOND: f64 = 16e9;
const SHORTEST_GAP: Duration = Duration::from_millis(100);
/// Readings for the cache wake nobody, so they can come sooner.
const SHORTEST_CACHE_GAP: Duration = Duration::from_millis(10);
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// Of the machine, or of one limit within it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryReading {
    pub total_bytes: u64,
    /// What is free, or only caches files.
    pub available_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct Pressure {
    read_at: Time,
    read_from: Time,
    /// Those that are accounted for.
    kernel_kills: u64,
}

impl Pressure {
    /// `kernel_kills` is how many processes the kernel has killed here for lack of memory.
    pub fn new(kernel_kills: u64, now: Time) -> Self {
        Self { read_at: now, read_from: now, kernel_kills }
    }

    /// When the next readings are wanted.
    pub fn read_at(&self) -> Time {
        self.read_at
    }

    /// Whether to take them now. While memory is plentiful they come with a heartbeat, and wake nobody.
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.read_from
    }

    /// Returns whether memory is low. The workers are then to be measured, for [`alarm`](Self::alarm).
    pub fn on_readings(&mut self, now: Time, readings: &[MemoryReading]) -> bool {
        let headroom_bytes = headroom_bytes(readings);
        let gap = Duration::from_secs_f64(headroom_bytes as f64 / GROWTH_BYTES_PER_SECOND);
        self.read_at = now + gap.clamp(SHORTEST_GAP, LONGEST_GAP);
        self.read_from = if gap < LONGEST_GAP { self.read_at } else { now + (LONGEST_GAP - HEARTBEAT) };
        headroom_bytes == 0
    }

    /// `usage` has the bytes of each worker and its subprocesses, or `None` for one that is dying. That one's
    /// memory is on its way back, and an alarm would cost another worker. One that the kernel has just
    /// killed may only seem small, so the readings must have been taken after the workers were measured.
    pub fn alarm(usage: &[(ProcessId, Option<u64>)], readings: &[MemoryReading]) -> Option<Event> {
        let usage = usage.iter().map(|&(process, bytes)| Some((process, bytes?))).collect::<Option<_>>()?;
        (headroom_bytes(readings) == 0).then_some(Event::MemoryLow(usage))
    }

    /// What the store should give back, if anything, and when to look again. That need be done only if the node is awake anyway.
    pub fn review_cache(readings: &[MemoryReading]) -> (Option<Event>, Duration) {
        let reserve = |it: &MemoryReading| it.total_bytes / 100 * CACHE_RESERVE_PERCENT;
        let lacking = readings.iter().map(|it| reserve(it).saturating_sub(it.available_bytes)).max();
        let gap = Duration::from_secs_f64(headroom_bytes(readings) as f64 / GROWTH_BYTES_PER_SECOND);
        (
            lacking.filter(|&bytes| bytes > 0).map(Event::MemoryTight),
            gap.clamp(SHORTEST_CACHE_GAP, LONGEST_GAP),
        )
    }

    /// The kernel does not say whom it has killed, so each of its kills explains the next `SIGKILL`.
    pub fn explain(&mut self, exit: Exit, kernel_kills: u64) -> Exit {
        if exit != Exit::SIGKILL || kernel_kills <= self.kernel_kills {
            return exit;
        }
        self.kernel_kills += 1;
        Exit::OutOfMemory
    }
}

/// What is available beyond the reserve, under the tightest limit.
fn headroom_bytes(readings: &[MemoryReading]) -> u64 {
    let spare =
        |it: &MemoryReading| it.available_bytes.saturating_sub(it.total_bytes / 100 * RESERVE_PERCENT);
    readings.iter().map(spare).fold(u64::MAX, u64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIGKILL: Exit = Exit::SIGKILL;
    const GB: u64 = 1_000_000_000;
    const ROOMY: MemoryReading = MemoryReading { total_bytes: 100 * GB, available_bytes: 50 * GB };
    const TIGHT: MemoryReading = MemoryReading { total_bytes: GB, available_bytes: GB / 25 };

    #[test]
    fn readings_come_faster_as_the_tightest_limit_nears() {
        let start = Time::default();
        let after = |readings: &[MemoryReading]| {
            let mut pressure = Pressure::new(0, start);
            (pressure.on_readings(start, readings), (pressure.read_at() - start).as_millis())
        };
        assert_eq!(after(&[]), (false, 1000));
        assert_eq!(after(&[ROOMY]), (false, 1000));
        assert_eq!(after(&[MemoryReading { available_bytes: 13 * GB, ..ROOMY }]), (false, 500));
        assert_eq!(after(&[ROOMY, TIGHT]), (true, 100));
    }

    #[test]
    fn there_is_no_alarm_while_a_worker_is_dying_or_once_the_shortage_is_over() {
        let (running, dying) = ((ProcessId(1), Some(GB)), (ProcessId(2), None));
        assert_eq!(Pressure::alarm(&[running], &[TIGHT]), Some(Event::MemoryLow(vec![(running.0, GB)])));
        assert_eq!(Pressure::alarm(&[running, dying], &[TIGHT]), None);
        assert_eq!(Pressure::alarm(&[running], &[ROOMY]), None);
    }

    #[test]
    fn each_new_kill_by_the_kernel_explains_one_sigkill() {
        let mut pressure = Pressure::new(3, Time::default());
        assert_eq!(pressure.explain(SIGKILL, 3), SIGKILL);
        assert_eq!(pressure.explain(Exit::Signal(11), 4), Exit::Signal(11));
        assert_eq!(pressure.explain(SIGKILL, 4), Exit::OutOfMemory);
        assert_eq!(pressure.explain(SIGKILL, 4), SIGKILL);
    }
}
