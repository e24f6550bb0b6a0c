//! How many nodes this one fetches small copies from at once.
//!
//! A source costs a new connection, which is dearer than a small copy. If every node of a fleet read from every
//! other at once, the handshakes would crowd out heartbeats. So further sources wait their turn, in order.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use crate::{CopyId, Map, NodeId};

const AT_ONCE: usize = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct Sources {
    /// With how many downloads each has.
    open: Map<NodeId, usize>,
    waiting: Map<NodeId, Vec<CopyId>>,
    order: VecDeque<NodeId>,
}

impl Sources {
    /// Returns whether the download may start. If not, [`Self::next`] will name it.
    pub fn enter(&mut self, source: NodeId, copy: CopyId) -> bool {
        if self.open.len() < AT_ONCE || self.open.contains_key(&source) {
            *self.open.entry(source).or_default() += 1;
            return true;
        }
        let copies = self.waiting.entry(source).or_insert_with(|| {
            self.order.push_back(source);
            Vec::new()
        });
        copies.push(copy);
        false
    }

    pub fn leave(&mut self, source: NodeId) {
        let Entry::Occupied(mut downloads) = self.open.entry(source) else { unreachable!("it entered") };
        *downloads.get_mut() -= 1;
        if *downloads.get() == 0 {
            downloads.remove();
        }
    }

    /// The copies whose turn it is to ask again.
    pub fn next(&mut self) -> Option<Vec<CopyId>> {
        if self.open.len() < AT_ONCE { self.waiting.remove(&self.order.pop_front()?) } else { None }
    }
}
