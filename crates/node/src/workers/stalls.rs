//! Finds the workers that do nothing at all, with the processes that their tasks have started.
//!
//! Whatever a task does, some thread must be given a CPU for it, if only to write a byte or to go back to sleep. So a
//! worker has stalled only if the kernel's count of time has not moved for any thread. If that cannot be read, it has not.
//!
//! Nor has it while a subprocess that this task started is outside its process group. That is how a program runs a command under
//! a time limit of its own, so the wait is probably meant.
//!
//! A worker that wakes but uses next to no CPU is reported as polling, which is far weaker evidence of a hang.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::thread;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tenure_core::timing::{STALL_CHECK_EVERY, STALL_PATIENCE};
use tenure_core::{Event, IdleWait, ProcessId};
use tenure_store::Deadline;
use tokio::sync::oneshot;

use super::usage;

/// A stall is reported at one check, and its worker is killed at the next. This leaves time for the submitter's answer.
const CONFIRM_AFTER: Duration = Duration::from_millis(500);

/// So much of a stall is not reported. A task that only sleeps looks the same, and a sleep of 24 s must not be stopped.
const MARGIN: Duration = Duration::from_millis(3_500);

/// A longer gap between two checks may have been a pause of the whole machine, so it counts for only this much.
const LONGEST_GAP: Duration = STALL_CHECK_EVERY.saturating_mul(2);

/// A node hears that a task has begun a little after it has, so a subprocess of that task may seem older by this much.
const START_MARGIN: Duration = Duration::from_secs(1);

/// A worker polls if it uses less than this share of a CPU, besides two ticks of the kernel's count.
const POLLING_SHARE: f64 = 0.02;
const TWO_TICKS: Duration = Duration::from_millis(20);

type Readings = FxHashMap<ProcessId, Reading>;

pub struct StallWatch {
    next_check: Instant,
    readings: Readings,
    /// On another thread, so that it delays no heartbeat.
    reading: Option<oneshot::Receiver<Readings>>,
}

#[derive(Clone, Copy)]
struct Reading {
    pid: u32,
    task_age: Duration,
    own: u64,
    /// Finding the subprocesses is dear, so they are not read while the worker is plainly computing.
    subprocesses: Option<u64>,
    still_for: Duration,
    /// The time up to which `still_for` has been counted.
    counted_to: Instant,
    is_sleeping: bool,
    /// For how long it has used too little CPU to be working, and how much it had used before that.
    idle: Option<(Duration, Duration)>,
}

impl StallWatch {
    pub fn new() -> Self {
        Self { next_check: Instant::now(), readings: Readings::default(), reading: None }
    }

    pub fn deadline(&self) -> Instant {
        self.next_check
    }

    /// `watched` gives the workers that are in long tasks, with their pids and the ages of those tasks.
    pub fn poll(
        &mut self,
        now: Instant,
        watched: impl Iterator<Item = (ProcessId, u32, Duration)>,
        cx: &mut Context,
        events: &mut Vec<Event>,
    ) {
        if now >= self.next_check {
            self.next_check = now + STALL_CHECK_EVERY;
            let (watched, before): (Vec<_>, _) = (watched.collect(), std::mem::take(&mut self.readings));
            if self.reading.is_none() && !watched.is_empty() {
                let (done, reading) = oneshot::channel();
                // If no thread can be started, this check is skipped and the count starts again.
                let _ = thread::Builder::new()
                    .name("tenure-stalls".into())
                    .spawn(move || done.send(read(&watched, &before, Instant::now)));
                self.reading = Some(reading);
            }
        }
        let Some(Poll::Ready(readings)) = self.reading.as_mut().map(|it| Pin::new(it).poll(cx)) else {
            return;
        };
        (self.reading, self.readings) = (None, readings.unwrap_or_default());
        let pauses = self.readings.values().filter_map(Reading::next_check_after);
        self.next_check = pauses.map(|pause| now + pause).fold(self.next_check, Instant::min);
        events.extend(self.readings.iter().filter_map(|(&process, reading)| reading.report(process)));
    }
}

