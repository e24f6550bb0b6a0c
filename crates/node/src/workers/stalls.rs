//! Finds the workers that do nothing at all, with the processes that their tasks have started.
//!
//! Whatever a task does, some thread must be given a CPU for it, if only to write a byte or to go back to sleep. So a
//! worker has stalled only if the kernel's count of time has not moved for any thread. If that cannot be read, it has not.
//!
//! Nor has it while a subprocess is outside its process group. That one would outlive the kill, beside the next attempt.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::thread;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tenure_core::timing::STALL_CHECK_EVERY;
use tenure_core::{Event, ProcessId};
use tokio::sync::oneshot;

use super::usage;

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
    own: u64,
    /// Finding the subprocesses is dear, so they are read only while the worker itself is still.
    subprocesses: Option<u64>,
    /// It is counted in checks, so a pause of the whole machine adds nothing.
    still_for: Duration,
}

impl StallWatch {
    pub fn new() -> Self {
        Self { next_check: Instant::now(), readings: Readings::default(), reading: None }
    }

    pub fn deadline(&self) -> Instant {
        self.next_check
    }

    /// `watched` gives the workers that are in long tasks, with their pids.
    pub fn poll(
        &mut self,
        now: Instant,
        watched: impl Iterator<Item = (ProcessId, u32)>,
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
                    .spawn(move || done.send(read(&watched, &before)));
                self.reading = Some(reading);
            }
        }
        let Some(Poll::Ready(readings)) = self.reading.as_mut().map(|it| Pin::new(it).poll(cx)) else {
            return;
        };
        (self.reading, self.readings) = (None, readings.unwrap_or_default());
        let stalled = self.readings.iter().filter(|(_, reading)| !reading.still_for.is_zero());
        events.extend(stalled.map(|(&process, reading)| Event::Stalled(process, reading.still_for)));
    }
}

fn read(watched: &[(ProcessId, u32)], before: &Readings) -> Readings {
    let first =
        |pid| Some(Reading { pid, own: fingerprint([pid])?, subprocesses: None, still_for: Duration::ZERO });
    let mut readings: Readings =
        watched.iter().filter_map(|&(process, pid)| Some((process, first(pid)?))).collect();
    let is_still =
        |(process, now): &(&ProcessId, &mut Reading)| before.get(process).is_some_and(|it| it.own == now.own);
    let still: Vec<_> = readings.iter_mut().filter(is_still).collect();
    let pids: Vec<_> = still.iter().map(|(_, reading)| reading.pid).collect();
    let families = if pids.is_empty() { FxHashMap::default() } else { usage::subprocesses(&pids) };
    for (process, reading) in still {
        let (family, before) = (&families[&reading.pid], before[process]);
        if family.iter().any(|it| it.group() != reading.pid) {
            continue;
        }
        reading.subprocesses = fingerprint(family.iter().map(usage::Process::pid));
        if reading.subprocesses.is_some() && reading.subprocesses == before.subprocesses {
            reading.still_for = before.still_for + STALL_CHECK_EVERY;
        }
    }
    readings
}

/// A number that changes whenever a thread of one of these processes runs, begins or ends.
pub fn fingerprint(pids: impl IntoIterator<Item = u32>) -> Option<u64> {
    let mut sum = 0_u64;
    for pid in pids {
        for thread in fs::read_dir(format!("/proc/{pid}/task")).ok()? {
            let path = thread.ok()?.path().join("schedstat");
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
    fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| status.contains("\nState:\tS"))
}
