//! Heads that stand by for each other. etcd says which of them leads, and keeps the roster.
//!
//! | Key, under the prefix | Holds |
//! |---|---|
//! | `leader` | a name for the current term, which is never used again |
//! | `challenge` | nothing. A standby puts it there when nodes cannot find the leader |
//! | `roster/TERM/N` | one batch of the roster's records |
//!
//! A standby takes over if its challenge is not removed in time. That is a guess, and may be wrong, but
//! it is safe: every write of the roster is a transaction on `leader`, and no node is told of a line
//! that has not been written. There are no leases, and a cluster at rest writes nothing.

mod client;
mod leading;
mod standing;
#[cfg(test)]
mod tests;
mod turnover;

use std::path::PathBuf;
use std::time::Duration;

pub use client::{Endpoints, EndpointsError, EtcdError, decode_answer};
pub(crate) use standing::Standby;

/// How often the leader looks for a challenge, and makes sure that it still leads.
const LOOK_INTERVAL: Duration = Duration::from_millis(125);
/// A leader that has had no word from etcd for this long lets the nodes go, to look for another.
const DOUBT_LIMIT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct EtcdOptions {
    pub endpoints: Endpoints,
    pub prefix: String,
    /// PEM certificates to trust, for `https`.
    pub authority: Option<PathBuf>,
    /// A PEM certificate chain and its key, for an etcd that checks its clients.
    pub identity: Option<PathBuf>,
}

#[derive(Clone)]
struct Keys {
    leader: String,
    challenge: String,
    /// The roster's keys are from this one...
    roster: String,
    /// ...up to this one.
    roster_end: String,
}

impl Keys {
    fn under(prefix: &str) -> Self {
        let key = |name| format!("{}/{name}", prefix.trim_end_matches('/'));
        // '0' is the character after '/'.
        let (roster, roster_end) = (key("roster/"), key("roster0"));
        Self { leader: key("leader"), challenge: key("challenge"), roster, roster_end }
    }
}
