//! Who is in the cluster, and which peers a node suspects. Suspicion is only a guess: `head` declares nodes dead.
//!
//! | File | Subject |
//! |---|---|
//! | `roster`, `changelog` | the latest that is known of every node, which nodes and the head both keep |
//! | `suspicion` | which peers have been silent while something was expected of them |
//! | `isolation` | whether a driver has itself been paused or cut off |
//! | `inbound_lag` | whether a node or the head is too far behind with its messages to judge a silence |
//! | `overload` | whether so many members are late that a silence means nothing |

pub(crate) mod changelog;
pub(crate) mod inbound_lag;
mod isolation;
pub(crate) mod overload;
mod roster;
mod suspicion;

pub(crate) use changelog::Position;
pub(crate) use roster::{Roster, may_run_tasks};
pub(crate) use suspicion::{Overdue, Suspicion};
