//! What is said about actors' names. A job's own are kept by its driver, and those that jobs share by the head.

use serde::{Deserialize, Serialize};

use crate::{ActorId, Blob, Incarnation, NodeId, Wanter};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ActorName {
    /// `None` is the job's own, which no other job sees.
    pub namespace: Option<String>,
    pub name: String,
}

impl ActorName {
    /// The most bytes in a shared name and its namespace together, since the head saves them. Python allows 1,024 each.
    const SHARED_BYTES_LIMIT: usize = 2048;

    pub fn is_shared(&self) -> bool {
        self.namespace.is_some()
    }

    pub fn is_too_long(&self) -> bool {
        self.namespace.as_ref().is_some_and(|it| it.len() + self.name.len() > Self::SHARED_BYTES_LIMIT)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NamedActor {
    pub actor: ActorId,
    /// Its methods. Only Python reads it.
    pub description: Blob,
}

/// Who has a name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NameHolder {
    Nobody,
    Actor(NamedActor),
    /// No live actor has it, but one is claiming it, or one that had it may still be running.
    Unsettled,
    /// The actor that had it has lost its owner, and its host has not said that it has ended.
    Stranded,
    /// The head, or a node that might know, has not answered.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NameMessage {
    /// To the asker's own driver: who has this name? If nobody does, it goes to `claim`. Answered by `Answer`.
    Ask {
        asker: Wanter,
        name: ActorName,
        claim: Option<ActorId>,
    },
    /// The description is left out if the claim has been granted.
    Answer {
        asker: Wanter,
        holder: NameHolder,
    },
    /// To the owner of an actor that has had the name, perhaps for a driver's question with this number. Answered by `Checked`.
    Check {
        name: ActorName,
        actor: ActorId,
        question: Option<u64>,
    },
    Checked {
        name: ActorName,
        actor: ActorId,
        question: Option<u64>,
        vitality: Vitality,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Vitality {
    /// With its description.
    Alive(Blob),
    /// It takes no calls, but its process may not have stopped yet.
    Dying,
    /// It has no process while its job's driver is away, and may restart if its name is still free then.
    Suspended,
    Gone,
}

/// What the head keeps, and saves, for a shared name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NameEntry {
    pub actor: ActorId,
    /// The node of the actor's owner, as it was when it last spoke for the actor.
    pub owner: Incarnation,
    /// The only node on which the actor may take calls.
    pub host: Option<NodeId>,
    /// Its end has been confirmed, so the name is free. But its job's driver is only silent, and may restart it.
    pub is_vacant: bool,
    /// Each `Record` that a head confirms gets a higher one, so that the next head can tell which copy is the latest.
    pub serial: u64,
}

/// From a node to the head's register.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToRegister {
    /// From a driver, as in [`NameMessage::Ask`]. Answered by `Found`, unless the head cannot tell yet.
    Find { question: u64, name: ActorName, claim: Option<ActorId> },
    /// From an owner: the actor has this name, and is to take calls on this host. Answered by `Recorded` or `Taken`.
    Record { name: ActorName, actor: ActorId, host: Option<NodeId>, ticket: u64 },
    /// From an owner: the actor has no process, and gets none that takes calls without another `Record`.
    Ended { name: ActorName, actor: ActorId, may_restart: bool },
    /// From a host: the actor has no process here, and this incarnation of its owner's node can start none.
    NotHosted { name: ActorName, actor: ActorId, owner: Incarnation },
    /// From any member, on each new connection: an entry that it was told to remember.
    Remembered { name: ActorName, entry: NameEntry },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FromRegister {
    Found(u64, NameStanding),
    Recorded {
        actor: ActorId,
        ticket: u64,
    },
    Taken {
        name: ActorName,
        actor: ActorId,
        by: ActorId,
    },
    /// To an owner. Answered by `Ended`, but only if so.
    AskOwner {
        name: ActorName,
        actor: ActorId,
    },
    /// To a host, once that owner has had its verdict. Answered by `NotHosted`, but only if so.
    AskHost {
        name: ActorName,
        actor: ActorId,
        owner: Incarnation,
    },
    /// To every member, so that the entry outlasts the head's disk.
    Remember(ActorName, NameEntry),
    /// The entry with this serial has ended.
    Forget(ActorName, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NameStanding {
    Free,
    /// Only its owner can say whether it is alive.
    HeldBy(ActorId),
    /// Its actor has ended or lost its owner. It `may_return` if that is for its driver's silence.
    Lost {
        may_return: bool,
    },
}

/// What has come of an operator's request to release a shared name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NameRelease {
    Released,
    WasFree,
    /// The actor's owner is alive on this node, so it is for that to end it.
    Refused(NodeId),
}
