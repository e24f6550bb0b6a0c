//! The system calls that a confined worker may make. Any other raises `SIGSYS`, which [`review`](super::review) handles.
//!
//! A filter sees only numbers. So it limits how a file may be opened, and then trusts every descriptor but those that
//! were barred when it was installed.

use std::collections::{BTreeMap, BTreeSet};

use libc::*;
use seccompiler::SeccompCmpArgLen::{Dword, Qword};
use seccompiler::{BpfProgram, SeccompAction, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule};
use tenure_core::Confinement;

use super::inherited::BarredDescriptors;
use super::review::{APPROVED, REVIEWED};

/// The `libc` crate lacks it for aarch64.
const SYS_FADVISE: c_long = if cfg!(target_arch = "x86_64") { 221 } else { 223 };

/// These are allowed whatever their arguments.
#[rustfmt::skip]
const ALWAYS: &[&[c_long]] = &[
    // Memory.
    &[SYS_brk, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_mincore, SYS_msync, SYS_mlock, SYS_munlock],
    &[SYS_mbind, SYS_get_mempolicy, SYS_set_mempolicy, SYS_membarrier, SYS_memfd_create],
    // Threads. The other filter makes `clone3` fail.
    &[SYS_futex, SYS_set_robust_list, SYS_set_tid_address, SYS_rseq, SYS_clone3, SYS_exit, SYS_exit_group],
    &[SYS_sched_yield, SYS_sched_getaffinity, SYS_sched_setaffinity, SYS_sched_getparam, SYS_sched_getscheduler],
    &[SYS_sched_get_priority_min, SYS_sched_get_priority_max, SYS_getpriority, SYS_getcpu],
    // Clocks, and the process's own signals.
    &[SYS_clock_gettime, SYS_clock_getres, SYS_gettimeofday, SYS_nanosleep, SYS_clock_nanosleep, SYS_times],
    &[SYS_timer_settime],
    &[SYS_getitimer, SYS_setitimer, SYS_timerfd_create, SYS_timerfd_settime, SYS_restart_syscall, SYS_sigaltstack],
    &[SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigpending, SYS_rt_sigsuspend, SYS_rt_sigtimedwait],
    // Facts about the process and its machine, and its own settings.
    &[SYS_getpid, SYS_gettid, SYS_getppid, SYS_getpgid, SYS_getsid, SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid],
    &[SYS_getresuid, SYS_getresgid, SYS_getgroups, SYS_capget, SYS_getrusage, SYS_uname, SYS_sysinfo, SYS_getrandom],
    &[SYS_wait4, SYS_waitid, SYS_getcwd, SYS_chdir, SYS_fchdir, SYS_umask, SYS_prctl],
    // Reading files, and syncing them.
    &[SYS_pread64, SYS_preadv, SYS_lseek, SYS_FADVISE, SYS_readahead, SYS_getdents64, SYS_readlinkat],
    &[SYS_fstat, SYS_newfstatat, SYS_statx, SYS_statfs, SYS_fstatfs, SYS_faccessat, SYS_faccessat2],
    &[SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, SYS_listxattr, SYS_llistxattr, SYS_flistxattr],
    &[SYS_inotify_init1, SYS_inotify_add_watch, SYS_inotify_rm_watch, SYS_fsync, SYS_fdatasync],
    // Waiting, and channels within the process, such as that of an `asyncio` loop.
    &[SYS_ppoll, SYS_pselect6, SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait, SYS_epoll_pwait2],
    &[SYS_eventfd2, SYS_pipe2, SYS_socketpair, SYS_getsockname, SYS_getpeername, SYS_getsockopt],
    // Older forms of the same calls.
    #[cfg(target_arch = "x86_64")]
    &[SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_getdents, SYS_poll, SYS_select, SYS_epoll_wait, SYS_pipe],
    #[cfg(target_arch = "x86_64")]
    &[SYS_time, SYS_alarm, SYS_pause, SYS_getpgrp, SYS_getrlimit, SYS_arch_prctl],
];

/// Puts the filter on every thread, and so on all that they start. `marker` is the descriptor of [`markers`](super::markers).
pub fn install(barred: &BarredDescriptors, marker: u32, terms: Confinement) -> seccompiler::Result<()> {
    // The flags of `clone3` are in memory, where a filter cannot see them. The C library falls back on `clone`.
    let no_clone3 = (
        BTreeMap::from([(SYS_clone3, Vec::new())]),
        SeccompAction::Allow,
        SeccompAction::Errno(ENOSYS as u32),
    );
    for (rules, otherwise, on_match) in
        [no_clone3, (allowed(barred, marker, terms).0, SeccompAction::Trap, SeccompAction::Allow)]
    {
        let filter = SeccompFilter::new(rules, otherwise, on_match, std::env::consts::ARCH.try_into()?)?;
        seccompiler::apply_filter_all_threads(&BpfProgram::try_from(filter)?)?;
    }
    Ok(())
}

fn allowed(barred: &BarredDescriptors, marker: u32, terms: Confinement) -> Rules {
    let mut rules = Rules::default();
    ALWAYS.concat().into_iter().for_each(|call| rules.allow(call, []));
    REVIEWED.concat().into_iter().for_each(|call| rules.allow(call, [is_exactly(5, APPROVED)]));
    rules.allow_opening(SYS_openat, 2, terms);
    #[cfg(target_arch = "x86_64")]
    rules.allow_opening(SYS_open, 1, terms);
    rules.allow_descriptors(barred);
    rules.allow(SYS_close, is_none_of(0, &BTreeSet::from([marker])));
    rules.allow_own_process();
    if terms.may_connect {
        rules.allow_connecting(barred);
    }
    rules
}

