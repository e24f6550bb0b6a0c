//! Sees what native libraries do with files, which raises no audit event in Python.
//!
//! Their calls of `open`, `stat` and the like go through this module, on every thread and for every file system. That
//! begins only in a process that asks for it. Code that makes system calls without the C library is not seen.
#![allow(unsafe_code)]

mod calls;
mod linking;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{OnceLock, mpsc};
use std::time::Duration;
use std::{fs, mem, process, thread};

use parking_lot::{Mutex, MutexGuard};
use pyo3::prelude::*;

struct Watch {
    /// While it is there, no other file that has data may be emptied, removed or replaced.
    may_destroy: Option<BTreeSet<PathBuf>>,
    /// These files may not be emptied or replaced, and an attempt fails the process as it exits.
    kept: BTreeSet<PathBuf>,
    /// These threads may destroy any file.
    spared_threads: Vec<libc::pthread_t>,
    /// The files that native code has made while the others were protected.
    made: BTreeSet<PathBuf>,
    saved: BTreeSet<PathBuf>,
    read: Option<BTreeSet<PathBuf>>,
    written: Option<BTreeSet<PathBuf>>,
    /// The folders that have been listed, and the patterns that have been given to `glob`.
    listed: Option<BTreeSet<PathBuf>>,
    /// What the links point to whose status is not that of the file for which they stand.
    placeholder: Option<PathBuf>,
    measured: BTreeSet<PathBuf>,
}

static WATCH: Mutex<Watch> = Mutex::new(Watch {
    may_destroy: None,
    kept: BTreeSet::new(),
    spared_threads: Vec::new(),
    made: BTreeSet::new(),
    saved: BTreeSet::new(),
    read: None,
    written: None,
    listed: None,
    placeholder: None,
    measured: BTreeSet::new(),
});

/// The process that has asked. A child that it forks must not wait for a lock whose holder did not come along.
static WATCHER: AtomicU32 = AtomicU32::new(0);

static REDIRECTED: Mutex<linking::Done> = Mutex::new(BTreeSet::new());

static BEFORE_LOSS: OnceLock<Py<PyAny>> = OnceLock::new();

/// For how long a library's own thread waits for the GIL. The thread that has the GIL may be waiting for it.
const GIL_PATIENCE: Duration = Duration::from_secs(2);

static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
static EFFECTS: AtomicU64 = AtomicU64::new(0);
static EFFECTS_BEFORE_TASK: AtomicU64 = AtomicU64::new(0);
static EFFECTS_BEFORE_ITEM: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static CONNECTIONS_OF_THREAD: Cell<u64> = const { Cell::new(0) };
}

#[pyclass(module = "tenure._native", frozen)]
pub struct NativeFiles;

#[pymethods]
impl NativeFiles {
    /// Covers the libraries that have been loaded since the watch began, if it has.
    #[staticmethod]
    fn note_new_library() {
        if WATCHER.load(Ordering::Relaxed) == process::id() {
            calls::redirect(&mut REDIRECTED.lock());
        }
    }

    /// Makes calls fail that would destroy any file but these. `None` ends that. Returns the files saved so far.
    #[staticmethod]
    #[pyo3(signature = (paths, spared_threads = Vec::new()))]
    fn protect_all_but(paths: Option<Vec<PathBuf>>, spared_threads: Vec<libc::pthread_t>) -> Vec<OsString> {
        let mut watch = begin();
        watch.spared_threads = spared_threads;
        watch.may_destroy = paths.map(BTreeSet::from_iter);
        texts(mem::take(&mut watch.saved))
    }

    /// For a driver that is exiting. Makes calls fail that would empty or replace these files of its workers' handlers.
    #[staticmethod]
    fn keep(paths: Vec<PathBuf>) {
        begin().kept.extend(paths);
    }

    /// Starts or stops noting the files that are read, or whose status is. Returns those noted so far.
    #[staticmethod]
    fn note_reads(is_wanted: bool) -> Vec<OsString> {
        texts(mem::replace(&mut begin().read, is_wanted.then(BTreeSet::new)).unwrap_or_default())
    }

