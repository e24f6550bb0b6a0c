//! Tells a worker, around each task, whether the job's shipped files may have changed on this node's disk.
//!
//! It only says when to look: `tenure._code.guard` compares the files. A job with no shipped files pays no
//! system call, and any other pays two for each task.

use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::prelude::*;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io;

const CHANGES: WatchFlags = WatchFlags::MODIFY
    .union(WatchFlags::ATTRIB)
    .union(WatchFlags::CLOSE_WRITE)
    .union(WatchFlags::DELETE)
    .union(WatchFlags::DELETE_SELF)
    .union(WatchFlags::MOVE)
    .union(WatchFlags::MOVE_SELF);

#[pyclass(frozen, module = "tenure._native")]
pub struct FolderWatch {
    on_change: Py<PyAny>,
    inotify: OnceLock<io::Result<OwnedFd>>,
    /// The kernel limits each user's watches. Beyond that limit, the files are compared every time.
    is_incomplete: AtomicBool,
}

#[pymethods]
impl FolderWatch {
    /// `on_change` is told whether a task was running meanwhile. If it raises, the worker ends.
    #[new]
    fn new(on_change: Py<PyAny>) -> Self {
        Self { on_change, inotify: OnceLock::new(), is_incomplete: false.into() }
    }

    /// Watches the files directly in this folder.
    fn add(&self, folder: PathBuf) {
        let inotify =
            self.inotify.get_or_init(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK));
        if !inotify.as_ref().is_ok_and(|inotify| inotify::add_watch(inotify, folder, CHANGES).is_ok()) {
            self.is_incomplete.store(true, Ordering::Relaxed);
        }
    }
}

impl FolderWatch {
    pub fn check_before_task(&self, py: Python<'_>) -> PyResult<()> {
        self.check(py, false)
    }

    pub fn check_after_task(&self, py: Python<'_>) -> PyResult<()> {
        self.check(py, true)
    }

    fn check(&self, py: Python<'_>, task_was_running: bool) -> PyResult<()> {
        if self.take_events() || self.is_incomplete.load(Ordering::Relaxed) {
            self.on_change.call1(py, (task_was_running,))?;
        }
        Ok(())
    }

    fn take_events(&self) -> bool {
        let Some(Ok(inotify)) = self.inotify.get() else { return false };
        if io::ioctl_fionread(inotify) == Ok(0) {
            return false;
        }
        let mut events = [0; 4096];
        while io::read(inotify, &mut events).is_ok() {}
        true
    }
}
