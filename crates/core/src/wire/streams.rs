//! What a generator's runner and its owner say to each other.

use serde::{Deserialize, Serialize};

use super::require;
use crate::{AttemptId, Body, CopyId, Credit, ITEMS_LIMIT, Output, Reach, ResultKind, TaskId, Violation};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StreamMessage {
    /// An attempt sends its items in order, from the first and with no gap, ahead of its `Ended`.
    Item(StreamItem),
    /// The first follows the attempt's `Run`, or its `Call`.
    Credit(AttemptId, Credit),
    /// No more items are wanted of this call. Its actor is not killed, as a task's worker would be.
    Stop(AttemptId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamItem {
    pub attempt: AttemptId,
    pub task: TaskId,
    pub index: u32,
    /// The worker holds the handles inside it until the item has been accepted.
    pub output: Output,
    /// What the attempt could have read so far.
    pub reach: Reach,
}

impl StreamItem {
    /// Its copy in its runner's store, unless it is inline.
    pub(crate) fn copy(&self) -> Option<CopyId> {
        let Body::Stored { checksum, .. } = self.output.body else { return None };
        Some(CopyId { result: self.task.item(self.index), checksum })
    }

    pub(super) fn check_limits(&self) -> Result<(), Violation> {
        let is_in_range = self.task.seq.first_output().0 <= ResultKind::CAPACITY - u64::from(u32::MAX);
        require(is_in_range && self.index < ITEMS_LIMIT, "an item's number out of range")?;
        self.output.check_limits()
    }
}
