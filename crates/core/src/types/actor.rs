//! What an actor is to the core.
//!
//! An actor's *life* is a task of its creator's, which builds the object and then serves calls. The actor's handle is the handle of
//! that task's result, which is pending for as long as the actor may answer, and then says why it died. A call is a task of its
//! caller's. It goes straight to the actor's node, and its outputs are never rebuilt.

use serde::{Deserialize, Serialize};

use crate::{Blob, Exit, TaskId};

/// An actor has the id of its life.
pub type ActorId = TaskId;

/// What a template's tasks are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    #[default]
    Task,
    /// Each is the life of an actor, and `max_retries` counts its restarts. A named one starts only once it has its name.
    Actor { is_named: bool },
    /// Each is a call of the actor whose handle is the first that it carries.
    Method,
}

impl Role {
    pub fn is_actor(self) -> bool {
        matches!(self, Self::Actor { .. })
    }
}

/// Why an actor will never answer again.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ActorEnd {
    Killed,
    Exited,
    /// No handle of it was left.
    Unreferenced,
    OwnerLost,
    /// The task that created it was cancelled, or its attempt was given up.
    CreatorStopped,
    /// Its process ended, and it had no restart left. There is no `exit` if its node was lost, or ended it.
    Crashed {
        exit: Option<Exit>,
        restarts: u32,
    },
    /// Its constructor raised, or the task behind one of its arguments did. This is the exception's summary.
    Raised(Blob),
    /// One of its constructor's arguments was lost, or had no room on its node.
    NoArguments,
    /// No node could give it a worker, or its constructor kept bringing nodes down.
    NoWorker,
    /// See [`Cause::Unschedulable`](crate::Cause::Unschedulable).
    Unschedulable,
}
