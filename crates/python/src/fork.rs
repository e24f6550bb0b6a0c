//! Tells a process from its forked children, which inherit its channel and must never touch it.
#![allow(unsafe_code)]

use std::io;
use std::sync::atomic::{AtomicU32, Ordering};

static GENERATION: AtomicU32 = AtomicU32::new(0);

/// How many forks lie between the process that loaded this module and this one. Unlike a process id, it
/// can be checked without a system call.
#[derive(Clone, Copy, Debug)]
pub struct Generation(u32);

impl Generation {
    pub fn current() -> Self {
        Self(GENERATION.load(Ordering::Relaxed))
    }

    pub fn is_current(self) -> bool {
        self.0 == Self::current().0
    }
}

pub fn count_generations() -> io::Result<()> {
    extern "C" fn in_child() {
        GENERATION.fetch_add(1, Ordering::Relaxed);
    }
    // SAFETY: the handler only touches an atomic, as is allowed after a fork, and Python never unloads an
    // extension module.
    match unsafe { libc::pthread_atfork(None, None, Some(in_child)) } {
        0 => Ok(()),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}
