//! What a process and its node say to each other about actors. Creating one and calling it are both a `Submit`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::timing::DISK_OUTAGE_LIMIT;
use crate::{
    ActorId, ActorName, Blob, Ending, Killing, NameHolder, NamedActor, Reply, RequestId, StoreFull, TaskId,
    View,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ActorRequest {
    Kill(ActorId, Killing),
    /// Asks who has a name, and gives it to this new actor of the process's if nobody does. Answered by `Holder`.
    Name(RequestId, Box<(ActorName, Option<NamedActor>)>),

    // From a worker whose running task is an actor's life
    /// Answered by a `Waited`, which has one index if so.
    WasRestarted(RequestId),
    /// The constructor has returned, and the worker takes calls from now on.
    Serve {
        concurrency: u32,
    },
    /// Asks for leave to call this turn's method again. Answered as `WasRestarted` is.
    Retry(RequestId, u64),
    /// As [`Request::Done`](crate::Request::Done), for the call of this turn. It has returned, raised or had no room.
    Done(u64, Ending),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ActorReply {
    Holder(RequestId, NameHolder),
    /// The actor starts its calls in the order that it gets them.
    Call(Invocation),
    /// Nobody waits for this turn's call any more. It still ends with a `Done`.
    Cancel(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Invocation {
    pub turn: u64,
    pub task: TaskId,
    /// These five are as in [`MethodCall`](crate::MethodCall).
    pub method: Blob,
    pub returns: u32,
    pub is_generator: bool,
    pub retries: u32,
    pub args: Blob,
    pub inputs: Vec<View>,
}

impl StoreFull {
    /// How long to go on asking for room for a value that cannot be made again. A task's tries last about as long.
    pub fn patience(&self) -> Duration {
        match self {
            _ if self.size > self.capacity => Duration::ZERO,
            Self { is_disk_at_fault: true, .. } | Self { awaits_owners: true, .. } => DISK_OUTAGE_LIMIT,
            _ => Duration::from_secs(25),
        }
    }
}

impl Reply {
    /// The answer to an actor's question that takes a yes or a no.
    pub(crate) fn whether(request: RequestId, is_so: bool) -> Self {
        Self::Waited { request, ready: Vec::from_iter(is_so.then_some(0)) }
    }
}
