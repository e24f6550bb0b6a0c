//! Which queue gets the room in a window, when the task that had it has come back without running.
//!
//! That task may be unable to start until a task of another queue has run: one of another job, or with other needs. If
//! the same queue always went first, it would fill the window again for ever. So the queues take turns.

use std::time::Duration;

use crate::policy::ready::QueueId;
use crate::{Map, Time};

/// A runner hands back well within this time what it cannot start.
const FORGET_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default)]
pub(super) struct Rotation {
    came_back_at: Map<QueueId, Time>,
    /// Whether a task has come back since the last round of placement.
    is_due: bool,
}

impl Rotation {
    pub fn on_came_back(&mut self, queue: QueueId, now: Time) {
        self.came_back_at.insert(queue, now);
        self.is_due = true;
    }

    /// The least goes first. It is `None` for every queue, unless a task has just come back.
    pub fn place_of(&self, queue: QueueId) -> Option<Time> {
        self.is_due.then(|| self.came_back_at.get(&queue).copied()).flatten()
    }

    pub fn end_round(&mut self, now: Time) {
        if std::mem::take(&mut self.is_due) {
            self.came_back_at.retain(|_, at| now - *at < FORGET_AFTER);
        }
    }
}
