//! The outputs of attempts that have just ended, for followers that are still on their way.
//!
//! Nothing here is pinned, and forgetting does no harm: a follower that comes too late is handed back.

use smallvec::SmallVec;

use crate::signal::SlotId;
use crate::{Map, Output, TaskId};

/// A generation ends at each tick, or when it has this many attempts.
const GENERATION: usize = 1024;

pub(super) type Outputs = SmallVec<[Output; 1]>;

#[derive(Clone, Debug, Default)]
pub(super) struct Recent {
    newer: Map<SlotId, (TaskId, Outputs)>,
    older: Map<SlotId, (TaskId, Outputs)>,
}

impl Recent {
    /// Notes the end of a task's attempt, with its outputs if they may be followed.
    pub fn note(&mut self, id: SlotId, task: TaskId, outputs: Option<&Outputs>) {
        if self.newer.len() >= GENERATION {
            self.age();
        }
        if let Some(outputs) = outputs {
            self.newer.insert(id, (task, outputs.clone()));
        }
    }

    pub fn take(&mut self, id: SlotId) -> Option<(TaskId, Outputs)> {
        self.newer.remove(&id).or_else(|| self.older.remove(&id))
    }

    pub fn age(&mut self) {
        std::mem::swap(&mut self.newer, &mut self.older);
        self.newer.clear();
    }
}
