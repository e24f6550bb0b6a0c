//! Sees what native libraries do with files, which raises no audit event in Python.
//!
//! Their calls of `open`, `stat` and the like go through this module, on every thread and for every file system. That
//! begins only in a process that asks for it. Code that makes its own system calls is not seen.
#![allow(unsafe_code)]

mod linking;

use std::collections::BTreeSet;
use std::ffi::{CStr, OsStr, OsString, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::{fs, mem, process, ptr};

use parking_lot::{Mutex, MutexGuard};
use pyo3::prelude::*;

struct Watch {
    /// While it is there, no other file that has data may be emptied, removed or replaced.
    may_destroy: Option<BTreeSet<PathBuf>>,
    /// The files that native code has made while the others were protected.
    made: BTreeSet<PathBuf>,
    saved: BTreeSet<PathBuf>,
    read: Option<BTreeSet<PathBuf>>,
    written: Option<BTreeSet<PathBuf>>,
    /// What the links point to whose status is not that of the file for which they stand.
    placeholder: Option<PathBuf>,
    measured: BTreeSet<PathBuf>,
}

static WATCH: Mutex<Watch> = Mutex::new(Watch {
    may_destroy: None,
    made: BTreeSet::new(),
    saved: BTreeSet::new(),
    read: None,
    written: None,
    placeholder: None,
    measured: BTreeSet::new(),
});

/// The process that has asked. A child that it forks must not wait for a lock whose holder did not come along.
static WATCHER: AtomicU32 = AtomicU32::new(0);

static REDIRECTED: Mutex<linking::Done> = Mutex::new(BTreeSet::new());

#[pyclass(module = "tenure._native", frozen)]
pub struct NativeFiles;

#[pymethods]
impl NativeFiles {
    /// Covers the libraries that have been loaded since the watch began, if it has.
    #[staticmethod]
    fn note_new_library() {
        if WATCHER.load(Ordering::Relaxed) == process::id() {
            // The interpreter raises audit events for its own calls.
            let spared = [pyo3::ffi::Py_IsInitialized as *const (), replacement_for as *const ()];
            let replacements = NAMES.iter().filter_map(|&it| Some((it, replacement_for(it)?))).collect();
            linking::redirect(&spared.map(<*const ()>::addr), &replacements, &mut REDIRECTED.lock());
        }
    }

    /// Makes calls fail that would destroy any file but these. `None` ends that. Returns the files saved so far.
    #[staticmethod]
    fn protect_all_but(paths: Option<Vec<PathBuf>>) -> Vec<OsString> {
        let mut watch = begin();
        watch.may_destroy = paths.map(BTreeSet::from_iter);
        texts(mem::take(&mut watch.saved))
    }

    /// Starts or stops noting the files that are read, or whose status is. Returns those noted so far.
    #[staticmethod]
    fn note_reads(is_wanted: bool) -> Vec<OsString> {
        texts(mem::replace(&mut begin().read, is_wanted.then(BTreeSet::new)).unwrap_or_default())
    }

    /// Starts or stops noting the files that are opened for writing. Returns those noted so far.
    #[staticmethod]
    fn note_writes(is_wanted: bool) -> Vec<OsString> {
        texts(mem::replace(&mut begin().written, is_wanted.then(BTreeSet::new)).unwrap_or_default())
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
    Destroy,
    Add,
    Update,
    Read,
    Measure,
}

impl Use {
    fn of_flags(flags: usize) -> Self {
        match flags as c_int {
            it if it & libc::O_TRUNC != 0 => Self::Destroy,
            it if it & libc::O_ACCMODE == libc::O_WRONLY => Self::Add,
            it if it & libc::O_ACCMODE == libc::O_RDWR => Self::Update,
            _ => Self::Read,
        }
    }

    /// # Safety
    /// `mode` is the address of a string, as `fopen` takes it.
    unsafe fn of_mode(mode: usize) -> Self {
        // SAFETY: a string has at least one byte.
        match unsafe { *ptr::with_exposed_provenance::<u8>(mode) } {
            b'w' => Self::Destroy,
            b'a' => Self::Add,
            _ => Self::Read,
        }
    }
}

impl Watch {
    fn allows(&mut self, path: &Path, purpose: Use) -> bool {
        if let (Use::Update | Use::Read | Use::Measure, Some(read)) = (purpose, &mut self.read) {
            read.extend(if path.starts_with(DESCRIPTORS) { located(path) } else { Some(path.into()) });
        }
        if let (Use::Destroy | Use::Add | Use::Update, Some(written)) = (purpose, &mut self.written) {
            written.extend(located(path));
        }
        if let Use::Measure = purpose {
            if self.placeholder.is_some() && fs::read_link(path).ok() == self.placeholder {
                self.measured.extend(located(path));
            }
            return true;
        }
        let Some(may_destroy) = &self.may_destroy else { return true };
        let Ok(real) = fs::canonicalize(path) else {
            self.made.extend(located(path));
            return true;
        };
        if !matches!(purpose, Use::Read) && fs::metadata(&real).is_ok_and(|it| it.len() == 0) {
            self.made.insert(real);
            return true;
        }
        let is_harm = matches!(purpose, Use::Destroy)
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
const HERE: usize = libc::AT_FDCWD as usize;

/// Sets `errno` if the call is to fail, and otherwise leaves that as it was.
///
/// # Safety
/// `path` is 0 or the address of a string.
unsafe fn allows(folder: usize, path: usize, purpose: Use) -> bool {
    if path == 0 || WATCHER.load(Ordering::Relaxed) != process::id() {
        return true;
    }
    // SAFETY: the caller vouches for the string, and `errno` is this thread's own.
    unsafe {
        let path = OsStr::from_bytes(CStr::from_ptr(ptr::with_exposed_provenance(path)).to_bytes());
        let path = match folder as c_int {
            libc::AT_FDCWD => PathBuf::from(path),
            folder => Path::new(DESCRIPTORS).join(folder.to_string()).join(path),
        };
        let errno = *libc::__errno_location();
        let is_allowed = WATCH.lock().allows(&path, purpose);
        *libc::__errno_location() = if is_allowed { errno } else { libc::EACCES };
        is_allowed
    }
}

/// Each of these functions takes at most six integers or pointers, which are all passed in registers.
type Function = unsafe extern "C" fn(usize, usize, usize, usize, usize, usize) -> isize;

/// Each row has the names of some functions, the folder, path and use of each file in their arguments, and their
/// result for a failure.
macro_rules! replacements {
    ($($($name:literal)|+ => |$arguments:ident| $uses:expr, $failure:expr;)+) => {
        fn replacement_for(name: &CStr) -> Option<usize> {
            $($(if name == $name {
                static REAL: AtomicUsize = AtomicUsize::new(0);
                unsafe extern "C" fn call(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> isize {
                    let $arguments = [a, b, c, d];
                    // SAFETY: the arguments are those of the real function, which was found before this was given out.
                    unsafe {
                        if !$uses.into_iter().all(|(folder, path, purpose)| allows(folder, path, purpose)) {
                            return $failure;
                        }
                        mem::transmute::<usize, Function>(REAL.load(Ordering::Acquire))(a, b, c, d, e, f)
                    }
                }
                // SAFETY: the name is a string.
                let real = unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }.expose_provenance();
                REAL.store(real, Ordering::Release);
                return (real != 0).then_some((call as *const ()).expose_provenance());
            })+)+
            None
        }

        const NAMES: &[&CStr] = &[$($($name),+),+];
    };
}

replacements! {
    c"open" | c"open64" | c"__open_2" | c"__open64_2" => |it| [(HERE, it[0], Use::of_flags(it[1]))], -1;
    c"openat" | c"openat64" | c"__openat_2" | c"__openat64_2" => |it| [(it[0], it[1], Use::of_flags(it[2]))], -1;
    c"fopen" | c"fopen64" | c"freopen" | c"freopen64" => |it| [(HERE, it[0], Use::of_mode(it[1]))], 0;
    c"creat" | c"creat64" | c"truncate" | c"truncate64" => |it| [(HERE, it[0], Use::Destroy)], -1;
    c"remove" | c"unlink" => |it| [(HERE, it[0], Use::Destroy)], -1;
    c"unlinkat" => |it| [(it[0], it[1], Use::Destroy)], -1;
    c"rename" => |it| [(HERE, it[0], Use::Destroy), (HERE, it[1], Use::Destroy)], -1;
    c"renameat" | c"renameat2" => |it| [(it[0], it[1], Use::Destroy), (it[2], it[3], Use::Destroy)], -1;
    c"stat" | c"stat64" | c"lstat" | c"lstat64" => |it| [(HERE, it[0], Use::Measure)], -1;
    c"__xstat" | c"__xstat64" | c"__lxstat" | c"__lxstat64" => |it| [(HERE, it[1], Use::Measure)], -1;
    c"fstatat" | c"fstatat64" | c"statx" => |it| [(it[0], it[1], Use::Measure)], -1;
    c"__fxstatat" | c"__fxstatat64" => |it| [(it[1], it[2], Use::Measure)], -1;
}
