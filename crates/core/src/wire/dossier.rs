//! What an owner's node can tell of one result: where it came from, how it stands, and what has befallen it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Blob, Checksum, Exit, Failure, JobId, NodeId, Resources, ResultId, Site, TaskId};

/// Microseconds since 1970, by the clock of the node that says so. It is only ever shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Moment(pub u64);

/// A process numbers its sites from 1, in the order that it names them. The default is no known site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u16);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dossier {
    /// `None` if the owner has died.
    pub job: Option<JobId>,
    /// The result, then its nearest ancestors. It is empty if the owner has no entry for it.
    pub lineage: Vec<Sketch>,
    /// For a task that waits for an input, the ancestor that waits for none of the same owner's.
    pub blocker: Option<Sketch>,
    pub holding: Holding,
    /// From the history, for a result that has no entry.
    pub site: Option<Arc<Site>>,
    /// Oldest first.
    pub history: Vec<(Moment, Happening)>,
    /// The calls that made the result and its nearest ancestors, also those whose recipes have been dropped lately.
    pub calls: Vec<CallSketch>,
    pub source_of_nan: Option<CallSketch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallSketch {
    pub result: ResultId,
    pub site: Option<Arc<Site>>,
    /// The start of its encoded arguments.
    pub args: Blob,
    /// The first few of the handles that it was given.
    pub inputs: Vec<ResultId>,
    pub has_nan: bool,
}

/// The task that a pending result is waiting for: its own, or the one at the root of its chain.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Obstacle {
    pub result: ResultId,
    pub is_asked_for: bool,
    pub name: String,
    pub site: Option<Arc<Site>>,
    pub step: Step,
    pub needs: Resources,
    /// That of the node that it has been sent to.
    pub host: Option<String>,
}

/// One entry of an owner's table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch {
    pub result: ResultId,
    pub site: Option<Arc<Site>>,
    pub is_held: bool,
    pub condition: Condition,
    /// `None` if the value is kept, and so needs none.
    pub recipe: Option<Recipe>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Pending,
    Inline {
        size: u64,
    },
    Stored {
        size: u64,
        checksum: Checksum,
        copies: Vec<NodeId>,
    },
    /// It has been made, and has since been lost or freed.
    Absent,
    Failed(Arc<Failure>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    pub task: TaskId,
    pub name: String,
    pub needs: Resources,
    /// The first few.
    pub inputs: Vec<ResultId>,
    pub input_count: u32,
    /// Whether its inputs and their history have been put away on disk. If so, none is given.
    pub is_packed: bool,
    pub step: Option<Step>,
}

/// How far a task's run has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Step {
    AwaitsInput(ResultId),
    AwaitsRoom,
    SentTo(NodeId),
    Securing(NodeId),
    /// It is a call that waits for this actor to be up, or for its earlier calls to it.
    AwaitsActor(ResultId),
    SentToActor(ResultId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// The holds of the owner's own handles, pending tasks and held values.
    pub own: u32,
    pub listed: Vec<NodeId>,
    /// Dead nodes whose holds last for the slack.
    pub lingering: u32,
    /// Silent drivers for which it is retained.
    pub dormant: Vec<NodeId>,
    /// The nodes that are waiting to read it.
    pub awaited_by: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Happening {
    // To a task, and so to all its results
    Submitted { site: SiteId, returns: u32 },
    SentTo(NodeId),
    Returned { node: NodeId, ran_us: u32 },
    Setback(NodeId, Setback),
    WorkerDied(NodeId, Exit),
    Rebuilding,
    Failed,

    // To one result
    Put(SiteId),
    CopiedTo(NodeId),
    Evicted(NodeId),
    LostWith(NodeId),
    Released,
    Forgotten,
}

/// Why an attempt gave no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setback {
    Raised,
    NoWorker,
    NoRoom,
    InputMissing,
    TooLate,
    HandedBack,
    Evicted,
    NodeSilent,
    NodeDead,
    FilesChanged,
}
