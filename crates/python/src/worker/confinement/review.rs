//! Handles the system calls that the filter has stopped. Most end the process.
//!
//! A filter cannot read a path, but this handler can. It lets a task do as it likes with a draft of `tenure.output`, which no
//! other attempt writes, and lets the runtime keep the job's code on the node's disk. It makes such a call again, with
//! [`APPROVED`] as an extra argument that only the filter looks at.
//!
//! All of this runs in a signal handler, so it takes no lock and allocates nothing.
#![allow(unsafe_code, non_upper_case_globals)]

use std::ffi::CStr;
use std::io::{self, Write};
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};

use libc::*;
use pyo3::prelude::*;
use tenure_node::wire::DRAFT_PREFIX;

use super::{TERMS, markers};

/// Any number will do that is not in a register by chance.
pub const APPROVED: u64 = 0x9d3c_71e5_b8a2_46f1;

/// The calls that may be approved. None of them takes a sixth argument.
#[rustfmt::skip]
pub const REVIEWED: &[&[c_long]] = &[
    &[SYS_openat, SYS_mkdirat, SYS_unlinkat, SYS_RENAMEAT, SYS_renameat2, SYS_symlinkat, SYS_fchmodat, SYS_utimensat],
    &[SYS_ftruncate, SYS_fallocate, SYS_fchmod, SYS_fchown, SYS_flock, SYS_fcntl, SYS_linkat, SYS_fchownat],
    #[cfg(target_arch = "x86_64")]
    &[SYS_open, SYS_creat, SYS_mkdir, SYS_rmdir, SYS_unlink, SYS_rename, SYS_symlink, SYS_chmod, SYS_link, SYS_chown],
];

/// The `libc` crate lacks it for aarch64.
const SYS_RENAMEAT: c_long = if cfg!(target_arch = "x86_64") { 264 } else { 38 };

/// The thread that is in [`call_unconfined`], or 0.
static UNCONFINED_THREAD: AtomicI32 = AtomicI32::new(0);

/// Calls a function of the runtime's that changes only the node's own files. A confined worker survives that, unless two of
/// its threads do it at once.
#[pyfunction]
pub fn call_unconfined<'py>(action: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    if UNCONFINED_THREAD.compare_exchange(0, this_thread(), SeqCst, SeqCst).is_err() {
        return action.call0();
    }
    // The collector could run a task's finalizers on this thread.
    // SAFETY: the GIL is held.
    let was_collecting = unsafe { pyo3::ffi::PyGC_Disable() } != 0;
    let outcome = action.call0();
    UNCONFINED_THREAD.store(0, SeqCst);
    if was_collecting {
        // SAFETY: as above.
        unsafe { pyo3::ffi::PyGC_Enable() };
    }
    outcome
}

