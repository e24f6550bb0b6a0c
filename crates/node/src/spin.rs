//! When a thread should poll for a moment before it sleeps.
//!
//! A lone call passes through four threads, and waking each takes longer than its work does. Polling saves that, but
//! uses a CPU. So it is done only once some of the thread's own CPUs have been idle, and only while it pays off. A host
//! may be busy while the CPUs of one container on it are idle.
//!
//! A polling thread must yield. The kernel often puts a thread that it has woken on its own CPU, expecting it to sleep.

use std::sync::LazyLock;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::thread::{CpuSet, sched_getaffinity};

/// It is a little over a round trip in which every thread sleeps.
const LONGEST_SPIN: Duration = Duration::from_micros(500);

/// The kernel counts idle time in ticks of 10 ms, so a shorter span would show little.
const REVIEW_EVERY: Duration = Duration::from_millis(50);

/// A lone call that sleeps uses one CPU at a time. With this many more idle, each of its threads can have one.
const IDLE_CPUS_NEEDED: f64 = 2.5;

/// Polling itself keeps CPUs busy. So once it has begun, they are not looked at until the back-off passes this.
const BACK_OFF_THAT_PAYS: u32 = 2;

/// A miss adds two to the back-off, and a hit takes one away. At the most, one wait in 64 is polled for.
const MOST_BACK_OFF: u32 = 8;

#[derive(Debug, Default)]
pub struct SpinPolicy {
    back_off: u32,
    waits_to_skip: u32,
    has_idle_cpus: bool,
    /// When the CPUs were last looked at, and how long they had been idle by then.
    review: Option<(Instant, Duration)>,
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
        // A yield that gave away a time slice has delayed what came meanwhile.
        self.end(has_come && Instant::now() < deadline);
        has_come
    }

    /// Says until when to poll for the wait that begins now, if at all.
    pub(crate) fn begin(&mut self) -> Option<Instant> {
        if self.waits_to_skip > 0 {
            self.waits_to_skip -= 1;
            return None;
        }
        let now = Instant::now();
        let is_paying_off = self.has_idle_cpus && self.back_off <= BACK_OFF_THAT_PAYS;
        if !is_paying_off && self.review.is_none_or(|(at, _)| now - at >= REVIEW_EVERY) {
            self.note_idle_time(own_idle_time().unwrap_or_default(), now);
        }
        self.has_idle_cpus.then(|| now + LONGEST_SPIN)
    }

    fn note_idle_time(&mut self, idle: Duration, now: Instant) {
        let Some((then, before)) = self.review.replace((now, idle)) else { return };
        self.has_idle_cpus = idle.saturating_sub(before) >= (now - then).mul_f64(IDLE_CPUS_NEEDED);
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

/// How long the CPUs that this thread may use have been idle in all. `None` if a quota allows it too few of them.
fn own_idle_time() -> Option<Duration> {
    static CPUS: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    let cpus = sched_getaffinity(None).ok().filter(|_| *CPUS as f64 > IDLE_CPUS_NEEDED + 1.0)?;
    let ticks = idle_ticks(&fs::read_to_string("/proc/stat").ok()?, &cpus);
    Some(Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64))
}

fn idle_ticks(proc_stat: &str, cpus: &CpuSet) -> u64 {
    let of_line = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        let cpu = fields.next()?.parse().ok()?;
        fields.nth(3)?.parse::<u64>().ok().filter(|_| cpu < CpuSet::MAX_CPU && cpus.is_set(cpu))
    };
    proc_stat.lines().filter_map(of_line).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn polled_of_1000(policy: &mut SpinPolicy, idle_cpus: u32, is_in_time: bool) -> usize {
        // It is so far ahead that the real CPUs are never looked at.
        let start = Instant::now() + Duration::from_secs(3600);
        policy.review = Some((start, Duration::ZERO));
        policy.note_idle_time(idle_cpus * REVIEW_EVERY, start + REVIEW_EVERY);
        (0..1000).filter(|_| policy.begin().inspect(|_| policy.end(is_in_time)).is_some()).count()
    }

    #[test]
    fn it_polls_only_for_short_waits_beside_idle_cpus() {
        let mut policy = SpinPolicy::default();
        assert_eq!(polled_of_1000(&mut policy, 2, true), 0);
        assert!(polled_of_1000(&mut policy, 3, false) <= 20);
        assert!(polled_of_1000(&mut policy, 3, true) >= 930);
    }

    #[test]
    fn only_the_threads_own_cpus_count() {
        let mut cpus = CpuSet::new();
        [1, 2].into_iter().for_each(|cpu| cpus.set(cpu));
        let proc_stat =
            "cpu  9 9 9 777 9\ncpu0 3 3 3 700 3\ncpu1 3 3 3 70 3\ncpu2 3 3 3 7 3\nintr 1 2 3 4 5\n";
        assert_eq!(idle_ticks(proc_stat, &cpus), 77);
    }
}
