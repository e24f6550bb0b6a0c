//! Forked children, which inherit views of the store but have no channel through which to pin them.
//!
//! A pin that is older than a living child is ended only when that child has gone. The child shows that it
//! lives by holding a pipe open, until it and its own children have exited or run another program.

use std::collections::BTreeMap;
use std::io::{self, PipeWriter, Read};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

use tenure_core::{Extent, Request};

use super::{Channel, Lease};

#[derive(Default)]
pub(super) struct Heirs {
    forks: AtomicU64,
    pins: AtomicUsize,
    /// By the number of each living child's fork, the pins that this process no longer needs itself.
    living: Mutex<BTreeMap<u64, Vec<Arc<Unpin>>>>,
}

impl Heirs {
    fn living(&self) -> MutexGuard<'_, BTreeMap<u64, Vec<Arc<Unpin>>>> {
        self.living.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Keeps an extent's bytes in place for this process, and for those that it forks meanwhile.
pub struct Pin {
    next_fork: u64,
    unpin: Option<Unpin>,
}

struct Unpin(Extent, Lease);

impl Pin {
    pub fn new(extent: Extent, channel: &Arc<Channel>) -> Self {
        channel.heirs.pins.fetch_add(1, Ordering::Relaxed);
        let next_fork = channel.heirs.forks.load(Ordering::Relaxed);
        Self { next_fork, unpin: Some(Unpin(extent, Lease::new(channel))) }
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let Some(unpin) = self.unpin.take() else { return };
        let channel = unpin.1.channel();
        channel.heirs.pins.fetch_sub(1, Ordering::Relaxed);
        // A child must not take the lock: whichever thread held it did not come along.
        if channel.heirs.forks.load(Ordering::Relaxed) > self.next_fork && channel.is_open() {
            let unpin = Arc::new(unpin);
            let mut living = unpin.1.channel().heirs.living();
            living.range_mut(self.next_fork..).for_each(|(_, pins)| pins.push(Arc::clone(&unpin)));
        }
    }
}

impl Drop for Unpin {
    fn drop(&mut self) {
        self.1.channel().post(Request::Unpin(vec![self.0]));
    }
}

impl Channel {
    /// Call it before a fork. Only the child may keep the pipe. `None` if there is no view to inherit.
    pub fn expect_heir(self: &Arc<Self>) -> io::Result<Option<PipeWriter>> {
        if !self.is_open() || self.heirs.pins.load(Ordering::Relaxed) == 0 {
            return Ok(None);
        }
        tenure_store::reserve_standard_streams();
        let (mut reader, writer) = io::pipe()?;
        let (fork, channel) = (self.heirs.forks.fetch_add(1, Ordering::Relaxed), Arc::clone(self));
        self.heirs.living().insert(fork, Vec::new());
        thread::Builder::new().name("tenure-heir".into()).spawn(move || {
            let _closed = reader.read_exact(&mut [0]);
            let pins = channel.heirs.living().remove(&fork);
            drop(pins);
        })?;
        Ok(Some(writer))
    }
}
