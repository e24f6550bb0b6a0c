//! Tells a worker's node whether its task is waiting for the threads that read beside the task's own.
//!
//! Python has no hook for a thread that waits on a lock, so a thread of ours asks the kernel. It exists only while
//! there are such reads, since its wake-ups would otherwise keep a task that hangs from being noticed.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, thread};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};
use tenure_core::{Caller, Meanwhile, Request, RequestId};

use super::Channel;
use crate::worker::Activity;

const FIRST_PERIOD: Duration = Duration::from_millis(1);
const LONGEST_PERIOD: Duration = Duration::from_millis(16);

/// A process is quiet while its threads use less than one part in so many of a CPU.
const QUIET_DIVISOR: u32 = 4;

/// A `get` that would time out for want of its task's CPU blocks that task for the second half of its timeout. But it
/// first waits this long, or a thread that polls would have the CPU of a working task lent at once.
const LEAST_PATIENCE: Duration = Duration::from_millis(400);

const SLEEPS: [libc::c_long; 2] = [libc::SYS_clock_nanosleep, libc::SYS_nanosleep];

/// Waits for a lock or a queue, and those of `asyncio`.
const WAITS: &[libc::c_long] = &[
    libc::SYS_futex,
    libc::SYS_epoll_pwait,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_epoll_wait,
];

#[derive(Default)]
pub(super) struct SideReads {
    /// A driver has none.
    activity: OnceLock<Arc<Activity>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each with its task's turn, and the time from which it blocks that task, whatever that is doing.
    open: FxHashMap<RequestId, Option<(u64, Instant)>>,
    /// Whether one has begun since the last sample.
    has_new: bool,
    is_sampled: bool,
    /// It outlasts the sampling thread, which ends between two polls.
    last: Option<Sample>,
}

impl Channel {
    pub fn report_side_reads(&self, activity: &Arc<Activity>) {
        self.side_reads.activity.get_or_init(|| Arc::clone(activity));
    }

    /// Call it just before posting a read, and keep the GIL between the two. `fails_after` is the timeout of a `get`.
    pub(super) fn begin_read(self: &Arc<Self>, request: RequestId, fails_after: Option<Duration>) {
        let Some(activity) = self.side_reads.activity.get() else { return };
        if activity.is_own_thread() || !self.is_open() {
            return;
        }
        let mut state = self.side_reads.state.lock();
        if !state.is_sampled {
            let (channel, activity) = (Arc::clone(self), Arc::clone(activity));
            let sampler = thread::Builder::new().name("tenure-sample".into());
            if sampler.spawn(move || channel.sample(&activity)).is_err() {
                return; // The read then blocks the task, which cannot deadlock.
            }
        }
        // A task that may be using a named resource must not lend it, so its thread's `get` is left to time out.
        let has_only_cpus = || activity.running().is_some_and(|(_, it)| it.needs.named.is_empty());
        let timeout = fails_after.filter(|_| activity.caller() == Caller::Task && has_only_cpus());
        let urgent_from = timeout.and_then(|it| Instant::now().checked_add(LEAST_PATIENCE.max(it / 2)));
        state.open.insert(request, activity.turn().zip(urgent_from));
        (state.has_new, state.is_sampled) = (true, true);
        self.post(Request::SideRead(request));
    }

    pub(super) fn end_read(&self, request: RequestId) {
        if self.side_reads.activity.get().is_some() && self.is_open() {
            self.side_reads.state.lock().open.remove(&request);
        }
    }

    fn sample(&self, activity: &Activity) {
        let kept = self.side_reads.state.lock().last.take();
        let mut last = kept.filter(|it| it.turn == activity.turn()).unwrap_or_else(|| Sample::take(activity));
        let (mut period, mut told) = (FIRST_PERIOD, None);
        loop {
            thread::sleep(period);
            let (has_new, urgent_turn) = {
                let mut state = self.side_reads.state.lock();
                if state.open.is_empty() && !state.has_new {
                    (state.is_sampled, state.last) = (false, Some(last));
                    return;
                }
                let now = Instant::now();
                let urgent = state.open.values().flatten().filter(|&&(_, from)| from <= now);
                let urgent_turn = urgent.map(|&(turn, _)| turn).max();
                (std::mem::take(&mut state.has_new), urgent_turn)
            };
            last = Sample::take(activity).after(&last);
            let verdict = if urgent_turn.is_some() && urgent_turn == last.turn {
                Meanwhile::Waits
            } else {
                last.verdict
            };
            if has_new || told != Some((last.turn, verdict)) {
                activity.during(last.turn, || self.post(Request::Meanwhile(verdict)));
                told = Some((last.turn, verdict));
            }
            period = if has_new { FIRST_PERIOD } else { LONGEST_PERIOD.min(period * 2) };
        }
    }
}

struct Sample {
    turn: Option<u64>,
    thread: OwnThread,
    time: Instant,
    cpu_time: Duration,
    /// About the time since the sample before it.
    verdict: Meanwhile,
}

/// What the thread that runs tasks is doing. It is the first of its process.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OwnThread {
    Waits,
    /// With the number of times that it has gone to sleep.
    Sleeps(u64),
    Runs,
}

impl Sample {
    fn take(activity: &Activity) -> Self {
        let (turn, thread) = (activity.turn(), OwnThread::now().unwrap_or(OwnThread::Waits));
        let cpu_time = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        Self { turn, thread, time: Instant::now(), cpu_time, verdict: Meanwhile::Runs }
    }

    /// A thread that waits for the GIL waits for a lock too, but then its process is not quiet.
    fn after(self, last: &Self) -> Self {
        let is_quiet = self.cpu_time.saturating_sub(last.cpu_time) * QUIET_DIVISOR < self.time - last.time;
        let verdict = match (last.thread, self.thread) {
            _ if self.turn != last.turn => Meanwhile::Runs,
            (OwnThread::Sleeps(before), OwnThread::Sleeps(count))
                if before == count && last.verdict != Meanwhile::Waits =>
            {
                Meanwhile::Sleeps
            }
            // One that wakes, does next to nothing and sleeps again is polling.
            (OwnThread::Sleeps(_), OwnThread::Sleeps(_)) | (OwnThread::Waits, OwnThread::Waits)
                if is_quiet =>
            {
                Meanwhile::Waits
            }
            _ => Meanwhile::Runs,
        };
        Self { verdict, ..self }
    }
}

impl OwnThread {
    /// `None` if the kernel does not say.
    fn now() -> Option<Self> {
        let call = fs::read_to_string("/proc/self/syscall").ok()?;
        match call.split(' ').next()?.parse() {
            Ok(number) if WAITS.contains(&number) => Some(Self::Waits),
            Ok(number) if SLEEPS.contains(&number) => {
                let status = fs::read_to_string("/proc/self/status").ok()?;
                let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))?;
                count.trim().parse().ok().map(Self::Sleeps)
            }
            _ => Some(Self::Runs),
        }
    }
}
