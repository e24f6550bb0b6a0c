//! Requests for a copy that this node has not finished downloading.
//!
//! Each is granted once its part has arrived. One waits only for a download that is fewer hops from a
//! finished copy than its own, so no cycle of nodes can wait for each other, whoever named their sources.
//! The part has not been checked yet, but whoever gets it checks the whole.
//!
//! A request to a hub starts the download itself. So does one for an input that this node has put off fetching.

use std::collections::VecDeque;
use std::time::Duration;

use super::arrivals::{Arrivals, PATIENCE};
use crate::{CopyId, Extent, Location, Time, TransferId, Wanted};

/// A request may overtake the task that makes this node start its own download, by this much.
const START_WITHIN: Duration = Duration::from_secs(1);

const DEFERRED_LIMIT: usize = 256;

/// The latest large inputs of attempts that had to wait for others. Their submitters name this node as a relay for
/// them, even if the attempt is still waiting or has been handed back.
#[derive(Clone, Debug, Default)]
pub(super) struct Deferred(VecDeque<Location>);

impl Deferred {
    pub fn push(&mut self, location: Location) {
        if self.0.len() == DEFERRED_LIMIT {
            self.0.pop_front();
        }
        self.0.push_back(location);
    }

    pub fn take(&mut self, copy: CopyId) -> Option<Location> {
        self.0.remove(self.0.iter().rposition(|location| location.copy == copy)?)
    }
}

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
            // The reader cannot tell a wait for room here from a slow root, for which it would wait much longer.
            Some(own_hops) => {
                own_hops < hops && (arrivals.has_download(copy) || now - self.since < 2 * PATIENCE)
            }
            None => hops > 0 && upstream.is_none() && now - self.since < START_WITHIN,
        };
        if is_coming { Prospect::Coming } else { Prospect::Hopeless }
    }
}
