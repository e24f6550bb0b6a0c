//! Questions between nodes whose answers are only advice. A wrong or missing answer may cost time, but changes no result.

use serde::{Deserialize, Serialize};

use crate::{NodeId, ResultId};

/// Something that a worker would like to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Hint {
    /// None of the tasks that this node has submitted is waiting for a CPU, so the next CPU to be free may stay idle.
    HasNoBacklog(NodeId),
    /// Nothing holds this result any longer.
    IsFreed(ResultId),
}

impl Hint {
    /// The node that knows.
    pub fn node(self) -> NodeId {
        match self {
            Self::HasNoBacklog(node) => node,
            Self::IsFreed(result) => result.owner.node,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HintMessage {
    Ask(Hint),
    Answer {
        hint: Hint,
        is_true: bool,
        /// The receiver should not ask again any sooner.
        pause_ms: u16,
    },
}
