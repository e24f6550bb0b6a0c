//! What nodes say to a job's driver about *orphans*: attempts that have ended with unfinished children, and whose submitters are
//! dead or silent.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{AttemptId, TaskId, Time};

/// An attempt, as any node can name it. Its submitter is the node of its task's owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptName {
    pub task: TaskId,
    pub attempt: AttemptId,
}

/// The attempts from which a task descends and which might yet be given up, with its parent last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ancestors(Option<Arc<Vec<AttemptName>>>);

impl Ancestors {
    /// A task always knows the first of its ancestors and this many of the nearest, even if they have counted.
    pub(crate) const NEAREST: usize = 12;

    /// Those of the children of an attempt that has these.
    pub(crate) fn followed_by(&self, parent: AttemptName) -> Self {
        Self(Some(Arc::new([self.names(), &[parent]].concat())))
    }

    /// Leaves out the distant ones that can no longer be given up by themselves, or a chain of tasks that each submit the next
    /// would take ever more room. One that `is_forgotten` has counted, and so have all before it.
    pub(crate) fn pruned(
        self,
        has_counted: impl Fn(AttemptName) -> bool,
        is_forgotten: impl Fn(AttemptName) -> bool,
    ) -> Self {
        let (older, nearest) = self.names().split_at(self.names().len().saturating_sub(Self::NEAREST));
        let Some((first, distant @ [_, ..])) = older.split_first() else { return self };
        let start = distant.iter().rposition(|&name| is_forgotten(name)).map_or(0, |last| last + 1);
        let open = distant[start..].iter().filter(|&&name| !has_counted(name));
        Self(Some(Arc::new([first].into_iter().chain(open).chain(nearest).copied().collect())))
    }

    pub(crate) fn names(&self) -> &[AttemptName] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OrphanMessage {
    // Between an orphan's runner and the driver
    /// Asks for a lease for the tasks with these ancestors. `asked` is by the runner's clock, and is only sent back.
    AskLease { ancestors: Ancestors, asked: Time },
    Lease {
        orphan: AttemptName,
        asked: Time,
        /// No other orphan with a lease descends from another attempt of one of its ancestors' tasks.
        is_alone: bool,
    },
    /// The orphan or one of its ancestors has been revoked.
    GiveUp(AttemptName),
    /// None of the orphan's descendants can run under the driver's lease any more.
    AllEnded(AttemptName),

    // Between a submitter and the driver
    /// The sender has given up this attempt, and cannot reach all its descendants.
    Revoke(AttemptName),
    /// No orphan that descends from it has a lease, and none will get one.
    Revoked(AttemptName),
}
