//! Takes the readings that the core's [`Pressure`] asks for.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::thread;
use std::time::Instant;

use rustc_hash::FxHashMap;
use tenure_core::{Event, Exit, Pressure, ProcessId, Time};
use tokio::sync::oneshot;

use super::usage::{self, Process, Usage};
use super::worker::Worker;
use crate::memory::Memory;

type Live = FxHashMap<ProcessId, Worker>;

pub struct PressureWatch {
    core: Pressure,
    memory: Memory,
    started: Instant,
    review_cache_from: Instant,
    /// Under the tightest limit, as of the last review.
    pub available_bytes: u64,
    /// On another thread if one can be started, so that it delays no heartbeat.
    measuring: Option<oneshot::Receiver<FxHashMap<u32, Usage>>>,
    /// By pid, what the latest alarm was based on.
    usage: FxHashMap<u32, Usage>,
    /// Subprocesses that have been killed. Their memory is on its way back, and an alarm would cost another task.
    dying: Vec<Process>,
}

impl PressureWatch {
    pub fn new(memory: Memory) -> Self {
        Self {
            core: Pressure::new(memory.kernel_kills(), Time::default()),
            memory,
            started: Instant::now(),
            review_cache_from: Instant::now(),
            available_bytes: 0,
            measuring: None,
            usage: FxHashMap::default(),
            dying: Vec::new(),
        }
    }

    pub fn explain(&mut self, exit: Exit) -> Exit {
        self.core.explain(exit, self.memory.kernel_kills())
    }

    pub fn deadline(&self) -> Instant {
        self.started + (self.core.read_at() - Time::default())
    }

    /// A node with no workers needs this too.
    pub fn review_cache(&mut self, now: Instant) -> Option<Event> {
        if now < self.review_cache_from {
            return None;
        }
        let readings = self.memory.readings();
        self.available_bytes = readings.iter().map(|it| it.available_bytes).min().unwrap_or(0);
        let (event, gap) = Pressure::review_cache(&readings);
        self.review_cache_from = now + gap;
        event
    }

    /// Takes readings if they are due. If memory is low, the alarm comes once the workers have been measured.
    pub fn poll(&mut self, now: Instant, workers: &Live, cx: &mut Context) -> Option<Event> {
        let now = Time::default() + (now - self.started);
        if self.core.is_due(now) {
            self.usage.clear();
            self.dying.retain(Process::is_alive);
            let is_low = self.core.on_readings(now, &self.memory.readings());
            if is_low && self.measuring.is_none() && self.dying.is_empty() {
                self.measuring = Some(start_measuring(workers));
            }
        }
        let Poll::Ready(measured) = Pin::new(self.measuring.as_mut()?).poll(cx) else { return None };
        self.measuring = None;
        self.usage = measured.unwrap_or_else(|_no_thread| usage::measure(&pids(workers)));
        // A worker that was born meanwhile has next to nothing.
        let bytes = |worker: &Worker| {
            self.usage.get(&worker.pid()).map_or(Some(0), |usage| usage.bytes).filter(|_| !worker.is_dying())
        };
        let usage: Vec<_> = workers.iter().map(|(&process, worker)| (process, bytes(worker))).collect();
        Pressure::alarm(&usage, &self.memory.readings())
    }

    /// Kills the subprocesses that were counted against a worker, since some may have left its process group.
    pub fn kill_subprocesses(&mut self, worker: &Worker) {
        if let Some(usage) = self.usage.remove(&worker.pid()) {
            self.dying.extend(usage.subprocesses.into_iter().filter(Process::kill));
        }
    }
}

/// The receiver gets nothing if no thread can be started, as when a task has used them all up.
fn start_measuring(workers: &Live) -> oneshot::Receiver<FxHashMap<u32, Usage>> {
    let (pids, (measured, receiver)) = (pids(workers), oneshot::channel());
    let measure = move || drop(measured.send(usage::measure(&pids)));
    let _ = thread::Builder::new().name("tenure-measure".into()).spawn(measure);
    receiver
}

fn pids(workers: &Live) -> Vec<u32> {
    workers.values().map(Worker::pid).collect()
}
