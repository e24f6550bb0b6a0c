//! Which functions' tasks are not worth following.
//!
//! A runner hands back the followers of a task whose value [may differ](crate::Variation). A chain of such steps would
//! otherwise be sent whole, and handed back, at every step.

use crate::{FunctionId, Set};

/// The table starts again when it has this many functions.
const LIMIT: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(super) struct Leaders {
    /// Those whose latest values may differ.
    unfollowable: Set<FunctionId>,
}

impl Leaders {
    pub fn on_returned(&mut self, function: FunctionId, may_differ: bool) {
        if self.unfollowable.len() >= LIMIT {
            self.unfollowable.clear();
        }
        if may_differ {
            self.unfollowable.insert(function);
        } else {
            self.unfollowable.remove(&function);
        }
    }

    pub fn may_lead(&self, function: FunctionId) -> bool {
        !self.unfollowable.contains(&function)
    }
}
