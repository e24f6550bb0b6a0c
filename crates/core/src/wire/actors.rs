//! What nodes say to each other about actors. An actor has an *owner*, a *host* that runs it, and any number of *callers*.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    ActorId, Ancestors, AttemptId, AttemptName, Blob, Failure, Input, JobId, NameMessage, NodeId, Outcome,
    ProcessId, Rank, ResultId, TaskId, Wanter,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ActorMessage {
    // The owner and the host
    /// The constructor has returned.
    Up {
        actor: ActorId,
        epoch: AttemptId,
        concurrency: u32,
    },
    /// No handle is left, so the actor of this epoch should clean up and exit.
    Retire(AttemptId),
    /// The same once it has no call under way, since its host is draining. Its waiting calls go to its next life.
    Move(AttemptId),
    /// Answered by `WasRestarted`.
    AskIfRestarted(Wanter, ActorId),
    WasRestarted(Wanter, bool),

    // The owner and a caller
    Kill(ActorId, Killing),
    /// A process has found or called the actor. It has the driver's task from which that process's own descends, if any.
    UsedBy(ActorId, Option<TaskId>),
    /// A blocked holder of named resources waits for a call, and the actor is not up.
    HurryStart(ActorId, Rank),
    /// Answered at once by `Found`. Unless that names a later epoch than `ended`, another follows when the status changes.
    Find {
        actor: ActorId,
        caller: ProcessId,
        ended: AttemptId,
    },
    Found {
        actor: ActorId,
        caller: ProcessId,
        status: ActorStatus,
    },

    // A caller and the host
    /// Each is answered by exactly one `Ended`.
    Call(MethodCall),
    /// The call need not start. An async method is cancelled even if it has.
    Cancel {
        life: Life,
        caller: ProcessId,
        attempt: AttemptId,
    },
    /// A blocked holder of named resources waits for a call, so the tasks that the actor waits for may borrow too.
    Inherit {
        life: Life,
        rank: Rank,
    },
    /// A call waits for this input to be made, which may take what the actor holds.
    Lend {
        life: Life,
        input: ResultId,
    },
    /// The actor would call the method again, which uses one of the call's retries. Answered by `MayRetry`.
    AskToRetry(AttemptId),
    MayRetry(AttemptId, bool),
    /// Does the attempt that made this call still count? Answered by `IsWanted` if it has a lease, and by `Cancel` if it has been
    /// given up.
    AskIfWanted(Life, AttemptId),
    IsWanted {
        life: Life,
        caller: ProcessId,
        attempt: AttemptId,
    },
    Ended(AttemptId, CallEnd),

    /// Which of the caller's calls, up to this last one, have been given to the worker? Answered by `HaveStarted`.
    AskIfStarted {
        actor: ActorId,
        caller: ProcessId,
        epoch: AttemptId,
        last: AttemptId,
    },
    /// All have that were sent before this attempt, and that have not ended.
    HaveStarted {
        actor: ActorId,
        caller: ProcessId,
        before: AttemptId,
    },
    /// From a caller whose calls are all unsent, in case the actor's owner is silent. Answered by `EpochOver`, but only if so.
    AskIfUp {
        actor: ActorId,
        caller: ProcessId,
        epoch: AttemptId,
    },
    EpochOver {
        actor: ActorId,
        caller: ProcessId,
        epoch: AttemptId,
    },

    /// From a runner to a submitter, again and again: this attempt has ended, and this call, which is the last that it or a
    /// descendant has made to the actor, has yet to start.
    HasUnstartedCalls {
        attempt: AttemptId,
        actor: ActorId,
        last: TaskId,
    },
    /// To the owner of the retry's task: has an earlier try such a call? Answered by `NotHeld`, but only if not.
    AskIfHeld {
        retry: AttemptName,
        actor: ActorId,
        caller: ProcessId,
        /// What those calls inherit, if a blocked holder of named resources waits for the retry's.
        rank: Option<Rank>,
    },
    /// To the owner of such a call, whose result nobody may hold.
    HurryCall(TaskId, Rank),
    NotHeld {
        retry: AttemptName,
        actor: ActorId,
        caller: ProcessId,
    },

    Name(Box<NameMessage>),
}

/// Says that a task has been sent out again, so that its earlier attempts' calls must not start after this one's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence {
    pub attempt: AttemptName,
    /// The earlier attempts that raised, and whose descendants run on. All the others have been given up.
    pub spared: Vec<AttemptId>,
    /// The actors at which their calls had yet to start (`owner/actors/holds.rs`).
    pub held: BTreeSet<ActorId>,
}

/// The attempts on whose behalf a worker makes a call (`runner/actors/fences.rs`).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallOrigin {
    /// The worker's own is the last.
    pub attempts: Ancestors,
    /// The lives of the actors from whose tasks it descends, and their ancestors. It holds no lease from these, and may rightly
    /// outlive them.
    pub indirect: Vec<AttemptName>,
    /// Of those that are not their tasks' first.
    pub fences: Vec<Fence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Killing {
    ForGood,
    /// As if it had crashed.
    AllowingRestart,
    /// The actor itself has asked to end.
    Exit,
    /// It has cleaned up after [`ActorMessage::Move`].
    Move,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ActorStatus {
    /// It has never been up, or a drain is moving it. Calls wait for as long as that takes.
    Starting,
    Up(ActorAddress),
    /// It is being killed so that it restarts, and its process may not have ended yet.
    Stopping,
    /// It has died and is to start again, or its start has met a failure that may pass.
    Restarting,
    Dead(Arc<Failure>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ActorAddress {
    pub host: NodeId,
    /// The attempt of its life. Each restart has a higher one.
    pub epoch: AttemptId,
    /// How many calls it runs at once.
    pub concurrency: u32,
}

/// One epoch of one actor, as its host knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Life {
    pub owner: NodeId,
    pub epoch: AttemptId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MethodCall {
    pub life: Life,
    pub id: AttemptId,
    pub task: TaskId,
    /// The caller's, against whose share of a store the outputs count.
    pub job: JobId,
    /// What the actor waits for inherits this, while it has the call.
    pub rank: Rank,
    /// The code of the call's template. Only Python reads it.
    pub method: Blob,
    pub returns: u32,
    pub is_generator: bool,
    /// How many times the actor may call the method again, if it raises an exception that is to be retried.
    pub retries: u32,
    pub args: Blob,
    pub inputs: Vec<Input>,
    /// In its arguments or its inputs.
    pub may_have_handles: bool,
    /// The caller has had back all that the host has [handed back](CallEnd::HandedBack), and starts again from here.
    pub resumes: bool,
    /// It may have run before.
    pub is_repeat: bool,
    pub origin: Option<Arc<CallOrigin>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CallEnd {
    /// It has returned or raised, or there was no room for an input or an output.
    Finished(Outcome),
    /// The actor's process has ended, and the call may have run.
    Interrupted,
    /// As `Interrupted`, though it had finished. Its outcome was waiting for a handle's silent owner, and is to be discarded.
    Abandoned(Outcome),
    /// The epoch is over, and the call has not run.
    NoActor,
    /// It has not run, because an input of it or of an earlier call could not be fetched. To keep their order, the host hands
    /// back all of that caller's calls until one `resumes`.
    HandedBack,
    /// It has not run now, since this process has had a later call of its caller's or of a later attempt's, which it might undo.
    Overtaken,
    /// It is a generator, and was closed because other calls were waiting behind it while its caller was silent.
    Unread,
}
