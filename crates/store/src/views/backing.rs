//! The memory behind views, which may outlive the store's node and all its other mappings.
//!
//! Once the node has stopped, nobody else will give an extent back, so its last view does. A view that a forked child may
//! have inherited never does: the child would read zeros.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use tenure_core::{DISK_BASE, Extent};

use crate::tier::punch_hole;

static FORKS: AtomicU64 = AtomicU64::new(0);

#[derive(Debug)]
pub(crate) struct Backing {
    file: Arc<File>,
    /// Once the node has stopped, each extent that is still pinned, by its offset.
    left: OnceLock<Mutex<BTreeMap<u64, Pinned>>>,
}

#[derive(Debug)]
struct Pinned {
    end: u64,
    pins: usize,
}

/// One view's share of the backing. It also keeps the file open, which a shared mapping needs.
pub(super) struct Share {
    backing: Arc<Backing>,
    offset: u64,
    forks: Option<u64>,
}

impl Backing {
    pub(crate) fn new(file: Arc<File>) -> Arc<Self> {
        Arc::new(Self { file, left: OnceLock::new() })
    }

    /// The node has stopped with these pins, one for each view. A pin that has no view only keeps its extent for longer.
    pub(crate) fn take_over(&self, pins: &[Extent]) {
        let mut left = BTreeMap::new();
        for &Extent { offset, len } in pins.iter().filter(|extent| !extent.is_on_disk()) {
            left.entry(offset).or_insert(Pinned { end: offset + len, pins: 0 }).pins += 1;
        }
        self.left.set(Mutex::new(left)).expect("a node stops once");
    }

    fn unpin(&self, offset: u64) {
        let Some(left) = self.left.get() else { return };
        let mut left = left.lock().unwrap_or_else(PoisonError::into_inner);
        let Some(pinned) = left.get_mut(&offset) else { return };
        pinned.pins -= 1;
        if pinned.pins == 0 {
            left.remove(&offset);
            // Small values share pages, so the whole gap between its neighbours goes.
            let start = left.range(..offset).next_back().map_or(0, |(_, before)| before.end);
            let end = left.range(offset..).next().map_or(DISK_BASE, |(&after, _)| after);
            let _kept_until_the_last_view = punch_hole(&self.file, start, end - start);
        }
    }
}

impl Share {
    pub(super) fn location(&self) -> (&File, u64) {
        (&self.backing.file, self.offset)
    }

    pub(super) fn new(backing: &Arc<Backing>, extent: Extent) -> Self {
        Self { backing: Arc::clone(backing), offset: extent.offset, forks: forks() }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        if self.forks == Some(FORKS.load(SeqCst)) {
            self.backing.unpin(self.offset);
        }
    }
}

/// A number that changes at each fork, in the parent and the child alike. `None` if forks cannot be counted.
fn forks() -> Option<u64> {
    extern "C" fn before_fork() {
        FORKS.fetch_add(1, SeqCst);
    }
    static IS_COUNTING: OnceLock<bool> = OnceLock::new();
    // SAFETY: the handler only touches an atomic, and this code is never unloaded.
    let register = || unsafe { libc::pthread_atfork(Some(before_fork), None, None) } == 0;
    IS_COUNTING.get_or_init(register).then(|| FORKS.load(SeqCst))
}
