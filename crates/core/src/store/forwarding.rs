//! Requests for a copy that this node has not finished downloading.
//!
//! Each is granted once its part has arrived. One waits only for a download that is fewer hops from a
//! finished copy than its own, so no cycle of nodes can wait for each other, whoever named their sources.
//! The part has not been checked yet, but whoever gets it checks the whole.
//!
//! A request to a [hub](crate::hubs) starts the download itself.

use std::time::Duration;

use super::arrivals::Arrivals;
use crate::{Extent, Time, TransferId, Wanted};

/// A request may overtake the task that makes this node start its own download, by this much.
const START_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(super) struct Forward {
    pub transfer: TransferId,
    pub wanted: Wanted,
    pub since: Time,
}

pub(super) enum Prospect {
    /// The part has arrived in this extent.
    Here(Extent),
    Coming,
    Hopeless,
}

impl Forward {
    pub fn prospect(&self, arrivals: &Arrivals, now: Time) -> Prospect {
        let Wanted { copy, end, hops, upstream } = self.wanted;
        if let Some(extent) = arrivals.filled_to(copy, end) {
            return Prospect::Here(extent);
        }
        let is_coming = match arrivals.hops(copy) {
            Some(own_hops) => own_hops < hops,
            None => hops > 0 && upstream.is_none() && now - self.since < START_WITHIN,
        };
        if is_coming { Prospect::Coming } else { Prospect::Hopeless }
    }
}