    /// Whether `note_reads` would return anything.
    #[staticmethod]
    fn has_reads() -> bool {
        WATCH.lock().read.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Starts or stops noting the files that are opened for writing. Returns those noted so far.
    #[staticmethod]
    fn note_writes(is_wanted: bool) -> Vec<OsString> {
        texts(mem::replace(&mut begin().written, is_wanted.then(BTreeSet::new)).unwrap_or_default())
    }

    /// While writes are noted, `listener` is called before a file that is not among them is emptied or removed. It
    /// gets the path, and whether that goes. If the GIL cannot be had in time, it is called afterwards.
    #[staticmethod]
    fn call_before_losses(listener: Py<PyAny>) {
        BEFORE_LOSS.get_or_init(|| listener);
    }

    /// Returns the folders and the patterns that have been listed since the last call.
    #[staticmethod]
    fn take_listings() -> Vec<OsString> {
        texts(begin().listed.replace(BTreeSet::new()).unwrap_or_default())
    }

    /// Whether `take_listings` or `measured_links_to` would return anything.
    #[staticmethod]
    fn has_notes() -> bool {
        let watch = WATCH.lock();
        watch.listed.as_ref().is_some_and(|it| !it.is_empty()) || !watch.measured.is_empty()
    }

    /// How often a library has connected a socket, or sent on one.
    #[staticmethod]
    #[pyo3(signature = (*, on_this_thread = false))]
    fn count_connections(on_this_thread: bool) -> u64 {
        if on_this_thread { CONNECTIONS_OF_THREAD.get() } else { CONNECTIONS.load(Ordering::Relaxed) }
    }

    /// Starts the watch, without which `has_had_effect` sees nothing.
    #[staticmethod]
    fn watch_effects() {
        drop(begin());
    }

    /// Effects so far are not those of the task that is about to start.
    #[staticmethod]
    pub fn begin_task() {
        EFFECTS_BEFORE_TASK.store(EFFECTS.load(Ordering::Relaxed), Ordering::Relaxed);
        Self::begin_item();
    }

    #[staticmethod]
    fn begin_item() {
        EFFECTS_BEFORE_ITEM.store(EFFECTS.load(Ordering::Relaxed), Ordering::Relaxed);
    }

    /// Whether a library has used a socket, removed a file or opened one only to write it, in this task or item.
    #[staticmethod]
    fn has_had_effect(in_any_item: bool) -> bool {
        let before = if in_any_item { &EFFECTS_BEFORE_TASK } else { &EFFECTS_BEFORE_ITEM };
        EFFECTS.load(Ordering::Relaxed) != before.load(Ordering::Relaxed)
    }

    /// Returns the links to `target` whose status has been asked for since the last call.
    #[staticmethod]
    fn measured_links_to(target: PathBuf) -> Vec<OsString> {
        let mut watch = begin();
        watch.placeholder = Some(target);
        texts(mem::take(&mut watch.measured))
    }
}

fn begin() -> MutexGuard<'static, Watch> {
    if WATCHER.swap(process::id(), Ordering::Relaxed) != process::id() {
        NativeFiles::note_new_library();
    }
    WATCH.lock()
}

fn texts(paths: BTreeSet<PathBuf>) -> Vec<OsString> {
    paths.into_iter().map(PathBuf::into_os_string).collect()
}

#[derive(Clone, Copy)]
enum Use {
    /// The file is emptied, shortened or replaced.
    Destroy,
    Remove,
    Add,
    Update,
    Read,
    Measure,
    List,
}

impl Watch {
    /// The real path of a file that is about to be lost, and that the watched code has not written itself.
    fn coming_loss(&self, path: &Path, purpose: Use) -> Option<PathBuf> {
        let written = self.written.as_ref().filter(|_| matches!(purpose, Use::Destroy | Use::Remove))?;
        located(path).filter(|it| !written.contains(it) && it.exists() && !is_of_a_database(it))
    }

