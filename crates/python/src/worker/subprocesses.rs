//! Whether a task may have had a subprocess, which a shutdown's signal could have ended without a trace.
//!
//! The kernel is asked, so it makes no difference whether Python or native code started that process.

use std::fs;

use rustix::process::{WaitId, WaitIdOptions, waitid};

use super::process::faults_of_reaped_children;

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
