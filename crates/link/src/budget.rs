//! How a process shares its file descriptors among those who call it.
//!
//! On a head, members come first. Tunnels have a small fixed share, callers that have yet to prove themselves get what
//! members leave, and a few descriptors are never given to members. So a head that is full turns new members away, but
//! keeps the ones that it has, saves its roster, and answers `tenure status`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::process::{Resource, getrlimit};
use tokio::sync::{Semaphore, SemaphorePermit};

/// For the process's own files, and for etcd.
const OWN_FILES: usize = 32;
/// The most that the head's probes and its dashboard take.
const OWN_DIALS: usize = 256;
/// The places for unproven callers that members cannot take.
const FEWEST_PORCH_PLACES: usize = 16;

pub(crate) struct Budget {
    tunnels: Semaphore,
    /// The descriptors for calls other than tunnels, proven or not.
    call_descriptors: usize,
    most_porch_places: usize,
    head_calls: AtomicUsize,
}

impl Budget {
    /// A whole fleet calls at once when it loses its head, and one that is put out only calls again.
    pub(crate) fn for_head() -> Arc<Self> {
        Self::new(descriptor_limit(), 256, 8192)
    }

    pub(crate) fn for_node() -> Arc<Self> {
        Self::new(descriptor_limit(), 1024, 512)
    }

    fn new(limit: usize, most_tunnels: usize, most_porch_places: usize) -> Arc<Self> {
        let tunnels = most_tunnels.min(limit / 16);
        Arc::new(Self {
            tunnels: Semaphore::new(tunnels),
            call_descriptors: limit.saturating_sub(2 * tunnels + OWN_DIALS.min(limit / 8) + OWN_FILES),
            most_porch_places,
            head_calls: AtomicUsize::new(0),
        })
    }

    pub(crate) fn take_tunnel(&self) -> Option<SemaphorePermit<'_>> {
        self.tunnels.try_acquire().ok()
    }

    pub(crate) fn porch_places(&self) -> usize {
        self.unclaimed().clamp(FEWEST_PORCH_PLACES, self.most_porch_places)
    }

    pub(crate) fn count_head_call(self: Arc<Self>) -> HeadCall {
        let may_join = self.unclaimed() > FEWEST_PORCH_PLACES;
        self.head_calls.fetch_add(1, Ordering::Relaxed);
        HeadCall { budget: self, may_join }
    }

    fn unclaimed(&self) -> usize {
        self.call_descriptors.saturating_sub(self.head_calls.load(Ordering::Relaxed))
    }
}

fn descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// The descriptor of one proven call to the head, counted until this is dropped.
pub(crate) struct HeadCall {
    budget: Arc<Budget>,
    /// If not, the caller may only ask a question.
    pub(crate) may_join: bool,
}

impl Drop for HeadCall {
    fn drop(&mut self) {
        self.budget.head_calls.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_get_most_descriptors_and_never_all() {
        for limit in [256, 4096, 65_536] {
            let budget = Budget::new(limit, 256, 8192);
            let calls = std::iter::repeat_with(|| budget.clone().count_head_call());
            let mut members: Vec<_> = calls.take_while(|call| call.may_join).collect();
            let others = budget.porch_places() + 2 * budget.tunnels.available_permits() + OWN_FILES;
            assert!(members.len() > limit / 2 && members.len() + others < limit);
            members.pop();
            assert!(budget.count_head_call().may_join);
        }
    }
}