    fn allows(&mut self, path: &Path, purpose: Use) -> bool {
        if let Use::List = purpose {
            self.listed.iter_mut().for_each(|it| _ = it.insert(path.into()));
            return true;
        }
        if let (Use::Update | Use::Read | Use::Measure, Some(read)) = (purpose, &mut self.read) {
            read.extend(if path.starts_with(DESCRIPTORS) { located(path) } else { Some(path.into()) });
        }
        if let (Use::Destroy | Use::Remove | Use::Add | Use::Update, Some(written)) =
            (purpose, &mut self.written)
        {
            written.extend(located(path));
        }
        if let Use::Measure = purpose {
            if self.placeholder.is_some() && fs::read_link(path).ok() == self.placeholder {
                self.measured.extend(located(path));
            }
            return true;
        }
        if matches!(purpose, Use::Destroy)
            && !self.kept.is_empty()
            && fs::canonicalize(path).is_ok_and(|it| self.kept.contains(&it) && !is_of_a_database(&it))
        {
            let path = path.display();
            _ = writeln!(
                io::stderr(),
                "tenure: an exit handler or finalizer has saved {path} in a worker, and the driver's may not replace that. \
                 Let each process append or use a file of its own, or have tasks return their rows."
            );
            crate::exit_status::fail_at_exit();
            return false;
        }
        // SAFETY: the call has no preconditions.
        let is_spared = self.spared_threads.contains(&unsafe { libc::pthread_self() });
        let Some(may_destroy) = self.may_destroy.as_ref().filter(|_| !is_spared) else { return true };
        let Ok(real) = fs::canonicalize(path) else {
            self.made.extend(located(path));
            return true;
        };
        if !matches!(purpose, Use::Read) && fs::metadata(&real).is_ok_and(|it| it.len() == 0) {
            self.made.insert(real);
            return true;
        }
        let is_harm = matches!(purpose, Use::Destroy | Use::Remove)
            && !is_of_a_database(&real)
            && !may_destroy.contains(&real)
            && !self.made.contains(&real)
            && fs::metadata(&real).is_ok_and(|it| it.is_file() && it.len() > 0);
        if is_harm {
            self.saved.insert(real);
        }
        !is_harm
    }
}

/// Its real path, without following the last part.
fn located(path: &Path) -> Option<PathBuf> {
    Some(fs::canonicalize(Path::new(".").join(path).parent()?).ok()?.join(path.file_name()?))
}

fn is_of_a_database(path: &Path) -> bool {
    let mut databases =
        OF_DATABASES.iter().filter_map(|it| path.as_os_str().as_bytes().strip_suffix(it.as_bytes()));
    databases.any(|it| Path::new(OsStr::from_bytes(it)).is_file())
}

/// Whichever process closes a database last removes these, once their data is in the database itself.
const OF_DATABASES: [&str; 4] = ["-journal", "-shm", "-wal", ".wal"];
const DESCRIPTORS: &str = "/proc/self/fd";

/// A library is about to use this path. Returns whether it may.
fn allows(path: &Path, purpose: Use) -> bool {
    if matches!(purpose, Use::Destroy | Use::Remove | Use::Add)
        && (!path.starts_with("/dev") || path.starts_with("/dev/shm"))
    {
        EFFECTS.fetch_add(1, Ordering::Relaxed);
    }
    if let Some(listener) = BEFORE_LOSS.get() {
        let loss = WATCH.lock().coming_loss(path, purpose);
        if let Some(lost) = loss {
            announce_loss(listener, lost, matches!(purpose, Use::Remove));
        }
    }
    WATCH.lock().allows(path, purpose)
}

fn announce_loss(listener: &'static Py<PyAny>, path: PathBuf, is_removed: bool) {
    let call = move || {
        Python::attach(|py| {
            if let Err(error) = listener.call1(py, (path.into_os_string(), is_removed)) {
                error.write_unraisable(py, None);
            }
        });
    };
    // SAFETY: the call needs no GIL, and the interpreter is running, since it has a listener.
    if !unsafe { pyo3::ffi::PyGILState_GetThisThreadState() }.is_null() {
        return call();
    }
    let (done, is_done) = mpsc::channel::<()>();
    thread::spawn(move || {
        call();
        drop(done);
    });
    _ = is_done.recv_timeout(GIL_PATIENCE);
}
