//! A seccomp filter that holds a task's calls of `setsid` and `setpgid` until the fork server has seen them.
#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::{env, fs, io, mem};

use libc::*;
use tenure_node::wire;

/// If it is 1, a worker that may install a filter only by giving up `sudo` and the like goes without.
const ALLOW_SETUID: &str = "TENURE_ALLOW_SETUID";

/// The kernel's number for an architecture, and that one's numbers for `setsid` and `setpgid`.
struct Calls {
    architecture: u32,
    setsid: u32,
    setpgid: u32,
}

const IS_X86: bool = cfg!(target_arch = "x86_64");
const NATIVE: Calls = Calls {
    architecture: if IS_X86 { 0xc000_003e } else { 0xc000_00b7 },
    setsid: SYS_setsid as u32,
    setpgid: SYS_setpgid as u32,
};
const OF_32_BITS: Calls =
    Calls { architecture: if IS_X86 { 0x4000_0003 } else { 0x4000_0028 }, setsid: 66, setpgid: 57 };

/// The filter shows that it is there by failing `setpgid` for this impossible process with this error.
const PROBE: (pid_t, c_int) = (-0x7e90, EDOM);

pub struct GroupWatch;

impl wire::GroupWatch for GroupWatch {
    fn install() -> io::Result<OwnedFd> {
        // This call came with Linux 5.9. An older kernel may take the filter, and be unable to let a call go on.
        close_range(u32::MAX, u32::MAX)?;
        match install_filter() {
            Err(error)
                if error.raw_os_error() == Some(EACCES)
                    && env::var_os(ALLOW_SETUID).is_none_or(|it| it != "1") =>
            {
                rustix::thread::set_no_new_privs(true)?;
                install_filter()
            }
            outcome => outcome,
        }
    }

    fn answer(listener: BorrowedFd, prepare: impl FnOnce(u32)) {
        // SAFETY: the kernel asks for zeros, which are a valid `seccomp_notif`.
        let mut call: seccomp_notif = unsafe { mem::zeroed() };
        // SAFETY: the request takes that structure. It fails if the caller has been killed or interrupted.
        if unsafe { ioctl(listener.as_raw_fd(), SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) } != 0 {
            return;
        }
        if let Some(leader) = coming_leader(&call) {
            prepare(leader);
        }
        let flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
        let mut answer = seccomp_notif_resp { id: call.id, val: 0, error: 0, flags };
        // SAFETY: as above.
        unsafe { ioctl(listener.as_raw_fd(), SECCOMP_IOCTL_NOTIF_SEND, &raw mut answer) };
    }

    fn start_heir(listener: BorrowedFd) -> io::Result<OwnedFd> {
        let (reader, writer) = io::pipe()?;
        // SAFETY: both children only make system calls, and neither returns.
        unsafe {
            match fork() {
                -1 => return Err(io::Error::last_os_error()),
                0 if setsid() > 0 && fork() == 0 => serve_as_heir(listener, reader.as_raw_fd()),
                0 => _exit(0),
                child => waitpid(child, std::ptr::null_mut(), 0),
            }
        };
        Ok(writer.into())
    }
}

/// Whether this process is under no filter but this one, which forbids nothing.
pub fn is_unrestricted() -> bool {
    let has_one =
        || fs::read_to_string("/proc/self/status").is_ok_and(|it| it.contains("\nSeccomp_filters:\t1\n"));
    // SAFETY: neither call takes a pointer, or changes anything.
    unsafe {
        prctl(PR_GET_SECCOMP) <= 0
            || (has_one()
                && setpgid(PROBE.0, 0) != 0
                && io::Error::last_os_error().raw_os_error() == Some(PROBE.1))
    }
}

/// `None` if the call only moves a process to a group that exists.
fn coming_leader(call: &seccomp_notif) -> Option<u32> {
    let calls = if call.data.arch == NATIVE.architecture { NATIVE } else { OF_32_BITS };
    let [process, group] = [0, 1].map(|it| call.data.args[it] as u32);
    match (call.data.nr.cast_unsigned() == calls.setsid, process) {
        (true, _) => Some(call.pid),
        (false, 0) => (group == 0 || group == call.pid).then_some(call.pid),
        (false, _) => (group == 0 || group == process).then_some(process),
    }
}

/// `seccompiler` has no action that notifies a listener, and kills programs of another architecture.
fn program() -> Vec<sock_filter> {
    let step = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset: usize| step(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
    let skip = |value, if_equal, otherwise| step(BPF_JMP | BPF_JEQ | BPF_K, value, if_equal, otherwise);
    let end = |action| step(BPF_RET | BPF_K, action, 0, 0);
    let part = |calls: Calls| {
        [
            load(mem::offset_of!(seccomp_data, arch)),
            skip(calls.architecture, 0, 7),
            load(mem::offset_of!(seccomp_data, nr)),
            skip(calls.setsid, 4, 0),
            skip(calls.setpgid, 0, 4),
            load(mem::offset_of!(seccomp_data, args)),
            skip(PROBE.0.cast_unsigned(), 0, 1),
            end(SECCOMP_RET_ERRNO | PROBE.1.cast_unsigned()),
            end(SECCOMP_RET_USER_NOTIF),
        ]
    };
    [&part(NATIVE)[..], &part(OF_32_BITS), &[end(SECCOMP_RET_ALLOW)]].concat()
}

fn install_filter() -> io::Result<OwnedFd> {
    let mut steps = program();
    let program = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // SAFETY: the program outlives the call, and the descriptor that it returns is nobody else's.
    let install = |flags: c_ulong| unsafe {
        match syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &raw const program) {
            -1 => Err(io::Error::last_os_error()),
            listener => Ok(OwnedFd::from_raw_fd(listener as RawFd)),
        }
    };
    // Without `SPEC_ALLOW`, some kernels slow down every filtered process to guard against speculative execution.
    let flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // Since Linux 5.19, a signal need not interrupt a call that the listener has begun to answer.
    install(flags | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV).or_else(|_| install(flags))
}

/// It exits when no process is left under the filter.
fn serve_as_heir(listener: BorrowedFd, pipe: RawFd) -> ! {
    // SAFETY: this process uses no other descriptor from now on, and neither of these two is a standard stream.
    unsafe {
        dup2(listener.as_raw_fd(), 0);
        dup2(pipe, 1);
        let _ = close_range(2, u32::MAX);
        chdir(c"/".as_ptr());
        signal(SIGTERM, SIG_DFL);
        let await_input = |fd| {
            let mut watched = pollfd { fd, events: POLLIN, revents: 0 };
            while poll(&raw mut watched, 1, -1) < 1 {}
            watched.revents & POLLHUP == 0
        };
        await_input(1);
        while await_input(0) {
            <GroupWatch as wire::GroupWatch>::answer(BorrowedFd::borrow_raw(0), drop);
        }
        _exit(0)
    }
}

fn close_range(first: u32, last: u32) -> io::Result<()> {
    // SAFETY: the callers name only descriptors that they will not use again.
    super::kill_timer::check(unsafe { syscall(SYS_close_range, first, last, 0) } as c_int)
}
