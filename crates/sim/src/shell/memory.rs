//! A machine's memory, the workers that leak it, and the kernel that kills one when it is gone.
//!
//! The core's [`Pressure`] is given readings as a real shell gives them, for as long as there is a leak.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_core::{Event, Exit, MemoryReading, NodeId, OwnerId, Pressure, ProcessId, Time};

use crate::agenda::Action;
use crate::env::Env;
use crate::process::{Death, Process};
use crate::troubles::{Site, Trouble};
use crate::violation::{Checked, ensure};

const TOTAL_BYTES: u64 = 16_000_000_000;
/// What other programs leave. Sound workers never come near it.
const OURS_BYTES: u64 = 4_000_000_000;
const WORKER_BYTES: u64 = 5_000_000;
const LEAK_STEP: Duration = Duration::from_millis(10);

/// A node that has had this long with less than a twentieth of the memory left must have chosen a worker.
const WARNING_ENOUGH: Duration = Duration::from_millis(200);

/// The manual gives an idle worker this long to exit by itself, and a killed task this long to wait for room.
const EXIT_AWAITED_FOR: Duration = Duration::from_millis(500);
const ROOM_AWAITED_FOR: Duration = Duration::from_secs(60);

type Processes = BTreeMap<ProcessId, Process>;

pub struct Memory {
    node: NodeId,
    pressure: Pressure,
    is_watched: bool,
    /// A leak's bytes come back only as the node hears that its worker has exited.
    leaks: BTreeMap<ProcessId, Leak>,
    kernel_kills: u64,
    /// The last time that there was enough, or that the node could do nothing about it.
    blameless_at: Time,
    /// The node has asked an idle worker that leaks to exit, and may wait until then.
    exit_awaited_until: Time,
    pub alarmed_at: Option<Time>,
}

struct Leak {
    bytes: u64,
    bytes_per_second: u64,
    was_asked: bool,
}

impl Memory {
    pub fn new(node: NodeId, now: Time) -> Self {
        let (pressure, leaks) = (Pressure::new(0, now), BTreeMap::new());
        Self {
            node,
            pressure,
            is_watched: false,
            leaks,
            kernel_kills: 0,
            blameless_at: now,
            exit_awaited_until: now,
            alarmed_at: None,
        }
    }

    pub fn spring_leak(&mut self, worker: ProcessId, bytes_per_second: u64, env: &mut Env) {
        if self.leaks.contains_key(&worker) {
            return;
        }
        self.leaks.insert(worker, Leak { bytes: 0, bytes_per_second, was_asked: false });
        if !std::mem::replace(&mut self.is_watched, true) {
            env.agenda.after(Duration::ZERO, Action::ReadMemory(self.node));
        }
        env.agenda.after(LEAK_STEP, Action::Leak(OwnerId { node: self.node, process: worker }));
    }

    pub fn is_leaking(&self, worker: ProcessId) -> bool {
        self.leaks.contains_key(&worker)
    }

    /// Only the first request counts, so that asking again and again excuses nothing.
    pub fn on_asked_to_exit(&mut self, worker: ProcessId, now: Time) {
        if self.leaks.get_mut(&worker).is_some_and(|leak| !std::mem::replace(&mut leak.was_asked, true)) {
            self.exit_awaited_until = now + EXIT_AWAITED_FOR;
        }
    }

    pub fn was_lately_low(&self, now: Time) -> bool {
        self.alarmed_at.is_some_and(|at| now - at <= ROOM_AWAITED_FOR)
    }

    /// The worker takes some more. Returns how it dies, if that was the last of it.
    pub fn leak(
        &mut self,
        worker: ProcessId,
        processes: &Processes,
        env: &mut Env,
    ) -> Checked<Option<Death>> {
        let Some(leak) = self.leaks.get_mut(&worker).filter(|_| processes[&worker].is_alive()) else {
            return Ok(None);
        };
        leak.bytes += (leak.bytes_per_second as f64 * LEAK_STEP.as_secs_f64()) as u64;
        env.agenda.after(LEAK_STEP, Action::Leak(OwnerId { node: self.node, process: worker }));

        let (now, available) = (env.now(), self.reading(processes).available_bytes);
        let is_paused = env.troubles.is_on(now, |it| it == Trouble::Paused(Site::Node(self.node)));
        let is_awaiting_exit = now < self.exit_awaited_until || processes.values().any(Process::is_dying);
        if available >= TOTAL_BYTES / 20 || is_paused || is_awaiting_exit {
            self.blameless_at = now;
        }
        let warning = now - self.blameless_at;
        ensure!(warning < WARNING_ENOUGH, MemoryAlarm, None, "{:?} is short for {warning:?}", self.node);

        // The kernel waits for what is on its way back.
        let is_killed = available == 0 && self.leaks.keys().all(|it| processes[it].is_alive());
        self.kernel_kills += u64::from(is_killed);
        Ok(is_killed.then_some(Death::ByKernel))
    }

    /// Takes the readings that are due, and gives the alarm if there is one.
    pub fn watch(&mut self, processes: &Processes, env: &mut Env) -> Option<Event> {
        self.is_watched = !self.leaks.is_empty();
        let readings = [self.reading(processes)];
        let is_low = self.pressure.on_readings(env.now(), &readings);
        if self.is_watched {
            env.agenda.at(self.pressure.read_at(), Action::ReadMemory(self.node));
        }
        let workers = processes.iter().filter(|(id, _)| **id != ProcessId::DRIVER);
        let usage: Vec<_> =
            workers.map(|(&id, it)| (id, (!it.is_dying()).then(|| self.bytes_of(id)))).collect();
        is_low.then(|| Pressure::alarm(&usage, &readings)).flatten()
    }

    /// Frees a worker's memory, and says why it died.
    pub fn reap(&mut self, worker: ProcessId, exit: Exit) -> Exit {
        self.leaks.remove(&worker);
        self.pressure.explain(exit, self.kernel_kills)
    }

    fn bytes_of(&self, process: ProcessId) -> u64 {
        WORKER_BYTES + self.leaks.get(&process).map_or(0, |leak| leak.bytes)
    }

    fn reading(&self, processes: &Processes) -> MemoryReading {
        let used: u64 = processes.keys().map(|&process| self.bytes_of(process)).sum();
        MemoryReading { total_bytes: TOTAL_BYTES, available_bytes: OURS_BYTES.saturating_sub(used) }
    }
}
