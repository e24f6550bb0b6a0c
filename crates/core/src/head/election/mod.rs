//! Which of several heads leads. etcd has the last word, and keeps the roster.
//!
//! A [`Standby`] that has callers with no leader puts a challenge in etcd. The [`Leader`] dismisses it,
//! but only while it is fit to lead. If it stands, the standby takes over.
//!
//! That is a guess, and may be wrong, but it is safe whatever the clocks do: the roster is written only
//! under [`Guard::Leads`], and no node is told of a line that has not been written. There are no leases,
//! and a cluster at rest writes nothing.
//!
//! Both are driven alike. `poll` gives a [`Step`], and each transaction gets one call of `on_answer`.

mod leader;
mod standby;
mod transaction;
mod turnover;

use std::time::Duration;

pub use leader::{Deposed, Leader};
pub use standby::Standby;
pub use transaction::{Answer, Batch, Change, Guard, Revision, Sight, TermName, Transaction};

use crate::Time;

/// A node dials every head, and hangs up on the rest when the leader answers. So a call that a standby
/// has kept waiting for this long is stranded: it is from somebody with no leader.
pub const STRANDED_AFTER: Duration = Duration::from_millis(100);

/// A leader that has had no word from most of etcd for this long lets the nodes go, to look for another.
pub const DOUBT_LIMIT: Duration = Duration::from_secs(2);

/// Between a standby's looks, and before anything that has failed is tried again.
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Send this to etcd, and wait no longer than that for the answer.
    Ask(Transaction, Duration),
    /// Poll again by then.
    Wait(Time),
}
