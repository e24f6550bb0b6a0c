//! Who is in the cluster. Suspicion is one node's guess, and a verdict is the head's last word.
//!
//! | File | Subject |
//! |---|---|
//! | `roster` | the latest that is known of every node, which nodes and the head both keep |
//! | `suspicion`, `membership` | a node's view of its peers, and its dealings with the head |
//! | `head` | who is admitted, and who is declared dead |
//! | `attendance` | whom the head has heard |
//! | `bulletin`, `changelog`, `feeds` | how the head's roster has changed, and who is told of that when |
//! | `quorum`, `quorum_check` | whether the head is in touch with enough members to give a verdict on silence |
//! | `arrears` | whether a node or the head is too far behind with its messages to judge a silence |
//! | `overload` | whether so many members are late that a silence means nothing |
//! | `election` | which of several heads leads |

mod arrears;
mod attendance;
mod bulletin;
mod changelog;
pub mod election;
mod feeds;
mod head;
mod isolation;
mod membership;
mod overload;
mod quorum;
mod quorum_check;
mod roster;
mod suspicion;

pub(crate) use changelog::Position;
pub use head::{Head, HeadConfig, HeadEffect, HeadEvent, Origin};
pub(crate) use membership::{LateHolds, Membership};
pub(crate) use roster::Roster;
pub(crate) use suspicion::{Overdue, Suspicion};
