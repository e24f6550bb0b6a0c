//! The functions that stand in for the C library's. Each says what it would do to which path, and then calls the real one.

use std::ffi::{CStr, OsStr, c_char, c_int, c_long, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, mem, process, ptr};

use super::linking::{self, Replacements};
use super::{CONNECTIONS, CONNECTIONS_OF_THREAD, DESCRIPTORS, EFFECTS, Use, WATCHER};

const HERE: usize = libc::AT_FDCWD as usize;

/// Covers the libraries that are not yet `done`.
pub fn redirect(done: &mut linking::Done) {
    let interpreter = (pyo3::ffi::Py_IsInitialized as *const ()).addr();
    let of_files: Replacements = NAMES.iter().filter_map(|&it| Some((it, replacement_for(it)?))).collect();
    let mut of_python = of_files.clone();
    of_python.retain(|name, _| name.to_bytes().starts_with(b"ftruncate"));
    of_python.insert(c"dlsym", (look_up as *const ()).expose_provenance());
    linking::redirect(done, &|library| {
        // The interpreter raises audit events for all its calls but a file's `truncate`, and may have `ctypes` built in.
        if library.contains(interpreter)
            || library.is_called("/_ctypes.")
            || library.is_called("/_cffi_backend.")
        {
            Some(&of_python)
        } else {
            (!library.contains((redirect as *const ()).addr())).then_some(&of_files)
        }
    });
}