impl Reading {
    fn report(&self, process: ProcessId) -> Option<Event> {
        let (span, wait) = match self.still_for {
            Duration::ZERO => (self.idle?.0.saturating_sub(MARGIN), IdleWait::Polling),
            _ if self.is_sleeping => (self.stall(), IdleWait::Sleeping),
            _ => (self.stall(), IdleWait::Blocked),
        };
        (!span.is_zero()).then_some(Event::Stalled(process, span, wait))
    }

    fn stall(&self) -> Duration {
        self.still_for.saturating_sub(MARGIN)
    }

    /// Around the limit, the checks come sooner than usual.
    fn next_check_after(&self) -> Option<Duration> {
        let is_needed = self.stall() < STALL_PATIENCE + STALL_CHECK_EVERY;
        is_needed.then(|| STALL_PATIENCE.saturating_sub(self.stall()).max(CONFIRM_AFTER))
    }
}

/// Reading takes time on a loaded machine. So a stall counts from the end of its first reading to the start of its last.
fn read(watched: &[(ProcessId, u32, Duration)], before: &Readings, clock: impl Fn() -> Instant) -> Readings {
    let began = clock();
    let first = |pid, task_age| {
        let own = fingerprint([pid])?;
        Some(Reading {
            pid,
            task_age,
            own,
            subprocesses: None,
            still_for: Duration::ZERO,
            counted_to: began,
            is_sleeping: false,
            idle: None,
        })
    };
    let mut readings: Readings =
        watched.iter().filter_map(|&(process, pid, age)| Some((process, first(pid, age)?))).collect();
    let same_as_before =
        |process: &ProcessId, now: &Reading| before.get(process).filter(|it| it.own == now.own);
    let may_be_still = |(process, now): &(&ProcessId, &mut Reading)| {
        // On a busy machine, a worker that polls is often found waiting for a CPU.
        let was_idle = before.get(process).and_then(|it| it.idle).is_some_and(|(span, _)| !span.is_zero());
        same_as_before(process, now).is_some() || was_idle || !is_in(now.pid, 'R')
    };
    let still: Vec<_> = readings.iter_mut().filter(may_be_still).collect();
    let pids: Vec<_> = still.iter().map(|(_, reading)| reading.pid).collect();
    let families = if pids.is_empty() { FxHashMap::default() } else { usage::subprocesses(&pids) };
    for (process, reading) in still {
        let family = &families[&reading.pid];
        let is_of_task =
            |it: &usage::Process| it.age() <= reading.task_age + (clock() - began) + START_MARGIN;
        if family.iter().any(|it| it.group() != reading.pid && is_of_task(it)) {
            continue;
        }
        reading.subprocesses = fingerprint(family.iter().map(usage::Process::pid));
        reading.is_sleeping = family.iter().map(usage::Process::pid).chain([reading.pid]).any(is_sleeping);
        reading.idle = usage::cpu_time(reading.pid, family).map(|cpu| idle(before.get(process), cpu, began));
        let is_same =
            |it: &&Reading| reading.subprocesses.is_some() && reading.subprocesses == it.subprocesses;
        match same_as_before(process, reading).filter(is_same) {
            Some(before) => reading.still_for = before.still_for + LONGEST_GAP.min(began - before.counted_to),
            None => reading.counted_to = clock(),
        }
    }
    readings
}

/// [`Reading::idle`], for a worker that has used so much `cpu` by `now`.
fn idle(before: Option<&Reading>, cpu: Duration, now: Instant) -> (Duration, Duration) {
    let Some(&Reading { idle: Some((span, cpu_before)), counted_to, .. }) = before else {
        return (Duration::ZERO, cpu);
    };
    let span = span + LONGEST_GAP.min(now - counted_to);
    let is_idle = cpu.abs_diff(cpu_before) <= span.mul_f64(POLLING_SHARE) + TWO_TICKS;
    if is_idle { (span, cpu_before) } else { (Duration::ZERO, cpu) }
}

/// Whether a process's first thread is in a system call that only lets time pass.
fn is_sleeping(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/wchan")).is_ok_and(|waits_in| waits_in.contains("nanosleep"))
}

