//! The time at which a worker has the kernel kill it, unless its node puts that off.
//!
//! The fork server has such a timer too. But its workers die only once it has exited, and after a frozen control group
//! or a paused machine resumes, they would run until then.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use memmap2::{MmapOptions, MmapRaw};
use rustix::thread::futex;

/// It lies between the turnstile and the ring, in their file.
const WORDS_AT: usize = 64;

#[repr(C)]
struct Words {
    /// Since the boot. Zero is no deadline.
    micros: AtomicU64,
    changes: AtomicU32,
}

#[derive(Debug)]
pub struct Deadline(MmapRaw);

impl Deadline {
    /// The name of the worker's thread that follows it. Its running is no sign that a task makes progress.
    pub const THREAD: &str = "tenure-deadline";

    /// The descriptor is that of the worker's [`Turnstile`](crate::Turnstile).
    pub fn map(descriptor: impl AsFd) -> io::Result<Self> {
        MmapOptions::new()
            .len(WORDS_AT + size_of::<Words>())
            .map_raw(descriptor.as_fd().as_raw_fd())
            .map(Self)
    }

    pub fn set(&self, since_boot: Option<Duration>) {
        let Words { micros, changes } = self.words();
        micros.store(since_boot.map_or(0, |it| it.as_micros() as u64), SeqCst);
        changes.fetch_add(1, SeqCst);
        let _ = futex::wake(changes, futex::Flags::empty(), 1);
    }

    /// Calls `apply` now, and after each change.
    pub fn follow(&self, apply: impl Fn(Option<Duration>)) -> ! {
        let Words { micros, changes } = self.words();
        loop {
            let seen = changes.load(SeqCst);
            apply(Some(Duration::from_micros(micros.load(SeqCst))).filter(|it| !it.is_zero()));
            let _ = futex::wait(changes, futex::Flags::empty(), seen, None);
        }
    }

    fn words(&self) -> &Words {
        // SAFETY: the mapping is page-aligned, writable, large enough, and lives as long as `self`. Both
        // processes touch these bytes only through the atomics.
        unsafe { &*self.0.as_ptr().add(WORDS_AT).cast() }
    }
}
