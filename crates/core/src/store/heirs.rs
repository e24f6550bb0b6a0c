//! Handing a silent driver's [irreplaceable](super::irreplaceable) copies to other nodes, when this one drains or needs the room.
//!
//! The owner cannot choose an heir, so this node does. **It removes its copy only once the heir has one**, and looks for the heir
//! on another machine than its *partner's*, which is the node with the other copy.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use smallvec::smallvec;

use super::copies::{Cursor, Kind};
use super::{Store, irreplaceable};
use crate::context::Context;
use crate::signal::Taker;
use crate::timing::ORPHANS_KEPT_FOR;
use crate::{
    CopyId, Extent, Handover, HeirAnswer, Incarnation, IrreplaceableMessage, Location, Message, NodeId, Peer,
    Time, Verdict,
};

/// No more is asked for while this much is on its way.
const COPIES_IN_FLIGHT: usize = 256;
const BYTES_IN_FLIGHT: u64 = 64 << 20;

/// Heirs are chosen among this many nodes at a time.
const CANDIDATES: usize = 64;

/// A node that has refused a copy is not asked for another for this long.
const NODE_REST: Duration = Duration::from_secs(2);

/// What becomes of this node's copy once the heir has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Transfer {
    Move,
    /// It stays, and the heir is its new [partner](super::partners).
    Share,
}

#[derive(Clone, Copy, Debug)]
struct Request {
    heir: Incarnation,
    size: u64,
    transfer: Transfer,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Heirs {
    /// The copies that other nodes have been asked to take.
    asked: BTreeMap<CopyId, Request>,
    /// They are worked out at most once in a tick.
    candidates: Option<Vec<Peer>>,
    /// The nodes that are not asked, and until when.
    resting: BTreeMap<NodeId, Time>,
    /// The copies that this node is fetching as an heir, and who has asked for that.
    incoming: BTreeMap<CopyId, (NodeId, Handover)>,
}

impl Heirs {
    /// This node has outlived a verdict, so its requests will get no answers.
    pub fn forget_requests(&mut self) {
        self.asked.clear();
    }

    /// A node that falls silent counts as having refused.
    pub fn tick(&mut self, cx: &mut Context) {
        self.resting.retain(|_, until| *until > cx.now);
        self.asked.retain(|_, it| cx.roster.is_alive(it.heir) && !cx.suspicion.is_suspect(it.heir.node));
        self.asked.values().for_each(|it| cx.expect(it.heir.node));
        self.candidates = None;
    }

    fn bytes_in_flight(&self) -> u64 {
        self.asked.values().map(|it| it.size).sum()
    }

    pub fn is_busy(&self) -> bool {
        self.asked.len() >= COPIES_IN_FLIGHT || self.bytes_in_flight() >= BYTES_IN_FLIGHT
    }

    pub fn choose(&mut self, copy: CopyId, partner: Option<NodeId>, cx: &Context) -> Option<Incarnation> {
        let candidates = self.candidates.take().unwrap_or_else(|| self.candidates(cx));
        best_of(self.candidates.insert(candidates), copy, partner, cx)
    }

    /// Each node starts from another place, which spreads the copies over the fleet.
    fn candidates(&self, cx: &Context) -> Vec<Peer> {
        let (me, runners) = (cx.me.node, || cx.roster.live_runners());
        let ring = runners().filter(|&node| node > me).chain(runners().filter(|&node| node < me));
        let fit = ring.filter(|node| !self.resting.contains_key(node) && !cx.suspicion.is_suspect(*node));
        fit.filter_map(|node| cx.roster.peer(node)).take(CANDIDATES).collect()
    }
}

pub(super) fn machine_of(node: NodeId, cx: &Context) -> Option<IpAddr> {
    cx.roster.peer(node).map(|peer| peer.address.ip())
}

/// The partner is the last resort, since the two copies then become one. This machine's other nodes may be about to drain too.
fn best_of(candidates: &[Peer], copy: CopyId, partner: Option<NodeId>, cx: &Context) -> Option<Incarnation> {
    let own_machine = machine_of(cx.me.node, cx);
    let partners_machine = partner.and_then(|it| machine_of(it, cx));
    let rank = |peer: &&Peer| {
        let (node, machine) = (peer.incarnation.node, Some(peer.address.ip()));
        let order = FxBuildHasher.hash_one((machine, copy));
        // The partner may be choosing at the same time, so the two go through the machines in opposite orders.
        let order = if Some(cx.me.node) < partner { order } else { !order };
        let spread = FxBuildHasher.hash_one((node, copy));
        (Some(node) == partner, machine == partners_machine, machine == own_machine, order, spread)
    };
    candidates
        .iter()
        .filter(|it| cx.roster.is_alive(it.incarnation))
        .min_by_key(rank)
        .map(|peer| peer.incarnation)
}

fn send(to: NodeId, message: IrreplaceableMessage, cx: &mut Context) {
    cx.send(to, Message::Irreplaceable(message));
}

impl Store {
    /// Asks other nodes to take the next copies.
    pub(super) fn find_heirs(&mut self, cx: &mut Context) {
        let (mut count, mut bytes) = (self.heirs.asked.len(), self.heirs.bytes_in_flight());
        for (owner, expiry) in self.irreplaceable.silent_owners().collect::<Vec<_>>() {
            let mut cursor = Cursor::default();
            while count < COPIES_IN_FLIGHT
                && bytes < BYTES_IN_FLIGHT
                && let Some(copy) = self.objects.copies.next_irreplaceable_of(owner, &mut cursor)
            {
                if !self.can_offer(copy) {
                    continue;
                }
                count += 1;
                bytes += self.objects.copies.get(copy).expect("it was just found").extent.len;
                if let Some(heir) = self.heirs.choose(copy, self.objects.copies.partner(copy), cx) {
                    self.ask_heir(heir, copy, Transfer::Move, expiry, cx);
                }
            }
        }
    }

