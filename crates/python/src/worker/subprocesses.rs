//! Whether a task may have had a subprocess, which a shutdown's signal could have ended without a trace.
//!
//! The kernel is asked, so it makes no difference whether Python or native code started that process.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, thread};

use pyo3::Python;
use rustix::process::{WaitId, WaitIdOptions, waitid};
use tenure_core::timing::TICK;
use tenure_node::since_boot;

use super::process::faults_of_reaped_children;

/// After a subprocess has died of a shutdown's signal, the node has this long to get its own.
const SIGNAL_AWAITED_FOR: Duration = Duration::from_secs(10);

/// A shell may hide that status. So any task with a subprocess waits for this part of its time, up to a limit.
const WAITS_FOR_ONE_IN: u32 = 50;
const LONGEST_PLAIN_WAIT: Duration = Duration::from_secs(1);

/// Since the boot.
static HELD_UNTIL_MS: AtomicU64 = AtomicU64::new(0);

pub fn note_terminated() {
    HELD_UNTIL_MS.store((since_boot() + SIGNAL_AWAITED_FOR).as_millis() as u64, Relaxed);
}

/// Call it before `HadSubprocess` is sent. If a shutdown has reached the node by then, the outcome does not count.
/// `meanwhile` is called often, without the GIL.
pub fn await_shutdown(py: Python<'_>, ran_for: Duration, meanwhile: impl Fn() + Sync) {
    let held_until = Duration::from_millis(HELD_UNTIL_MS.load(Relaxed));
    let until = held_until.max(since_boot() + LONGEST_PLAIN_WAIT.min(ran_for / WAITS_FOR_ONE_IN));
    while let Some(left) = until.checked_sub(since_boot()).filter(|it| !it.is_zero()) {
        py.detach(|| {
            meanwhile();
            thread::sleep(left.min(TICK / 2));
        });
    }
}

/// By default it counts from the start of the process.
#[derive(Default)]
pub struct Subprocesses {
    faults_so_far: libc::c_long,
}

impl Subprocesses {
    pub fn new() -> Self {
        Self { faults_so_far: faults_of_reaped_children() }
    }

    /// Whether the worker has a child, or has reaped one since this was last asked.
    pub fn has_had_any(&mut self) -> bool {
        // In this order, or another thread could reap the only child between the two.
        let without_reaping = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let has_child = waitid(WaitId::All, without_reaping).is_ok() && has_only_a_tracker() != Some(true);
        let faults = faults_of_reaped_children();
        std::mem::replace(&mut self.faults_so_far, faults) != faults || has_child
    }
}

/// Whether the only child is the resource tracker of `multiprocessing`, which outlasts its pools and does none of their work.
fn has_only_a_tracker() -> Option<bool> {
    let mut children = String::new();
    for thread in fs::read_dir("/proc/self/task").ok()? {
        children += &fs::read_to_string(thread.ok()?.path().join("children")).ok()?;
    }
    let only: u32 = children.trim().parse().ok()?;
    let command = fs::read_to_string(format!("/proc/{only}/cmdline")).ok()?;
    Some(command.contains("from multiprocessing.resource_tracker import main"))
}