/// Stands in for the `dlsym` of `ctypes` and `cffi`, whose calls go through no library's table.
unsafe extern "C" fn look_up(library: *mut c_void, name: *const c_char) -> *mut c_void {
    // SAFETY: these are the arguments of `dlsym`, whose name is a string.
    unsafe {
        let found = libc::dlsym(library, name);
        let known = NAMES.iter().find(|it| !found.is_null() && **it == CStr::from_ptr(name));
        match known
            .filter(|_| found == libc::dlsym(libc::RTLD_DEFAULT, name))
            .and_then(|it| replacement_for(it))
        {
            Some(replacement) => ptr::with_exposed_provenance_mut(replacement),
            None => found,
        }
    }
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

/// A file that a call names, with what the call would do to it.
#[derive(Clone, Copy)]
enum Target {
    /// A folder's descriptor, and the address of a path from there, which may be 0.
    Path(usize, usize, Use),
    /// An open file's descriptor, and the length to which the file is cut.
    Cut(usize, usize),
    /// An open folder's descriptor.
    Listed(usize),
    /// A socket's descriptor.
    Socket(usize),
    None,
}

impl Target {
    /// Sets `errno` if the call is to fail, and otherwise leaves that as it was.
    ///
    /// # Safety
    /// A path is 0 or the address of a string.
    unsafe fn is_allowed(self) -> bool {
        if matches!(self, Self::None) || WATCHER.load(Ordering::Relaxed) != process::id() {
            return true;
        }
        // SAFETY: the caller vouches for the string, and `errno` is this thread's own.
        unsafe {
            let errno = *libc::__errno_location();
            let is_allowed = self.resolve().is_none_or(|(path, purpose)| super::allows(&path, purpose));
            *libc::__errno_location() = if is_allowed { errno } else { libc::EACCES };
            is_allowed
        }
    }

    /// # Safety
    /// As above.
    unsafe fn resolve(self) -> Option<(PathBuf, Use)> {
        let link = |descriptor: usize| Path::new(DESCRIPTORS).join((descriptor as c_int).to_string());
        match self {
            Self::Path(_, 0, _) | Self::None => None,
            Self::Path(folder, path, purpose) => {
                // SAFETY: the caller vouches for the string.
                let path = OsStr::from_bytes(
                    unsafe { CStr::from_ptr(ptr::with_exposed_provenance(path)) }.to_bytes(),
                );
                Some((
                    if folder as c_int == libc::AT_FDCWD { path.into() } else { link(folder).join(path) },
                    purpose,
                ))
            }
            Self::Cut(file, length) => {
                let is_shortened = fs::metadata(link(file)).ok()?.len() > length as u64;
                Some((fs::read_link(link(file)).ok().filter(|_| is_shortened)?, Use::Destroy))
            }
            Self::Listed(folder) => Some((fs::read_link(link(folder)).ok()?, Use::List)),
            Self::Socket(socket) => {
                EFFECTS.fetch_add((!is_of_a_pair(socket as c_int)).into(), Ordering::Relaxed);
                CONNECTIONS.fetch_add(1, Ordering::Relaxed);
                CONNECTIONS_OF_THREAD.set(CONNECTIONS_OF_THREAD.get() + 1);
                None
            }
        }
    }
}

/// Two sockets with no names only join two threads, as in an event loop.
fn is_of_a_pair(socket: c_int) -> bool {
    [libc::getpeername, libc::getsockname].into_iter().all(|read_name| {
        let mut length = 0;
        // SAFETY: with no room for the name, the call only writes that name's length.
        let status = unsafe { read_name(socket, ptr::null_mut(), &raw mut length) };
        status == 0 && length as usize <= size_of::<libc::sa_family_t>()
    })
}

/// For the C library's `syscall`, which is given the number of a system call and then its arguments.
fn targets_of_system_call(number: usize, it: &[usize]) -> [Target; 2] {
    let one = |target| [target, Target::None];
    match number as c_long {
        libc::SYS_openat => one(Target::Path(it[0], it[1], Use::of_flags(it[2]))),
        libc::SYS_truncate => one(Target::Path(HERE, it[0], Use::Destroy)),
        libc::SYS_ftruncate => one(Target::Cut(it[0], it[1])),
        libc::SYS_unlinkat => one(Target::Path(it[0], it[1], Use::Remove)),
        libc::SYS_getdents64 => one(Target::Listed(it[0])),
        libc::SYS_renameat2 => renaming(it[0], it[1], it[2], it[3]),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_renameat => renaming(it[0], it[1], it[2], it[3]),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rename => renaming(HERE, it[0], HERE, it[1]),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => one(Target::Path(HERE, it[0], Use::of_flags(it[1]))),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_creat => one(Target::Path(HERE, it[0], Use::Destroy)),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_unlink => one(Target::Path(HERE, it[0], Use::Remove)),
        _ => one(Target::None),
    }
}

fn renaming(old_folder: usize, old: usize, new_folder: usize, new: usize) -> [Target; 2] {
    [Target::Path(old_folder, old, Use::Remove), Target::Path(new_folder, new, Use::Destroy)]
}

/// Each of these functions takes at most seven integers or pointers. A caller that passes fewer leaves others in their
/// places, which the real function ignores.
type Function = unsafe extern "C" fn(usize, usize, usize, usize, usize, usize, usize) -> isize;

/// Each row has the names of some functions, the targets among their arguments, and their result for a failure.
macro_rules! replacements {
    ($($($name:literal)|+ => |$arguments:pat_param| $targets:expr, $failure:expr;)+) => {
        fn replacement_for(name: &CStr) -> Option<usize> {
            $($(if name == $name {
                static REAL: AtomicUsize = AtomicUsize::new(0);
                unsafe extern "C" fn call(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize, g: usize) -> isize {
                    let $arguments = [a, b, c, d, e];
                    // SAFETY: the arguments are those of the real function, which was found before this was given out.
                    unsafe {
                        if !$targets.into_iter().all(|it: Target| it.is_allowed()) {
                            return $failure;
                        }
                        mem::transmute::<usize, Function>(REAL.load(Ordering::Acquire))(a, b, c, d, e, f, g)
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
    c"open" | c"open64" | c"__open_2" | c"__open64_2" => |it| [Target::Path(HERE, it[0], Use::of_flags(it[1]))], -1;
    c"openat" | c"openat64" | c"__openat_2" | c"__openat64_2" => |it| [Target::Path(it[0], it[1], Use::of_flags(it[2]))], -1;
    c"fopen" | c"fopen64" | c"freopen" | c"freopen64" => |it| [Target::Path(HERE, it[0], Use::of_mode(it[1]))], 0;
    c"creat" | c"creat64" | c"truncate" | c"truncate64" => |it| [Target::Path(HERE, it[0], Use::Destroy)], -1;
    c"ftruncate" | c"ftruncate64" => |it| [Target::Cut(it[0], it[1])], -1;
    c"remove" | c"unlink" => |it| [Target::Path(HERE, it[0], Use::Remove)], -1;
    c"unlinkat" => |it| [Target::Path(it[0], it[1], Use::Remove)], -1;
    c"rename" => |it| renaming(HERE, it[0], HERE, it[1]), -1;
    c"renameat" | c"renameat2" => |it| renaming(it[0], it[1], it[2], it[3]), -1;
    c"stat" | c"stat64" | c"lstat" | c"lstat64" => |it| [Target::Path(HERE, it[0], Use::Measure)], -1;
    c"__xstat" | c"__xstat64" | c"__lxstat" | c"__lxstat64" => |it| [Target::Path(HERE, it[1], Use::Measure)], -1;
    c"fstatat" | c"fstatat64" | c"statx" => |it| [Target::Path(it[0], it[1], Use::Measure)], -1;
    c"__fxstatat" | c"__fxstatat64" => |it| [Target::Path(it[1], it[2], Use::Measure)], -1;
    c"opendir" => |it| [Target::Path(HERE, it[0], Use::List)], 0;
    c"fdopendir" => |it| [Target::Listed(it[0])], 0;
    c"scandir" | c"scandir64" | c"ftw" | c"ftw64" | c"nftw" | c"nftw64" | c"glob" | c"glob64"
        => |it| [Target::Path(HERE, it[0], Use::List)], -1;
    c"connect" | c"send" | c"sendto" | c"sendmsg" => |it| [Target::Socket(it[0])], -1;
    c"syscall" => |it| targets_of_system_call(it[0], &it[1..]), -1;
}