/// A call is allowed if it meets all the conditions of any one of its rules, or is listed with no rules.
#[derive(Default)]
struct Rules(BTreeMap<c_long, Vec<SeccompRule>>);

impl Rules {
    fn allow(&mut self, call: c_long, conditions: impl IntoIterator<Item = SeccompCondition>) {
        let is_always_allowed = self.0.get(&call).is_some_and(Vec::is_empty);
        match SeccompRule::new(conditions.into_iter().collect()) {
            Ok(_) if is_always_allowed => {}
            Ok(rule) => self.0.entry(call).or_default().push(rule),
            Err(_has_no_conditions) => self.0.entry(call).or_default().clear(),
        }
    }

    fn allow_opening(&mut self, call: c_long, flags: u8, terms: Confinement) {
        self.allow(call, [has_bits(flags, O_ACCMODE | O_TRUNC | O_CREAT, O_RDONLY)]);
        if terms.may_write {
            // A descriptor that could also read could be mapped, and the file then overwritten.
            self.allow(call, [has_bits(flags, O_ACCMODE | O_TRUNC | O_APPEND | O_EXCL, O_WRONLY | O_APPEND)]);
        }
    }

    fn allow_descriptors(&mut self, BarredDescriptors { writing, reading }: &BarredDescriptors) {
        for call in [SYS_read, SYS_readv, SYS_recvfrom, SYS_recvmsg] {
            self.allow(call, is_none_of(0, reading));
        }
        for call in [
            SYS_write,
            SYS_writev,
            SYS_pwrite64,
            SYS_pwritev,
            SYS_sendfile,
            SYS_setsockopt,
            SYS_dup,
            SYS_dup3,
        ] {
            self.allow(call, is_none_of(0, writing));
        }
        #[cfg(target_arch = "x86_64")]
        self.allow(SYS_dup2, is_none_of(0, writing));
        self.allow(SYS_sendto, is_none_of(0, writing).chain([is_exactly(4, 0)]));
        self.allow(SYS_mmap, [has_bits(3, MAP_SHARED, 0)]);
        self.allow(SYS_mmap, is_none_of(4, writing));
        for command in [F_GETFD, F_SETFD, F_GETFL, F_GETLK] {
            self.allow(SYS_fcntl, [is(1, command)]);
        }
        for command in [F_DUPFD, F_DUPFD_CLOEXEC] {
            self.allow(SYS_fcntl, is_none_of(0, writing).chain([is(1, command)]));
        }
        for request in [TCGETS, TCGETS2, TIOCGWINSZ, FIONREAD, FIONBIO, FIOCLEX, FIONCLEX] {
            self.allow(SYS_ioctl, [is(1, request as c_int)]);
        }
    }

    /// The C library binds a socket, and sends with `sendmmsg`, to look up a host's name.
    fn allow_connecting(&mut self, barred: &BarredDescriptors) {
        self.allow(SYS_socket, []);
        for call in [SYS_connect, SYS_bind, SYS_shutdown, SYS_sendto, SYS_sendmsg, SYS_sendmmsg] {
            self.allow(call, is_none_of(0, &barred.writing));
        }
    }

    fn allow_own_process(&mut self) {
        self.allow(SYS_clone, [has_bits(0, CLONE_THREAD, CLONE_THREAD)]);
        for call in [SYS_kill, SYS_tgkill] {
            self.allow(call, [is(0, std::process::id().cast_signed())]);
        }
        // Signal 0 only asks whether a process exists.
        self.allow(SYS_kill, [is(1, 0)]);
        // Under another handler of `SIGSYS`, a forbidden call would fail and the task would go on.
        self.allow(SYS_rt_sigaction, is_none_of(0, &BTreeSet::from([SIGSYS as u32])));
        self.allow(SYS_rt_sigaction, [is_exactly(1, 0)]);
        self.allow(SYS_prlimit64, [is(0, 0)]);
    }
}

fn is(argument: u8, value: c_int) -> SeccompCondition {
    has_bits(argument, !0, value)
}

fn has_bits(argument: u8, mask: c_int, bits: c_int) -> SeccompCondition {
    compare(argument, SeccompCmpOp::MaskedEq(mask.cast_unsigned().into()), bits.cast_unsigned())
}

fn is_none_of(argument: u8, values: &BTreeSet<u32>) -> impl Iterator<Item = SeccompCondition> {
    values.iter().map(move |&value| compare(argument, SeccompCmpOp::Ne, value))
}

/// For an `int`, whose register's upper half the kernel ignores.
fn compare(argument: u8, operator: SeccompCmpOp, value: u32) -> SeccompCondition {
    SeccompCondition::new(argument, Dword, operator, value.into()).expect("a call has six arguments")
}

/// For a whole register, such as a pointer.
fn is_exactly(argument: u8, value: u64) -> SeccompCondition {
    SeccompCondition::new(argument, Qword, SeccompCmpOp::Eq, value).expect("a call has six arguments")
}
