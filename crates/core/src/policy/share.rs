//! What this node's driver has had of a contended fleet, and on how many nodes it should queue for more.
//!
//! A job that queued everywhere could have a turn everywhere at once, and would then starve while it repaid
//! that. So it queues only on its *homes*, the first nodes in its own order: a few, and more in proportion to
//! its share. Its turn then puts it about as far ahead on a fleet of any size. A free CPU it takes anywhere.

use super::fleet::Seat;
use crate::Job;

/// The fields of [`Message::Served`](crate::Message::Served).
pub(crate) type Served = (u64, u64);

/// Homes are random, so they must overlap well for every job to find its share in its own, and for no node
/// to be left to jobs that deserve less than it has.
const LEAST_HOMES: u64 = 3;
const HOMES_PER_NODE_DESERVED: u64 = 6;

#[derive(Clone, Debug, Default)]
pub(super) struct Share {
    /// Both are zero until the driver has sent a task.
    weight: u64,
    claim: u64,
    has_rivals: bool,
    /// All the CPU that it has had while it had rivals. What it took of an idle fleet is no debt.
    pub served_cpu_us: u64,
}

impl Share {
    pub fn adopt(&mut self, job: &Job, homes: usize) {
        self.weight = job.weight.min(u32::MAX.into());
        self.claim = self.weight.div_ceil(homes.max(1) as u64);
    }

    pub fn has_rivals(&self) -> bool {
        self.has_rivals
    }

    /// Returns how many homes it should have, given the rivalry on each node that it uses. `None` means all.
    pub fn review(&mut self, rivalries: impl ExactSizeIterator<Item = u64>) -> Option<usize> {
        let (nodes, rivalry) = (rivalries.len() as u64, rivalries.sum::<u64>());
        self.has_rivals = rivalry > 0 && self.weight > 0;
        self.has_rivals
            .then(|| (LEAST_HOMES + HOMES_PER_NODE_DESERVED * self.weight * nodes / rivalry) as usize)
    }

    /// Brings a node up to date, if the driver queues behind others there.
    pub fn report(&self, seat: &mut Seat) -> Option<Served> {
        let cpu_us = self.served_cpu_us - std::mem::replace(&mut seat.served_cpu_us, self.served_cpu_us);
        let claim = if seat.load.others > 0 && seat.excess() > 0 { self.claim } else { 0 };
        let is_news = std::mem::replace(&mut seat.claim, claim) != claim || cpu_us > 0;
        (claim > 0 && is_news).then_some((cpu_us, claim))
    }
}
