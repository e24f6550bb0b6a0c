//! Getting back the room of second copies, when memory and disk are both full.
//!
//! **A store never drops a second copy for lack of room**, since it cannot know whether the first still exists. It tells
//! the owner, who finds the copy another node and then lets go of it here (`owner/copies/seconds.rs`).
//! During a fault that may pass, only local owners are told, since they know of it and will give up no copy.

use std::cmp::Reverse;
use std::time::Duration;

use super::copies::Kind;
use super::object_table::ObjectTable;
use crate::context::Context;
use crate::{CopyId, Message, Time};

/// Owners are asked for this many copies at most at a time, and have this long to act before they are asked for more.
const BATCH: usize = 4096;
const BATCH_EVERY: Duration = Duration::from_millis(50);

/// Listing the second copies visits every copy, so it is done no more often than this.
const LIST_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Crowding {
    /// The last is asked for first.
    unasked: Vec<CopyId>,
    next_list: Time,
    next_batch: Time,
    /// Whether there were second copies when they were last listed.
    pub has_hope: bool,
}

impl Crowding {
    /// Asks for about this much room. Call it for as long as somebody waits for room.
    pub fn ask_for(&mut self, bytes: u64, objects: &ObjectTable, cx: &mut Context) {
        if cx.now < self.next_batch {
            return;
        }
        self.next_batch = cx.now + BATCH_EVERY;
        let (me, may_fault_pass) = (cx.me.node, objects.may_fault_pass(cx.now));
        let extent_of = |id: CopyId| {
            let second =
                objects.copies.get(id).filter(|copy| copy.kind == Kind::Second && !objects.is_stuck(id));
            second.filter(|_| id.result.owner.node == me || !may_fault_pass).map(|copy| copy.extent)
        };
        if self.unasked.is_empty() && cx.now >= self.next_list {
            self.unasked.extend(objects.copies.of_owners(|_| true).filter(|&id| extent_of(id).is_some()));
            // Those on the disk go first, and neighbours together, so that what they free is in one piece.
            self.unasked
                .sort_by_cached_key(|&id| extent_of(id).map(|it| (it.is_on_disk(), Reverse(it.offset))));
            (self.next_list, self.has_hope) = (cx.now + LIST_EVERY, !self.unasked.is_empty());
        }
        let (mut count, mut asked_bytes) = (0, 0);
        while count < BATCH
            && asked_bytes < bytes
            && let Some(id) = self.unasked.pop()
        {
            let Some(extent) = extent_of(id) else { continue };
            cx.send(id.result.owner.node, Message::Crowded(id));
            (count, asked_bytes) = (count + 1, asked_bytes + extent.len);
        }
    }
}
