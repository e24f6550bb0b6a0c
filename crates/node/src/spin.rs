//! When a thread should poll for a moment before it sleeps.
//!
//! A lone call passes through four threads, and waking each takes longer than its work does. Polling saves that, but
//! uses a CPU. So it is done only while most of the CPUs are idle, and only while it lately has paid off.
//!
//! A polling thread must yield. The kernel often puts a thread that it has woken on its own CPU, expecting it to sleep.

use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};
use std::{fs, thread};

/// It is a little over a round trip in which every thread sleeps.
const LONGEST_SPIN: Duration = Duration::from_micros(500);
const LOAD_IS_GOOD_FOR: Duration = Duration::from_millis(5);

/// A miss adds two to the back-off, and a hit takes one away. At the most, one wait in 64 is polled for.
const MOST_BACK_OFF: u32 = 8;

#[derive(Debug, Default)]
pub struct SpinPolicy {
    back_off: u32,
    waits_to_skip: u32,
    cpus: Option<usize>,
    /// Whether the machine had idle CPUs, and when.
    was_idle: Option<(bool, Instant)>,
}

impl SpinPolicy {
    /// Calls `is_ready` until it returns true, if that is worth it. Returns whether it did.
    pub fn spin(&mut self, mut is_ready: impl FnMut() -> bool) -> bool {
        let Some(deadline) = self.begin() else { return false };
        let mut has_come = false;
        while !has_come && Instant::now() < deadline {
            thread::yield_now();
            has_come = is_ready();
        }
        self.end(has_come);
        has_come
    }

    /// Says until when to poll for the wait that begins now, if at all.
    pub(crate) fn begin(&mut self) -> Option<Instant> {
        if self.waits_to_skip > 0 {
            self.waits_to_skip -= 1;
            return None;
        }
        let now = Instant::now();
        if self.was_idle.is_none_or(|(_, at)| now - at >= LOAD_IS_GOOD_FOR) {
            let cpus =
                *self.cpus.get_or_insert_with(|| thread::available_parallelism().map_or(1, usize::from));
            self.was_idle = Some((runnable_threads().is_some_and(|it| 2 * it <= cpus), now));
        }
        self.was_idle.is_some_and(|(is_idle, _)| is_idle).then(|| now + LONGEST_SPIN)
    }

    /// Backs off exponentially while waits outlast the polling.
    pub(crate) fn end(&mut self, was_in_time: bool) {
        if was_in_time {
            self.back_off = self.back_off.saturating_sub(1);
        } else {
            self.back_off = MOST_BACK_OFF.min(self.back_off + 2);
            self.waits_to_skip = (1 << self.back_off) / 4 - 1;
        }
    }
}

/// On the whole machine, even from inside a container.
fn runnable_threads() -> Option<usize> {
    let mut text = [0; 128];
    let len = fs::File::open("/proc/loadavg").ok()?.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..len]).ok()?.split([' ', '/']).nth(3)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn polled_of_1000(policy: &mut SpinPolicy, is_idle: bool, is_in_time: bool) -> usize {
        let wait = |_: &u32| {
            policy.was_idle = Some((is_idle, Instant::now() + Duration::from_secs(600)));
            policy.begin().inspect(|_| policy.end(is_in_time)).is_some()
        };
        (0..1000).filter(wait).count()
    }

    #[test]
    fn it_polls_only_for_short_waits_on_an_idle_machine() {
        let mut policy = SpinPolicy::default();
        assert_eq!(polled_of_1000(&mut policy, false, true), 0);
        assert!(polled_of_1000(&mut policy, true, false) <= 20);
        assert!(polled_of_1000(&mut policy, true, true) >= 930);
        assert!(runnable_threads() >= Some(1));
    }
}