/// A number that changes whenever a thread of one of these processes runs, begins or ends.
pub fn fingerprint(pids: impl IntoIterator<Item = u32>) -> Option<u64> {
    let mut sum = 0_u64;
    for pid in pids {
        for thread in fs::read_dir(format!("/proc/{pid}/task")).ok()? {
            let path = thread.ok()?.path().join("schedstat");
            if fs::read_to_string(path.with_file_name("comm")).ok()?.trim_end() == Deadline::THREAD {
                continue;
            }
            // Every thread has run once, so zero means that this kernel does not count.
            let times = fs::read_to_string(&path).ok().filter(|times| !times.starts_with("0 "))?;
            let mut hasher = DefaultHasher::new();
            (path, times).hash(&mut hasher);
            sum = sum.wrapping_add(hasher.finish());
        }
    }
    Some(sum)
}

/// Whether a process is waiting of its own accord, rather than being stopped or held in the kernel.
pub fn is_asleep(pid: u32) -> bool {
    is_in(pid, 'S')
}

fn is_in(pid: u32, state: char) -> bool {
    let line = format!("\nState:\t{state}");
    fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| status.contains(&line))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::process::{Child, Command, Stdio};

    use super::*;

    const WORKER: ProcessId = ProcessId(1);

    /// A process that runs only when it is given a byte, and the readings of it on a clock that the test sets.
    struct Watched {
        cat: Child,
        readings: Readings,
        now: Instant,
    }

    impl Watched {
        fn new() -> Self {
            let cat = Command::new("cat").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            let mut watched = Self { cat, readings: Readings::default(), now: Instant::now() };
            watched.make_progress();
            watched
        }

        fn make_progress(&mut self) {
            self.cat.stdin.as_mut().unwrap().write_all(b"x").unwrap();
            self.cat.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            // The kernel names what a thread waits for only once it has left its CPU.
            let wchan = format!("/proc/{}/wchan", self.cat.id());
            let give_up = Instant::now() + Duration::from_secs(1);
            while !is_asleep(self.cat.id())
                || (fs::read(&wchan).is_ok_and(|it| it == b"0") && Instant::now() < give_up)
            {
                thread::yield_now();
            }
        }

        fn read_after(&mut self, gap: Duration) -> Reading {
            self.now += gap;
            self.readings = read(&[(WORKER, self.cat.id(), Duration::ZERO)], &self.readings, || self.now);
            self.readings[&WORKER]
        }
    }

    impl Drop for Watched {
        fn drop(&mut self) {
            drop(self.cat.stdin.take());
            self.cat.wait().unwrap();
        }
    }

    #[test]
    fn a_stall_is_confirmed_soon_after_its_limit_though_every_check_is_late() {
        for lateness in [0, 100, 700].map(Duration::from_millis) {
            let mut watched = Watched::new();
            let (mut reading, began) = (watched.read_after(Duration::ZERO), watched.now);
            let mut reports = 0;
            while reports < 2 {
                let pause = reading.next_check_after().unwrap_or(Duration::MAX).min(STALL_CHECK_EVERY);
                reading = watched.read_after(pause + lateness);
                assert!(reading.still_for <= watched.now - began);
                reports += u32::from(reading.stall() >= STALL_PATIENCE);
            }
            let took = watched.now - began;
            assert!(took >= Duration::from_secs(24), "a sleep of {took:?} would be stopped");
            assert!(took <= Duration::from_millis(24_500) + 2 * lateness, "{took:?}");
        }
    }

    #[test]
    fn any_progress_ends_a_stall() {
        let mut watched = Watched::new();
        watched.read_after(Duration::ZERO);
        assert_eq!(watched.read_after(STALL_CHECK_EVERY).still_for, STALL_CHECK_EVERY);
        watched.make_progress();
        assert_eq!(watched.read_after(STALL_CHECK_EVERY).still_for, Duration::ZERO);
    }

    #[test]
    fn a_pause_of_the_whole_machine_is_no_stall() {
        let mut watched = Watched::new();
        watched.read_after(Duration::ZERO);
        assert_eq!(watched.read_after(10 * STALL_PATIENCE).still_for, LONGEST_GAP);
    }
}
