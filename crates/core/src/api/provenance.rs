//! What a process needs in order to make one of its results again by itself.

use serde::{Deserialize, Serialize};

use crate::{Blob, FunctionId, ResultId, Seq, SiteId, TaskSeq};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Provenance {
    Call(PastCall),
    /// The value itself, which is small.
    Value(Seq, Blob),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PastCall {
    pub seq: TaskSeq,
    pub function: FunctionId,
    pub returns: u32,
    pub site: SiteId,
    pub args: Blob,
    /// The inputs, and then the carried handles.
    pub handles: Box<[ResultId]>,
    pub inputs: u32,
}

/// What a node knows of a result that has been handed over to one of its processes. It is for the simulator.
#[derive(Clone, Copy, Debug)]
pub struct TwinView<'a> {
    pub twin: ResultId,
    /// Its original, and those that this one was waiting for in turn.
    pub originals: &'a [ResultId],
    pub task: crate::TaskId,
    /// The task whose output it first came in.
    pub parent: crate::TaskId,
    /// Its task's inputs and carried handles, if it has a recipe.
    pub handles: Option<(&'a [ResultId], &'a [ResultId])>,
}