pub fn handle_traps() -> io::Result<()> {
    // SAFETY: zeros are a valid `sigaction`, and the handler has the signature that `SA_SIGINFO` asks for.
    let status = unsafe {
        let mut action: sigaction = std::mem::zeroed();
        action.sa_sigaction = on_trap as *const () as usize;
        action.sa_flags = SA_SIGINFO;
        sigfillset(&raw mut action.sa_mask);
        sigaction(SIGSYS, &raw const action, std::ptr::null_mut())
    };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// The signal is blocked while its handler runs, so the kernel answers another forbidden call by killing with `SIGSYS`.
pub fn end_process() -> ! {
    // SAFETY: this would only change how the process takes a signal.
    unsafe { signal(SIGSYS, SIG_DFL) };
    std::process::abort()
}

extern "C" fn on_trap(_signal: c_int, _info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes the thread's saved registers, which nothing else uses until this returns.
    let (call, arguments, result) = registers(unsafe { &mut (*context.cast::<ucontext_t>()).uc_mcontext });
    let [a, b, c, d, e] = arguments;
    let is_reviewed = REVIEWED.iter().any(|calls| calls.contains(&call));
    // SAFETY: the call and its arguments are those that the thread was making, and `errno` is the thread's own.
    unsafe {
        let errno_before = *__errno_location();
        let outcome = if is_reviewed
            && (UNCONFINED_THREAD.load(SeqCst) == this_thread() || is_harmless(call, arguments))
        {
            match syscall(call, a, b, c, d, e, APPROVED) {
                -1 => -c_long::from(*__errno_location()),
                value => value,
            }
        } else if makes_existing_folder(call, arguments) {
            -c_long::from(EEXIST)
        } else {
            handle_marker(call, arguments).unwrap_or_else(|| end_process())
        };
        *result = outcome as _;
        *__errno_location() = errno_before;
    }
}

/// The number of the call, its first five arguments, and the place for its result.
#[cfg(target_arch = "x86_64")]
fn registers(context: &mut mcontext_t) -> (c_long, [usize; 5], &mut greg_t) {
    let arguments =
        [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8].map(|it| context.gregs[it as usize] as usize);
    (context.gregs[REG_RAX as usize], arguments, &mut context.gregs[REG_RAX as usize])
}

#[cfg(target_arch = "aarch64")]
fn registers(context: &mut mcontext_t) -> (c_long, [usize; 5], &mut u64) {
    (context.regs[8] as c_long, std::array::from_fn(|it| context.regs[it] as usize), &mut context.regs[0])
}

/// Whether the call only changes or renames a draft, opens `/dev/null`, or names a semaphore, as importing joblib does.
///
/// # Safety
/// The arguments must be valid for the call.
unsafe fn is_harmless(call: c_long, [first, second, ..]: [usize; 5]) -> bool {
    // SAFETY: it is used only for an argument that the call takes as a path.
    let path = |address| unsafe { path_at(address) };
    let is_semaphore = |address: usize| path(address).starts_with(b"/dev/shm/sem.");
    let may_open =
        |address| is_draft(path(address)) || path(address) == b"/dev/null" || is_semaphore(address);
    match call {
        SYS_linkat | SYS_unlinkat if is_semaphore(second) => true,
        #[cfg(target_arch = "x86_64")]
        SYS_link | SYS_unlink if is_semaphore(first) => true,
        SYS_openat => may_open(second),
        SYS_unlinkat if !path(second).contains(&b'/') && is_open_draft(first as c_int) => true,
        SYS_unlinkat | SYS_mkdirat | SYS_fchownat | SYS_RENAMEAT | SYS_renameat2 | SYS_fchmodat
        | SYS_utimensat => is_draft(path(second)),
        SYS_ftruncate | SYS_fallocate | SYS_fchmod | SYS_fchown | SYS_flock | SYS_fcntl => {
            is_open_draft(first as c_int)
        }
        #[cfg(target_arch = "x86_64")]
        SYS_open | SYS_creat => may_open(first),
        #[cfg(target_arch = "x86_64")]
        SYS_unlink | SYS_rename | SYS_chmod | SYS_chown | SYS_mkdir | SYS_rmdir => is_draft(path(first)),
        _ => false,
    }
}

/// `os.makedirs` with `exist_ok=True` tries first, and looks afterwards.
///
/// # Safety
/// The arguments must be valid for the call.
unsafe fn makes_existing_folder(call: c_long, [first, second, ..]: [usize; 5]) -> bool {
    let (parent, path) = match call {
        SYS_mkdirat => (first as c_int, second),
        #[cfg(target_arch = "x86_64")]
        SYS_mkdir => (AT_FDCWD, first),
        _ => return false,
    };
    // SAFETY: the kernel only reads the path.
    unsafe { faccessat(parent, path as _, F_OK, 0) == 0 }
}

/// The result of a call that opens or closes one of the [`markers`].
///
/// # Safety
/// The arguments must be valid for the call.
unsafe fn handle_marker(call: c_long, [a, b, c, d, _]: [usize; 5]) -> Option<c_long> {
    let [path, flags, mode] = match call {
        SYS_close => return markers::close(),
        SYS_openat if a as c_int == AT_FDCWD => [b, c, d],
        #[cfg(target_arch = "x86_64")]
        SYS_open => [a, b, c],
        _ => return None,
    };
    TERMS.get().filter(|it| it.may_create_files)?;
    // SAFETY: the call takes it as a path.
    markers::open(unsafe { path_at(path) }, flags as c_int, mode)
}

/// # Safety
/// The address must be null, or that of a string which outlives the result.
unsafe fn path_at<'a>(address: usize) -> &'a [u8] {
    // SAFETY: the caller's promise.
    if address == 0 { b"" } else { unsafe { CStr::from_ptr(address as _) }.to_bytes() }
}

/// Whether it is a folder of drafts or is in one, and this process may write drafts.
fn is_draft(path: &[u8]) -> bool {
    let mut names = path.rsplit(|&byte| byte == b'/').take_while(|&name| name != b"..");
    TERMS.get().is_some_and(|it| it.may_write) && names.any(|name| name.starts_with(DRAFT_PREFIX.as_bytes()))
}

fn is_open_draft(descriptor: c_int) -> bool {
    let (mut link, mut path) = ([0u8; 32], [0u8; PATH_MAX as usize]);
    let _always_fits = write!(&mut link[..], "/proc/self/fd/{descriptor}");
    // SAFETY: `link` ends with zeros, and the kernel writes no more than `path` holds.
    let len = unsafe { readlink(link.as_ptr().cast(), path.as_mut_ptr().cast(), path.len()) };
    usize::try_from(len).is_ok_and(|len| is_draft(&path[..len]))
}

fn this_thread() -> pid_t {
    rustix::thread::gettid().as_raw_pid()
}
