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
