//! Takes the readings that the core's [`Pressure`] asks for.

use std::time::Instant;

use rustc_hash::FxHashMap;
use tenure_core::{Event, Exit, Pressure, ProcessId, Time};

use super::worker::Worker;
use crate::memory::{self, Memory};

pub struct PressureWatch {
    core: Pressure,
    memory: Memory,
    started: Instant,
}

impl PressureWatch {
    pub fn new(memory: Memory) -> Self {
        Self { core: Pressure::new(memory.kernel_kills(), Time::default()), memory, started: Instant::now() }
    }

    pub fn explain(&mut self, exit: Exit) -> Exit {
        self.core.explain(exit, self.memory.kernel_kills())
    }

    pub fn deadline(&self) -> Instant {
        self.started + (self.core.read_at() - Time::default())
    }

    /// Takes readings if they are due.
    pub fn poll(&mut self, now: Instant, workers: &FxHashMap<ProcessId, Worker>) -> Option<Event> {
        let now = Time::default() + (now - self.started);
        if !self.core.is_due(now) || !self.core.on_readings(now, &self.memory.readings()) {
            return None;
        }
        let measure = |worker: &Worker| memory::private_bytes(worker.pid()).filter(|_| !worker.is_dying());
        let usage: Vec<_> = workers.iter().map(|(&process, worker)| (process, measure(worker))).collect();
        Pressure::alarm(&usage, &self.memory.readings())
    }
}