    pub(super) fn can_offer(&self, copy: CopyId) -> bool {
        !self.heirs.asked.contains_key(&copy) && !self.objects.is_stuck(copy)
    }

    pub(super) fn ask_heir(
        &mut self,
        heir: Incarnation,
        copy: CopyId,
        transfer: Transfer,
        expiry: Time,
        cx: &mut Context,
    ) {
        let found = self.objects.copies.get(copy).expect("it is here");
        let (size, job, kept_for_ms) = (found.extent.len, found.job, (expiry - cx.now).as_millis() as u32);
        let partner = match transfer {
            Transfer::Move => self.objects.copies.partner(copy),
            Transfer::Share => Some(cx.me.node),
        };
        self.heirs.asked.insert(copy, Request { heir, size, transfer });
        let handover = Handover { copy, size, job, partner, kept_for_ms };
        send(heir.node, IrreplaceableMessage::HandOver(handover.into()), cx);
    }

    /// Removes the copy, and tells its partner who has one instead.
    fn leave_to(&mut self, heir: NodeId, copy: CopyId, cx: &mut Context) {
        if let Some(partner) = self.live_partner(copy, cx) {
            send(partner, IrreplaceableMessage::Mark { copy, partner: Some(heir) }, cx);
        }
        self.objects.remove(copy);
    }

    pub fn on_heir_answered(&mut self, heir: NodeId, copy: CopyId, answer: HeirAnswer, cx: &mut Context) {
        let Some(&Request { transfer, .. }) = self.heirs.asked.get(&copy).filter(|it| it.heir.node == heir)
        else {
            return;
        };
        self.heirs.asked.remove(&copy);
        match answer {
            HeirAnswer::Refused => {
                self.heirs.resting.insert(heir, cx.now + NODE_REST);
                self.heirs.candidates = None;
            }
            _ if !self.objects.copies.is_irreplaceable(copy) => {}
            _ if transfer == Transfer::Share => self.on_shared(heir, copy, cx),
            // An owner that is back may have come to rely on this copy.
            _ if cx.roster.peer(copy.result.owner.node).is_some() => {}
            HeirAnswer::Taken => self.leave_to(heir, copy, cx),
            HeirAnswer::IsPartner => self.objects.copies.mark_irreplaceable(copy, Some(heir)),
        }
    }

    /// A node that has yet to hear of the owner's verdict refuses unless the sender keeps its copy, and is asked again later.
    pub fn on_handed_over(&mut self, from: NodeId, handover: Handover, is_draining: bool, cx: &mut Context) {
        let Handover { copy, size, job, partner, .. } = handover;
        let can_take = !is_draining
            && (partner == Some(from) || cx.roster.peer(copy.result.owner.node).is_none())
            && !self.heirs.asked.contains_key(&copy)
            && (self.has(copy) || self.has_room_to_spare(size, cx));
        let is_coming = self.heirs.incoming.contains_key(&copy);
        if can_take
            && partner != Some(cx.me.node)
            && (is_coming || self.objects.copies.is_irreplaceable(copy))
        {
            return send(from, IrreplaceableMessage::Answer(copy, HeirAnswer::IsPartner), cx);
        }
        if !can_take || is_coming {
            return send(from, IrreplaceableMessage::Answer(copy, HeirAnswer::Refused), cx);
        }
        self.heirs.incoming.insert(copy, (from, handover));
        let location = Location::new(copy, size, job, smallvec![from]);
        if let Some(extent) = self.acquire(&location, Taker::Heir(copy), cx) {
            self.on_inherited(copy, Some(extent), cx);
        }
    }

    /// Keeps the copy if it has come, and answers the node that is handing it over. Ends the caller's pin.
    pub fn on_inherited(&mut self, copy: CopyId, extent: Option<Extent>, cx: &mut Context) {
        let (from, handover) = self.heirs.incoming.remove(&copy).expect("it was being fetched");
        if cx.roster.get(copy.result.owner.node).is_some_and(|it| it.verdict == Some(Verdict::Gone)) {
            self.objects.remove(copy);
        }
        // Two nodes that each relied on the other's copy would remove both.
        let is_taken = extent.is_some() && self.has(copy) && !self.heirs.asked.contains_key(&copy);
        if self.has(copy) {
            let owner = copy.result.owner;
            self.objects.copies.mark_irreplaceable(copy, handover.partner);
            if cx.roster.peer(owner.node).is_some() {
                irreplaceable::report(copy, &mut self.objects, cx);
            } else {
                let kept_for = Duration::from_millis(handover.kept_for_ms.into()).min(ORPHANS_KEPT_FOR);
                self.irreplaceable.keep_until(owner, cx.now + kept_for);
                self.objects.copies.set_kind(copy, Kind::Orphan);
                self.to_disk.add(copy, cx.now);
            }
        }
        extent.into_iter().for_each(|extent| self.unpin(extent));
        let answer = if is_taken { HeirAnswer::Taken } else { HeirAnswer::Refused };
        send(from, IrreplaceableMessage::Answer(copy, answer), cx);
    }
}
