//! Tells a worker, around each task, whether the job's shipped files may have changed on this node's disk.
//!
//! It only says when to look: `tenure._code.guard` compares the files. A job with no shipped files pays no
//! system call, and any other pays two for each task, and three more once a data file has been opened.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use pyo3::prelude::*;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io;
use tenure_core::FilesChanged;

use super::resident::ResidentFiles;

const MAX_EVENTS: usize = 16_384;

/// The kernel reports a write only when it is complete, and a task may have read part of it by then. So a
/// file that has only been opened is looked at too.
const WATCHED: WatchFlags = WatchFlags::OPEN
    .union(WatchFlags::MODIFY)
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
    resident: Mutex<ResidentFiles>,
}

#[pymethods]
impl FolderWatch {
    /// `on_change` is told whether a task was running meanwhile, whether any file may have changed, and the names of those
    /// that were opened. If the task must not begin, or its outcome not count, it returns the fields of a [`FilesChanged`].
    #[new]
    fn new(on_change: Py<PyAny>) -> Self {
        Self { on_change, inotify: OnceLock::new(), is_incomplete: false.into(), resident: Mutex::default() }
    }

    /// Watches the files directly in this folder.
    fn add(&self, folder: PathBuf) {
        let inotify =
            self.inotify.get_or_init(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK));
        if !inotify.as_ref().is_ok_and(|inotify| inotify::add_watch(inotify, folder, WATCHED).is_ok()) {
            self.check_always();
        }
    }

    /// False unless the file has been in memory ever since an earlier call. From now on, it counts as opened whenever
    /// a part of it has left the memory, since a task may have it open. True also if the kernel cannot tell, since
    /// verifying the file would open it, and so have it verified after every task.
    fn has_stayed_in_memory(&self, path: PathBuf) -> bool {
        self.resident.lock().add(&path).unwrap_or(true)
    }

    /// The range of addresses in which this watch maps files. Any other mapping of them is a task's.
    fn own_addresses(&self) -> (usize, usize) {
        self.resident.lock().addresses()
    }

    /// From now on, `on_change` is called around every task.
    fn check_always(&self) {
        self.is_incomplete.store(true, Ordering::Relaxed);
    }
}

impl FolderWatch {
    pub fn check_before_task(&self, py: Python<'_>) -> PyResult<Option<FilesChanged>> {
        self.check(py, false)
    }

    pub fn check_after_task(&self, py: Python<'_>) -> PyResult<Option<FilesChanged>> {
        self.check(py, true)
    }

    fn check(&self, py: Python<'_>, task_was_running: bool) -> PyResult<Option<FilesChanged>> {
        let (has_changed, mut opened) = self.take_events();
        if task_was_running {
            opened.append(&mut self.resident.lock().take_if_any_has_left());
        }
        if !has_changed && opened.is_empty() {
            return Ok(None);
        }
        let change: Option<(Vec<u8>, bool, bool)> =
            self.on_change.call1(py, (task_was_running, has_changed, opened))?.extract(py)?;
        Ok(change.map(|(summary, is_suspect, is_node_at_fault)| FilesChanged {
            summary: summary[..].into(),
            is_suspect,
            is_node_at_fault,
        }))
    }

    /// Whether anything may have changed, and the names of the files that were opened.
    fn take_events(&self) -> (bool, BTreeSet<OsString>) {
        let mut has_changed = self.is_incomplete.load(Ordering::Relaxed);
        let mut opened = BTreeSet::new();
        if let Some(Ok(inotify)) = self.inotify.get()
            && io::ioctl_fionread(inotify) != Ok(0)
        {
            let mut buffer = [MaybeUninit::uninit(); 4096];
            let mut reader = inotify::Reader::new(inotify, &mut buffer);
            // Bounded, since other workers may open files as fast as this reads their events.
            for _ in 0..MAX_EVENTS {
                let Ok(event) = reader.next() else { return (has_changed, opened) };
                if !event.events().contains(ReadFlags::OPEN) {
                    has_changed = true;
                } else if let Some(name) = event.file_name() {
                    opened.insert(OsStr::from_bytes(name.to_bytes()).to_owned());
                }
            }
            has_changed = true;
        }
        (has_changed, opened)
    }
}
