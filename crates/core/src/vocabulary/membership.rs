//! What nodes and the head say to each other. A connection may break, and then starts again at `Hello`.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Incarnation, NodeId, Resources};

/// An incarnation, and how to reach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub incarnation: Incarnation,
    pub address: SocketAddr,
}

/// What a node says of itself when it joins.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Profile {
    pub hostname: String,
    pub pid: u32,
    pub has_driver: bool,
    pub resources: Resources,
    pub store_bytes: u64,
}

/// One line of the roster: the latest that is known of a node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub peer: Peer,
    /// `None` for a node that is known only because it has called.
    pub profile: Option<Arc<Profile>>,
    pub verdict: Option<Verdict>,
}

/// The end of an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// It may only be paused or cut off, and so may be back.
    Silent,
    /// It left, or its process is plainly gone.
    Gone,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Usage {
    pub store_bytes: u64,
    pub store_objects: u64,
    pub disk_bytes: u64,
    pub spilled_bytes_total: u64,
    pub resources_in_use: Resources,
    pub workers: u32,
    pub attempts_queued: u32,
    /// Of this node's owners: tasks that have ended, and tasks that were started again for a lost value.
    pub tasks_finished_total: u64,
    pub tasks_rebuilt_total: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToHead {
    /// `known` is the node's whole roster, from which a head with an old or empty folder catches up.
    Hello {
        me: Member,
        known: Vec<Member>,
    },
    /// `strangers` are nodes that the sender has business with, and that the head has not told it of.
    Heartbeat {
        usage: Usage,
        strangers: Vec<(NodeId, Option<Peer>)>,
    },
    Leave,
    /// Needs no `Hello`. Answered by `Status`.
    Status,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FromHead {
    /// The whole roster, in answer to `Hello`.
    Welcome(Vec<Member>),
    News(Vec<Member>),
    /// Answers a heartbeat. `vouches` is whether the head has listened long enough to know who lives.
    Ack {
        vouches: bool,
    },
    Status(Vec<(Member, Usage)>),
}
