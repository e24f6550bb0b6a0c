//! Keeps the runtime's descriptors apart from the user's code, which shares its process.
//!
//! **None of them is 0, 1 or 2**, where a library's `printf` would write into it. **No forked child keeps one of its
//! sockets**, which would keep the port taken and hide the parent's death from its peers.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::os::fd::{AsFd, AsRawFd, IntoRawFd, RawFd};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

use rustix::fs::{Mode, OFlags, open};

/// By descriptor, the inode of the runtime's socket that last had that number. A descriptor that has since been
/// closed and reused has another inode, so nothing needs to be removed.
static SOCKETS: Mutex<Vec<Option<u64>>> = Mutex::new(Vec::new());

thread_local! {
    /// Held by a thread while it forks.
    static FORKING: Cell<Option<ForkGuard>> = const { Cell::new(None) };
}

/// Opens `/dev/null` as each standard stream that is closed, so that no other descriptor gets that number.
///
/// Call it before opening a descriptor that lasts, since a program may close its streams at any time.
pub fn reserve_standard_streams() {
    let mut streams = [0, 1, 2].map(|fd| libc::pollfd { fd, events: 0, revents: 0 });
    // SAFETY: the array has three entries, and `poll` accepts closed descriptors.
    unsafe { libc::poll(streams.as_mut_ptr(), 3, 0) };
    for _ in streams.iter().filter(|stream| stream.revents & libc::POLLNVAL != 0) {
        // A new descriptor gets the lowest free number. Unlike `dup2`, that cannot replace another thread's file.
        if let Ok(null) = open(c"/dev/null", OFlags::RDWR, Mode::empty())
            && null.as_raw_fd() <= 2
        {
            let _ = null.into_raw_fd();
        }
    }
}

/// Holds off forks, so that none comes between opening a socket and [marking it](Self::close_on_fork).
pub struct ForkGuard(MutexGuard<'static, Vec<Option<u64>>>);

impl ForkGuard {
    /// Also reserves the standard streams. Do not block while holding it.
    pub fn for_new_socket() -> Self {
        static HANDLERS: Once = Once::new();
        HANDLERS.call_once(|| {
            // SAFETY: the child's handler only makes system calls and releases a lock that its own thread took, and
            // Python never unloads an extension module.
            let code = unsafe { libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child)) };
            assert_eq!(code, 0, "there is no memory for a fork handler");
        });
        reserve_standard_streams();
        Self::lock()
    }

    /// Does what `FD_CLOFORK` would, which Linux lacks. It ignores anything but a socket.
    pub fn close_on_fork(mut self, socket: impl AsFd) {
        let number = socket.as_fd().as_raw_fd();
        let len = self.0.len().max(number as usize + 1);
        self.0.resize(len, None);
        self.0[number as usize] = socket_inode(number);
    }

    fn lock() -> Self {
        Self(SOCKETS.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

extern "C" fn before_fork() {
    FORKING.set(Some(ForkGuard::lock()));
}

extern "C" fn in_parent() {
    FORKING.take();
}

/// Each socket is replaced and not closed, because the value that owns its number may yet be dropped.
extern "C" fn in_child() {
    let Some(ForkGuard(mut sockets)) = FORKING.take() else { return };
    let Ok(null) = open(c"/dev/null", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()) else { return };
    for (number, inode) in (0..).zip(sockets.drain(..)) {
        if inode.is_some() && inode == socket_inode(number) {
            // SAFETY: the number is still the runtime's socket, which nothing in a forked child uses.
            unsafe { libc::dup3(null.as_raw_fd(), number, libc::O_CLOEXEC) };
        }
    }
}

/// `None` unless the descriptor is an open socket.
fn socket_inode(number: RawFd) -> Option<u64> {
    // SAFETY: all zeros is a valid `stat`, and `fstat` accepts closed descriptors.
    let (stat, code) = unsafe {
        let mut stat = std::mem::zeroed();
        let code = libc::fstat(number, &mut stat);
        (stat, code)
    };
    (code == 0 && stat.st_mode & libc::S_IFMT == libc::S_IFSOCK).then_some(stat.st_ino)
}
