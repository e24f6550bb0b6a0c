//! Copies that somebody is waiting for: being downloaded, or being checked after a time on disk.
//!
//! However many want a copy, it crosses to this node once. A download tries each source that the owner
//! named, passing over suspects. If none serves, the takers must ask the owner again.

use std::collections::hash_map::Entry;

use smallvec::SmallVec;

use super::copies::Kind;
use super::room::{Applicant, Purpose, Room};
use super::shelf::{Lookup, Shelf};
use super::{Taker, Unavailable};
use crate::context::{Context, Signal};
use crate::{CopyId, DownloadError, Effect, Extent, Location, Map, Message, NodeId, Sizes, TransferId};

#[derive(Clone, Debug, Default)]
pub(super) struct Arrivals {
    pending: Map<CopyId, Arrival>,
    downloads: Map<TransferId, Download>,
    next_transfer: u64,
    /// These are told at the next tick, so that asking again does not spin.
    disappointed: Vec<Taker>,
}

#[derive(Clone, Debug)]
struct Arrival {
    size: u64,
    job: NodeId,
    /// Those not yet tried, best last.
    sources: SmallVec<[NodeId; 2]>,
    takers: SmallVec<[Taker; 1]>,
}

#[derive(Clone, Debug)]
struct Download {
    copy: CopyId,
    from: NodeId,
    into: Extent,
}

impl Arrivals {
    pub fn want(
        &mut self,
        location: &Location,
        taker: Taker,
        shelf: &mut Shelf,
        room: &mut Room,
        cx: &mut Context,
    ) {
        if let Some(arrival) = self.pending.get_mut(&location.copy) {
            return arrival.takers.push(taker);
        }
        let sources = location.sources.iter().rev().copied().collect();
        let takers = SmallVec::from_elem(taker, 1);
        self.pending
            .insert(location.copy, Arrival { size: location.size, job: location.job, sources, takers });
        self.advance(location.copy, shelf, room, cx);
    }

    /// Checks a copy that nobody is waiting for.
    pub fn verify(&mut self, copy: CopyId, shelf: &mut Shelf, cx: &mut Context) {
        if let (Some(found), Entry::Vacant(vacant)) = (shelf.copies.get(copy), self.pending.entry(copy)) {
            vacant.insert(Arrival {
                size: found.extent.len,
                job: found.job,
                sources: SmallVec::new(),
                takers: SmallVec::new(),
            });
            shelf.verify(copy, cx);
        }
    }

    /// Takes the next step toward a copy, if anybody is waiting for it.
    pub fn advance(&mut self, copy: CopyId, shelf: &mut Shelf, room: &mut Room, cx: &mut Context) {
        let Some(arrival) = self.pending.get_mut(&copy) else { return };
        match shelf.look_up(copy, cx.now) {
            Lookup::Here(extent) => self.deliver(copy, extent, shelf, cx),
            Lookup::Unverified => shelf.verify(copy, cx),
            Lookup::Absent => {
                if arrival.sources.contains(&cx.me.node) {
                    // The owner believes that it is here.
                    shelf.drop_and_report(copy, cx);
                    arrival.sources.retain(|source| *source != cx.me.node);
                }
                if arrival.sources.is_empty() {
                    return self.disappoint(copy);
                }
                room.apply(Applicant { size: arrival.size, purpose: Purpose::Download(copy), since: cx.now });
            }
        }
    }

    /// Downloads into an extent from the next source that seems alive.
    pub fn download(&mut self, copy: CopyId, into: Extent, shelf: &mut Shelf, cx: &mut Context) {
        let mut sources = std::iter::from_fn(|| self.pending.get_mut(&copy)?.sources.pop());
        let Some(from) =
            sources.find_map(|node| cx.roster.peer(node).filter(|_| !cx.suspicion.is_suspect(node)))
        else {
            shelf.extents.unpin(into);
            return self.disappoint(copy);
        };
        let transfer = TransferId(self.next_transfer);
        self.next_transfer += 1;
        self.downloads.insert(transfer, Download { copy, from: from.incarnation.node, into });
        cx.expect(from.incarnation.node);
        cx.effects.push(Effect::Download { transfer, from, copy, into });
    }

    pub fn on_downloaded(
        &mut self,
        transfer: TransferId,
        result: Result<(), DownloadError>,
        shelf: &mut Shelf,
        cx: &mut Context,
    ) {
        let Download { copy, from, into } = self.downloads.remove(&transfer).expect("a download ends once");
        if result == Err(DownloadError::Corrupt) {
            cx.send(from, Message::Doubt(copy));
        }
        if result.is_err() {
            return self.download(copy, into, shelf, cx);
        }
        let owner = copy.result.owner.node;
        if shelf.copies.get(copy).is_none() && !cx.roster.is_dead(owner) {
            shelf.extents.pin(into);
            shelf.insert(copy, into, Kind::Cached, self.pending[&copy].job);
            cx.send(owner, Message::Copied(copy));
        }
        self.deliver(copy, into, shelf, cx);
    }

    pub fn refuse(&mut self, copy: CopyId, why: Unavailable, cx: &mut Context) {
        for taker in self.take(copy) {
            cx.signal(Signal::Acquired { taker, extent: Err(why.clone()) });
        }
    }

    pub fn abort_from(&self, mut is_lost: impl FnMut(NodeId) -> bool, cx: &mut Context) {
        let stuck = self.downloads.iter().filter(|(_, download)| is_lost(download.from));
        cx.effects.extend(stuck.map(|(&transfer, _)| Effect::Abort(transfer)));
    }

    pub fn tick(&mut self, cx: &mut Context) {
        for taker in self.disappointed.drain(..) {
            cx.signal(Signal::Acquired { taker, extent: Err(Unavailable::NoSource) });
        }
        self.downloads.values().for_each(|download| cx.expect(download.from));
    }

    pub fn is_waiting(&self) -> bool {
        !self.pending.is_empty() || !self.disappointed.is_empty()
    }

    pub fn sizes(&self) -> Sizes {
        vec![("arrivals", self.pending.len()), ("downloads", self.downloads.len())]
    }

    /// Ends the caller's pin, having given each taker one.
    fn deliver(&mut self, copy: CopyId, extent: Extent, shelf: &mut Shelf, cx: &mut Context) {
        for taker in self.take(copy) {
            shelf.extents.pin(extent);
            cx.signal(Signal::Acquired { taker, extent: Ok(extent) });
        }
        shelf.extents.unpin(extent);
    }

    fn disappoint(&mut self, copy: CopyId) {
        let takers = self.take(copy);
        self.disappointed.extend(takers);
    }

    fn take(&mut self, copy: CopyId) -> SmallVec<[Taker; 1]> {
        self.pending.remove(&copy).map(|arrival| arrival.takers).unwrap_or_default()
    }
}
