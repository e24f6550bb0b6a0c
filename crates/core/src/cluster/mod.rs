//! Who is in the cluster. Suspicion is one node's guess, and a verdict is the head's last word.

mod attendance;
mod head;
mod membership;
mod roster;
mod suspicion;

pub use head::{Head, HeadConfig, HeadEffect, HeadEvent, Origin};
pub(crate) use membership::Membership;
pub(crate) use roster::Roster;
pub(crate) use suspicion::Suspicion;
