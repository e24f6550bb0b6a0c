//! Has a pre-empted worker give way to the others, by the kernel's idle class of scheduling (`SCHED_IDLE`).
//!
//! Such a thread gets about 1% of a CPU that another worker wants, and loses it as soon as that one wakes. Unlike SIGSTOP,
//! this interrupts no system call. It counts only within a session, and `sessions` does the rest.
//!
//! A node that could not take a worker out of that class again uses a control group instead, if it has been delegated one.

use std::sync::{Arc, Weak, mpsc};
use std::thread;
use std::time::{Duration, Instant};
use std::{fs, mem};

use rustc_hash::FxHashMap;
use tenure_store::set_idle_class;

use super::light_group::LightGroup;
use super::sessions::{NiceSessions, session_of};
use super::usage;
use crate::wire::WORKER_NICENESS;

const REVIEW_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Yielding {
    group: Option<Arc<LightGroup>>,
    /// To the thread that sees to subprocesses and sessions, which would take too long for the node's own.
    orders: Option<mpsc::Sender<Order>>,
    /// The workers that were last seen to pre-empt others, and when.
    preempting: (Vec<u32>, Option<Instant>),
}

enum Order {
    Set {
        worker: u32,
        yields: bool,
    },
    /// The sessions of these workers must not give way.
    Favour(Vec<u32>),
}

impl Yielding {
    /// The group is the second choice, since the kernel then spreads a burst over the CPUs more slowly (journal/accounts.md).
    pub fn choose_method() -> Self {
        let group = if can_leave_idle_class() { None } else { LightGroup::create() };
        Self { group: group.map(Arc::new), ..Self::default() }
    }

    pub fn can_be_undone(&self) -> bool {
        self.group.is_some() || can_leave_idle_class()
    }

    pub fn set(&mut self, worker: u32, yields: bool) {
        if self.group.is_none() {
            set_threads(worker, yields);
        }
        self.send(Order::Set { worker, yields });
    }

    /// Call it on every turn. `preempting` gives the workers that others are yielding to.
    pub fn review(&mut self, preempting: impl FnOnce() -> Vec<u32>) {
        if self.orders.is_none() || self.preempting.1.is_some_and(|at| at.elapsed() < REVIEW_EVERY) {
            return;
        }
        let workers = preempting();
        if !workers.is_empty()
            && mem::replace(&mut self.preempting, (workers.clone(), Some(Instant::now()))).0 != workers
        {
            self.send(Order::Favour(workers));
        }
    }

    fn send(&mut self, order: Order) {
        let orders = self.orders.get_or_insert_with(|| {
            let (orders, taken) = mpsc::channel();
            let group = self.group.as_ref().map(Arc::downgrade);
            let _ = thread::Builder::new().name("tenure-yielding".into()).spawn(move || match group {
                Some(group) => serve_by_group(&taken, &group),
                None => serve_by_class(&taken),
            });
            orders
        });
        // The thread could not be started. The next order tries again.
        if orders.send(order).is_err() {
            self.orders = None;
        }
    }
}

/// Whether this process may take a worker out of that class again. That needs `CAP_SYS_NICE`, or a high enough `RLIMIT_NICE`.
fn can_leave_idle_class() -> bool {
    let trial = thread::Builder::new().spawn(|| {
        let _ = rustix::process::nice(WORKER_NICENESS);
        set_idle_class(0, true).and_then(|()| set_idle_class(0, false)).is_ok()
    });
    trial.is_ok_and(|trial| trial.join().unwrap_or(false))
}

/// The reference is weak, so that the node has removed the group by the time that it exits.
fn serve_by_group(orders: &mpsc::Receiver<Order>, group: &Weak<LightGroup>) {
    while let Ok(first) = orders.recv()
        && let Some(group) = group.upgrade()
    {
        let change =
            |order| if let Order::Set { worker, yields } = order { Some((worker, yields)) } else { None };
        let changes: FxHashMap<_, _> =
            [first].into_iter().chain(orders.try_iter()).filter_map(change).collect();
        changes.iter().for_each(|(&worker, &yields)| group.set(worker, yields));
        set_subprocesses(&changes, |pid, yields| group.set(pid, yields));
    }
}

fn serve_by_class(orders: &mpsc::Receiver<Order>) {
    // Each yielding worker, with its subprocesses.
    let mut yielding = FxHashMap::<u32, Vec<u32>>::default();
    let (mut favoured, mut nice, mut pause) = (Vec::new(), NiceSessions::default(), Duration::MAX);
    loop {
        let first = match orders.recv_timeout(pause) {
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
            order => order.ok(),
        };
        let mut changes = FxHashMap::default();
        for order in first.into_iter().chain(orders.try_iter()) {
            match order {
                Order::Set { worker, yields } => _ = changes.insert(worker, yields),
                Order::Favour(workers) => {
                    favoured = workers.into_iter().chain([std::process::id()]).map(session_of).collect()
                }
            }
        }
        yielding.extend(set_subprocesses(&changes, set_threads));
        yielding.retain(|worker, _| {
            changes.get(worker) != Some(&false) && fs::exists(format!("/proc/{worker}")).unwrap_or(false)
        });
        let processes =
            yielding.iter().flat_map(|(worker, subprocesses)| subprocesses.iter().chain([worker]));
        let sessions = processes.filter_map(|&pid| Some((session_of(pid)?, pid)));
        let wanted =
            sessions.filter(|(session, _)| !favoured.is_empty() && !favoured.contains(&Some(*session)));
        // No order comes when a yielding worker dies.
        pause = match nice.settle(&wanted.collect()) {
            true if yielding.is_empty() => Duration::MAX,
            true => 10 * REVIEW_EVERY,
            false => REVIEW_EVERY,
        };
    }
}

/// Returns the subprocesses of each of these workers.
fn set_subprocesses(changes: &FxHashMap<u32, bool>, set: impl Fn(u32, bool)) -> Vec<(u32, Vec<u32>)> {
    if changes.is_empty() {
        return Vec::new();
    }
    let mut found = Vec::new();
    for (worker, subprocesses) in usage::subprocesses(&changes.keys().copied().collect::<Vec<_>>()) {
        subprocesses.iter().for_each(|process| set(process.pid(), changes[&worker]));
        found.push((worker, subprocesses.iter().map(usage::Process::pid).collect()));
    }
    found
}

/// New threads and processes inherit the class from the thread that starts them.
fn set_threads(pid: u32, yields: bool) {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    for thread in threads.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
        // The thread may have ended. And if a sandbox refuses, the tasks only share the CPU.
        let _ = set_idle_class(thread, yields);
    }
}
