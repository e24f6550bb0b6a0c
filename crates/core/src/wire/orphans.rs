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
    /// A deeper task knows only the first of its ancestors and the nearest.
    pub(crate) const MOST: usize = 13;

    /// Those of the children of an attempt that has these.
    pub(crate) fn followed_by(&self, parent: AttemptName) -> Self {
        let mut names = [self.names(), &[parent]].concat();
        if names.len() > Self::MOST {
            names.remove(1);
        }
        Self(Some(Arc::new(names)))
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
