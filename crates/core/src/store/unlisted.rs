//! Small downloads that one reader has wanted, and of which their owners have not been told.
//!
//! A listed copy costs its owner a `Copied` and a `Free`, and most small values are read once. So the bytes wait here. If
//! anything else wants them, or their reader is still at work after [`KEPT_FOR`], they become a cached copy, as if their
//! download had just ended. Otherwise they are dropped. A value that its owner knows to be
//! [unrepeatable](crate::Location::is_unrepeatable) never waits here, since a reader's copy may be the one that saves it.
//!
//! Invariant: an entry is not a copy. No owner, audit or upload knows of it, so it never counts as a source or a second copy.

use std::collections::VecDeque;
use std::time::Duration;

use super::copies::Kind;
use super::object_table::ObjectTable;
use crate::context::Context;
use crate::policy::WORTH_GOING_TO_BYTES;
use crate::{CopyId, Extent, JobId, Map, Message, Time};

/// Beside a reader that takes longer, or a download that is repeated this seldom, the messages cost nothing.
const KEPT_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Unlisted {
    /// Each has one pin on its extent.
    entries: Map<CopyId, (Extent, JobId)>,
    /// When each is due, the earliest first. One that has gone stays until its turn.
    queue: VecDeque<(Time, CopyId)>,
}

impl Unlisted {
    /// An owner sends tasks to its larger values, so it must know where they are. One on this node is told for free.
    pub fn takes(copy: CopyId, extent: Extent, cx: &Context) -> bool {
        extent.len < WORTH_GOING_TO_BYTES && !extent.is_on_disk() && copy.result.owner.node != cx.me.node
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }
}

impl ObjectTable {
    /// The entry takes over the caller's pin.
    pub fn insert_unlisted(&mut self, copy: CopyId, extent: Extent, job: JobId, now: Time) {
        self.drop_unlisted(copy);
        self.unlisted.entries.insert(copy, (extent, job));
        self.unlisted.queue.push_back((now + KEPT_FOR, copy));
    }

    /// Makes a cached copy of the entry, if there is one.
    pub fn list(&mut self, copy: CopyId, cx: &mut Context) {
        let Some((extent, job)) = self.unlisted.entries.remove(&copy) else { return };
        let owner = copy.result.owner.node;
        if self.copies.get(copy).is_some() || cx.roster.is_dead(owner) {
            return self.extents.unpin(extent);
        }
        self.insert(copy, extent, Kind::Cached, job);
        cx.send_news(owner, Message::Copied(copy), extent.len);
    }

    /// The same for the entry with this extent, if that has only just arrived.
    pub fn list_if_new(&mut self, extent: Extent, cx: &mut Context) {
        let Unlisted { entries, queue } = &self.unlisted;
        let mut new = queue.iter().rev().take_while(|(due, _)| *due == cx.now + KEPT_FOR).map(|&(_, it)| it);
        if let Some(copy) = new.find(|copy| entries.get(copy).is_some_and(|entry| entry.0 == extent)) {
            self.list(copy, cx);
        }
    }

    pub fn drop_unlisted(&mut self, copy: CopyId) {
        if let Some((extent, _)) = self.unlisted.entries.remove(&copy) {
            self.extents.unpin(extent);
        }
    }

    /// Lists the oldest entry if it is being read, and otherwise drops it. Returns whether there may be more.
    pub fn settle_oldest_unlisted(&mut self, cx: &mut Context) -> bool {
        let Some((_, copy)) = self.unlisted.queue.pop_front() else { return false };
        match self.unlisted.entries.get(&copy) {
            Some(&(extent, _)) if self.extents.pins(extent) > 1 => self.list(copy, cx),
            _ => self.drop_unlisted(copy),
        }
        true
    }

    /// Call it on every tick.
    pub fn expire_unlisted(&mut self, cx: &mut Context) {
        while self.unlisted.queue.front().is_some_and(|&(due, _)| due <= cx.now) {
            self.settle_oldest_unlisted(cx);
        }
    }
}
