//! The copies on this node, by owner, and the order in which they leave shared memory.

use std::collections::VecDeque;

use super::extents::Extents;
use crate::{Checksum, CopyId, Extent, Map, OwnerId, ResultId, Seq, Time};

/// How many pinned copies one search for a victim passes over before it gives up.
const SEARCH_LIMIT: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Fetched from elsewhere, and simply dropped when room is short.
    Cached,
    /// Made here, or kept for a local owner. It may be the only one, so it is spilled instead.
    Primary,
}

#[derive(Clone, Debug)]
pub(super) struct Copy {
    /// The copy has one pin on it.
    pub extent: Extent,
    pub kind: Kind,
    /// Whether it has been read since it was last passed over as a victim.
    pub is_hot: bool,
    /// For a copy on disk, when its bytes were last known to be right.
    pub verified: Option<Time>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Copies {
    by_owner: Map<OwnerId, Map<(Seq, Checksum), Copy>>,
    count: usize,
    /// Oldest first, for each kind. An entry whose copy has gone or moved is skipped when it comes up.
    cached: VecDeque<(CopyId, u64)>,
    primary: VecDeque<(CopyId, u64)>,
}

impl Copies {
    pub fn get(&self, id: CopyId) -> Option<&Copy> {
        self.by_owner.get(&id.result.owner)?.get(&(id.result.seq, id.checksum))
    }

    pub fn get_mut(&mut self, id: CopyId) -> Option<&mut Copy> {
        self.by_owner.get_mut(&id.result.owner)?.get_mut(&(id.result.seq, id.checksum))
    }

    /// Returns the copy that it replaces.
    pub fn insert(&mut self, id: CopyId, copy: Copy) -> Option<Copy> {
        let replaced =
            self.by_owner.entry(id.result.owner).or_default().insert((id.result.seq, id.checksum), copy);
        self.count += usize::from(replaced.is_none());
        self.enqueue(id);
        replaced
    }

    pub fn remove(&mut self, id: CopyId) -> Option<Copy> {
        let copies = self.by_owner.get_mut(&id.result.owner)?;
        let copy = copies.remove(&(id.result.seq, id.checksum))?;
        if copies.is_empty() {
            self.by_owner.remove(&id.result.owner);
        }
        self.count -= 1;
        Some(copy)
    }

    pub fn remove_owners(&mut self, mut is_gone: impl FnMut(OwnerId) -> bool, extents: &mut Extents) {
        for (_, copies) in self.by_owner.extract_if(|&owner, _| is_gone(owner)) {
            self.count -= copies.len();
            copies.into_values().for_each(|copy| extents.unpin(copy.extent));
        }
    }

    /// Puts a copy in line to leave shared memory, if it is there.
    pub fn enqueue(&mut self, id: CopyId) {
        let Some(&Copy { extent, kind, .. }) = self.get(id).filter(|copy| !copy.extent.is_on_disk()) else {
            return;
        };
        let mut line = std::mem::take(self.line(kind));
        if line.len() > 2 * self.count + 64 {
            line.retain(|&(id, offset)| self.is_current(id, offset, kind));
        }
        line.push_back((id, extent.offset));
        *self.line(kind) = line;
    }

    /// Takes from the line the oldest copy that is not in use. A hot one gets a second chance.
    pub fn next_victim(&mut self, kind: Kind, extents: &Extents) -> Option<CopyId> {
        let (mut pinned, limit) = (0, SEARCH_LIMIT.min(2 * self.line(kind).len()));
        while pinned < limit {
            let (id, offset) = self.line(kind).pop_front()?;
            if !self.is_current(id, offset, kind) {
                continue;
            }
            let copy = self.get_mut(id).expect("it is current");
            if extents.pins(copy.extent) > 1 {
                pinned += 1;
            } else if !std::mem::take(&mut copy.is_hot) {
                return Some(id);
            }
            self.line(kind).push_back((id, offset));
        }
        None
    }

    pub fn iter(&self) -> impl Iterator<Item = (ResultId, &Copy)> {
        let owners = self.by_owner.iter();
        owners.flat_map(|(owner, copies)| copies.iter().map(|((seq, _), copy)| (owner.result(*seq), copy)))
    }

    pub fn len(&self) -> usize {
        self.count
    }

    fn is_current(&self, id: CopyId, offset: u64, kind: Kind) -> bool {
        self.get(id).is_some_and(|copy| copy.extent.offset == offset && copy.kind == kind)
    }

    fn line(&mut self, kind: Kind) -> &mut VecDeque<(CopyId, u64)> {
        match kind {
            Kind::Cached => &mut self.cached,
            Kind::Primary => &mut self.primary,
        }
    }
}
