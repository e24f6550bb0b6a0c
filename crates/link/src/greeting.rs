//! The first frame each way, after TLS has proven both ends: what the caller wants, and the answer.
//!
//! Each starts with its sender's [`Versions`], and the rest is read only if they agree.

use std::net::SocketAddr;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tenure_core::{Incarnation, NodeId, Peer, TermId};

use crate::Versions;
use crate::frame::{self, Violation};

/// A call names the node that it means, so a new process on the same port is not taken for the old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Head,
    /// Of two connections for one link, both ends keep that of the later `generation`.
    Control {
        from: Peer,
        to: Incarnation,
        generation: u64,
        /// The called node cannot see this for itself, and its kernel then vouches only for the way to the relay.
        is_relayed: bool,
    },
    Bulk(NodeId),
    /// Join this connection to a new one to that address, and pass bytes unread.
    Tunnel(SocketAddr),
    /// Only for the head of this term to hear that the node is there, and whether it has another head.
    Probe(NodeId, TermId),
    Inquiry(NodeId),
    /// Make a `LargeProbe` of the caller, which is this node at this address, and accept only if that gets through.
    /// The caller may then send one large frame in the same way.
    CallBack(NodeId, SocketAddr),
    /// Read one large frame, and close.
    LargeProbe(NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rebuff {
    #[error("it is a node, not a head; use the address that `tenure head` or `tenure up` printed")]
    NotAHead,
    #[error("another process has that port now")]
    SomebodyElse,
    #[error("one of the two incarnations is dead")]
    Dead,
    #[error("the relay cannot reach the node either")]
    NoWayThrough,
    #[error("it stands by, and no head that leads answers; check that etcd is up, and list every head")]
    StandsBy,
    #[error("the relay knows of no live node at that address")]
    NotAMember,
    #[error("small packets reach the caller, and large ones do not")]
    LargePacketsLost,
    #[error("it is in touch with another head")]
    HasAnotherHead,
    #[error("the cluster's policy has revoked this process's certificate; ask the operator")]
    Revoked,
    #[error("this process's certificate does not allow that")]
    NotAllowed,
}

pub type Answer = Result<(), Rebuff>;

#[derive(Debug, PartialEq, Eq)]
pub enum Greeting<T> {
    Understood(T),
    OtherVersions(Versions),
}

/// Reads a [`Purpose`] or an [`Answer`].
pub fn decode<T: DeserializeOwned>(body: &[u8], ours: &Versions) -> Result<Greeting<T>, Violation> {
    let (theirs, rest) = frame::decode::<Versions>(body)?;
    if theirs != *ours {
        return Ok(Greeting::OtherVersions(theirs));
    }
    Ok(Greeting::Understood(frame::decode(rest)?.0))
}
