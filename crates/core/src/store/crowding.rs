//! Getting back the room of second copies, when memory and disk are both full.
//!
//! **A store never drops a second copy for lack of room**, since it cannot know whether the first still exists. It tells
//! the owner, who finds the copy another node and then lets go of it here (`owner/copies/seconds.rs`).
//! During a fault that may pass, only local owners are told, since they know of it and will give up no copy.

use std::time::Duration;

use super::copies::{Kind, Second};
use super::object_table::ObjectTable;
use crate::context::Context;
use crate::{Message, Time};

/// At most this many copies are visited at a time, and their owners have this long to act before they are asked for more.
const BATCH: usize = 4096;
const BATCH_EVERY: Duration = Duration::from_millis(50);

/// An owner is asked about one copy no more often than this.
const PASS_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Crowding {
    /// How far the pass over the second copies has got, if one has begun.
    last: Option<Second>,
    next_pass: Time,
    next_batch: Time,
    /// Whether the latest pass has found a copy to ask about.
    has_asked: bool,
}

impl Crowding {
    /// Whether some owner may yet give room back.
    pub fn has_hope(&self) -> bool {
        self.has_asked || self.last.is_some()
    }

    /// Asks for about this much room. Call it for as long as somebody waits for room.
    pub fn ask_for(&mut self, bytes: u64, objects: &ObjectTable, cx: &mut Context) {
        if cx.now < self.next_batch {
            return;
        }
        self.next_batch = cx.now + BATCH_EVERY;
        self.last = self.last.filter(|_| objects.copies.seconds_after(self.last).next().is_some());
        if self.last.is_none() {
            if cx.now < self.next_pass {
                return;
            }
            (self.next_pass, self.has_asked) = (cx.now + PASS_EVERY, false);
        }
        let (me, may_fault_pass) = (cx.me.node, objects.may_fault_pass(cx.now));
        let (mut seconds, mut asked_bytes) = (objects.copies.seconds_after(self.last), 0);
        for _ in 0..BATCH {
            self.last = seconds.next();
            let Some(Second { id, .. }) = self.last else { return };
            if let Some(copy) = objects.copies.get(id)
                && copy.kind == Kind::Second
                && !objects.is_stuck(id)
                && (id.result.owner.node == me || !may_fault_pass)
            {
                cx.send(id.result.owner.node, Message::Crowded(id));
                (self.has_asked, asked_bytes) = (true, asked_bytes + copy.extent.len);
            }
            if asked_bytes >= bytes {
                return;
            }
        }
    }
}
