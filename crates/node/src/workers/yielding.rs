//! Has a pre-empted worker give way to the others, by the kernel's idle class of scheduling (`SCHED_IDLE`).
//!
//! Such a thread gets about 1% of a CPU that another worker wants, and loses it as soon as that one wakes. Unlike SIGSTOP,
//! this interrupts no system call. It counts only within a session (`sched_autogroup`), and a node's workers are all in one.

use std::fs;
use std::sync::mpsc;
use std::thread;

use rustc_hash::FxHashMap;
use tenure_store::set_idle_class;

use super::usage;
use crate::wire::WORKER_NICENESS;

#[derive(Default)]
pub struct Yielding {
    /// To the thread that does the same to the workers' subprocesses. Finding those would take too long for the node's own.
    orders: Option<mpsc::Sender<(u32, bool)>>,
}

impl Yielding {
    pub fn set(&mut self, worker: u32, yields: bool) {
        set_threads(worker, yields);
        let orders = self.orders.get_or_insert_with(|| {
            let (orders, taken) = mpsc::channel();
            let _ =
                thread::Builder::new().name("tenure-yielding".into()).spawn(move || set_subprocesses(&taken));
            orders
        });
        // The thread could not be started. The next order tries again.
        if orders.send((worker, yields)).is_err() {
            self.orders = None;
        }
    }
}

/// Whether this process may take a worker out of that class again. That needs `CAP_SYS_NICE`, or a high enough `RLIMIT_NICE`.
pub fn can_undo_yielding() -> bool {
    let trial = thread::Builder::new().spawn(|| {
        let _ = rustix::process::nice(WORKER_NICENESS);
        set_idle_class(0, true).and_then(|()| set_idle_class(0, false)).is_ok()
    });
    trial.is_ok_and(|trial| trial.join().unwrap_or(false))
}

fn set_subprocesses(orders: &mpsc::Receiver<(u32, bool)>) {
    while let Ok(first) = orders.recv() {
        let latest: FxHashMap<_, _> = [first].into_iter().chain(orders.try_iter()).collect();
        for (worker, subprocesses) in usage::subprocesses(&latest.keys().copied().collect::<Vec<_>>()) {
            subprocesses.iter().for_each(|process| set_threads(process.pid(), latest[&worker]));
        }
    }
}

/// New threads and processes inherit the class from the thread that starts them.
fn set_threads(pid: u32, yields: bool) {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    for thread in threads.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
        // The thread may have ended. And if a sandbox refuses, the tasks only share the CPU.
        let _ = set_idle_class(thread, yields);
    }
}
