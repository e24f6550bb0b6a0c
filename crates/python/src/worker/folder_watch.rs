//! Tells a worker, around each task, whether the job's shipped files may have changed on this node's disk.
//!
//! It only says when to look: `tenure._code.guard` compares the files. A job with no shipped files pays no
//! system call, and any other pays two for each task.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::prelude::*;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io;
use tenure_core::FilesChanged;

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
}

#[pymethods]
impl FolderWatch {
    /// `on_change` is told whether a task was running meanwhile, and the names of the files to look at, or
    /// `None` for all. If the task must not begin, or its outcome not count, it returns the fields of a [`FilesChanged`].
    #[new]
    fn new(on_change: Py<PyAny>) -> Self {
        Self { on_change, inotify: OnceLock::new(), is_incomplete: false.into() }
    }

    /// Watches the files directly in this folder.
    fn add(&self, folder: PathBuf) {
        let inotify =
            self.inotify.get_or_init(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK));
        if !inotify.as_ref().is_ok_and(|inotify| inotify::add_watch(inotify, folder, WATCHED).is_ok()) {
            self.check_always();
        }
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
        let opened = match self.take_events() {
            Events::Opened(names) if names.is_empty() => return Ok(None),
            Events::Opened(names) => Some(names),
            Events::AnyChange => None,
        };
        let change: Option<(Vec<u8>, bool, bool)> =
            self.on_change.call1(py, (task_was_running, opened))?.extract(py)?;
        Ok(change.map(|(summary, is_suspect, is_node_at_fault)| FilesChanged {
            summary: summary[..].into(),
            is_suspect,
            is_node_at_fault,
        }))
    }

    fn take_events(&self) -> Events {
        let mut has_changed = self.is_incomplete.load(Ordering::Relaxed);
        let mut opened = BTreeSet::new();
        if let Some(Ok(inotify)) = self.inotify.get()
            && io::ioctl_fionread(inotify) != Ok(0)
        {
            let mut buffer = [MaybeUninit::uninit(); 4096];
            let mut reader = inotify::Reader::new(inotify, &mut buffer);
            // Bounded, since other workers may open files as fast as this reads their events.
            for _ in 0..MAX_EVENTS {
                let Ok(event) = reader.next() else { return Events::new(has_changed, opened) };
                if !event.events().contains(ReadFlags::OPEN) {
                    has_changed = true;
                } else if let Some(name) = event.file_name() {
                    opened.insert(OsStr::from_bytes(name.to_bytes()).to_owned());
                }
            }
            has_changed = true;
        }
        Events::new(has_changed, opened)
    }
}

enum Events {
    /// Nothing is known to have changed, but files of these names were opened.
    Opened(BTreeSet<OsString>),
    AnyChange,
}

impl Events {
    fn new(has_changed: bool, opened: BTreeSet<OsString>) -> Self {
        if has_changed { Self::AnyChange } else { Self::Opened(opened) }
    }
}
