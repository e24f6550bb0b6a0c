//! How many nodes this one fetches small copies from at once, and how many copies from each.
//!
//! A source costs a new connection, which is dearer than a small copy. If every node of a fleet read from every
//! other at once, the handshakes would crowd out heartbeats. So further sources wait their turn, in order.
//!
//! A running download costs memory, and is looked at in every tick. So further copies wait their turn too.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use crate::{CopyId, Map, NodeId};

const AT_ONCE: usize = 8;
const COPIES_FROM_EACH: usize = 2048;

#[derive(Clone, Debug, Default)]
pub(super) struct Sources {
    /// With how many downloads each has.
    open: Map<NodeId, usize>,
    waiting: Map<NodeId, VecDeque<CopyId>>,
    /// The sources that wait to be opened.
    order: VecDeque<NodeId>,
    /// The one whose waiting copies are being named.
    serving: Option<NodeId>,
}

impl Sources {
    /// Returns whether the download may start. If not, [`Self::next`] will name it.
    pub fn enter(&mut self, source: NodeId, copy: CopyId) -> bool {
        if self.has_room_for(source) {
            *self.open.entry(source).or_default() += 1;
            return true;
        }
        let copies = self.waiting.entry(source).or_insert_with(|| {
            self.order.extend((!self.open.contains_key(&source)).then_some(source));
            VecDeque::new()
        });
        copies.push_back(copy);
        false
    }

    /// Call [`Self::next`] afterwards, until it has no more.
    pub fn leave(&mut self, source: NodeId) {
        let Entry::Occupied(mut downloads) = self.open.entry(source) else { unreachable!("it entered") };
        *downloads.get_mut() -= 1;
        if *downloads.get() == 0 {
            downloads.remove();
        }
        self.serving = Some(source);
    }

    /// A copy whose turn it is to ask again.
    pub fn next(&mut self) -> Option<CopyId> {
        loop {
            if let Some(copy) = self.serving.and_then(|source| self.next_from(source)) {
                return Some(copy);
            }
            self.serving = if self.open.len() < AT_ONCE { self.order.pop_front() } else { None };
            self.serving?;
        }
    }

    fn next_from(&mut self, source: NodeId) -> Option<CopyId> {
        if !self.has_room_for(source) {
            // Its copies have gone to other sources, which have taken its place.
            let is_stranded = self.waiting.contains_key(&source) && !self.open.contains_key(&source);
            if is_stranded {
                self.order.push_front(source);
            }
            return None;
        }
        let Entry::Occupied(mut copies) = self.waiting.entry(source) else { return None };
        let copy = copies.get_mut().pop_front();
        if copies.get().is_empty() {
            copies.remove();
        }
        copy
    }

    fn has_room_for(&self, source: NodeId) -> bool {
        self.open.get(&source).map_or(self.open.len() < AT_ONCE, |&downloads| downloads < COPIES_FROM_EACH)
    }
}
