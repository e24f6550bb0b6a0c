//! Emptying the store of a node that is draining.
//!
//! Each copy is offered to its owner, who finds it a new home and then frees it here. So the owner never
//! believes that a value is lost.
//!
//! An offer that comes to nothing is made again, and the owner then names another heir. But a second heir shares this
//! node's link with the first. So that is done only when the link is not what the offer waits for: when nothing is
//! moving, or when the link has shown that it could have sent all that is on offer many times over.

use std::time::Duration;

use super::copies::Copies;
use super::object_table::ObjectTable;
use crate::context::Context;
use crate::timing::{FAR_SLOWER, HICCUP};
use crate::wire::prorate;
use crate::{CopyId, Map, Message, NodeId, Set, Time, TransferId};

/// This many are on offer at a time. Each owner has an equal share, so that one which does not answer holds up no other.
const WINDOW: usize = 512;
/// No offer is made again sooner than this.
const OFFER_AGAIN_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Handover {
    offered: Map<CopyId, Offer>,
    /// The running uploads of copies that are on offer.
    uploads: Set<TransferId>,
    /// When one of those was last running, or a copy that had been sent was freed.
    moved: Time,
    pace: Option<Pace>,
    /// The nodes whose processes are plainly gone, though there is no head to give a verdict. One that is heard again is struck off.
    pub ended: Set<NodeId>,
}

#[derive(Clone, Copy, Debug)]
struct Offer {
    since: Time,
    size: u64,
    /// A copy may be freed without being sent, which says nothing about the link.
    was_sent: bool,
}

/// How fast copies have been sent and freed, since the first offer or the last that had to be made again.
#[derive(Clone, Copy, Debug)]
struct Pace {
    since: Time,
    bytes: u64,
    /// The best average so far, in bytes and the time that they took.
    best: Option<(u64, Duration)>,
}

impl Pace {
    fn on_sent(&mut self, size: u64, now: Time) {
        self.bytes += size;
        // A link may let a short burst through far faster than it can go on.
        let took = (now - self.since).max(HICCUP);
        if self.time_for(self.bytes).is_none_or(|at_best| took < at_best) {
            self.best = Some((self.bytes, took));
        }
    }

    fn time_for(&self, bytes: u64) -> Option<Duration> {
        self.best.map(|(sent, took)| prorate(took, bytes, sent.max(1)))
    }
}

impl Handover {
    /// Returns whether all is handed over. A local owner's copies stay, since they end with it. So do those of an owner that has ended.
    pub fn advance(&mut self, objects: &ObjectTable, withheld: &Set<CopyId>, cx: &mut Context) -> bool {
        let copies = &objects.copies;
        self.note_progress(copies, cx.now);
        self.withdraw_stuck(cx.now);
        self.ended.retain(|&node| cx.suspicion.is_suspect(node));
        self.offered.retain(|copy, _| !self.ended.contains(&copy.result.owner.node));
        let mut on_offer: Map<_, _> = copies
            .owners()
            .filter(|it| it.node != cx.me.node && !self.ended.contains(&it.node))
            .map(|it| (it, 0))
            .collect();
        // A copy that the disk cannot read must not keep the others waiting.
        self.offered
            .keys()
            .filter(|&&copy| !objects.is_stuck(copy))
            .for_each(|copy| *on_offer.entry(copy.result.owner).or_default() += 1);
        let half_share = (WINDOW / 2).div_ceil(on_offer.len().max(1));
        for (owner, _) in on_offer.into_iter().filter(|&(_, count)| count <= half_share) {
            let offered = &self.offered;
            let unoffered = |is_stuck| {
                copies.of_owner(owner).filter(move |copy| {
                    !offered.contains_key(copy)
                        && !withheld.contains(copy)
                        && objects.is_stuck(*copy) == is_stuck
                })
            };
            // Those go last, or their repeated offers could take every turn.
            for copy in unoffered(false).chain(unoffered(true)).take(half_share).collect::<Vec<_>>() {
                let size = copies.get(copy).expect("it was just found").extent.len;
                self.offered.insert(copy, Offer { since: cx.now, size, was_sent: false });
                self.pace.get_or_insert(Pace { since: cx.now, bytes: 0, best: None });
                cx.send(copy.result.owner.node, Message::Offer(copy));
            }
        }
        self.offered.is_empty()
    }

    pub fn on_upload_wanted(&mut self, transfer: TransferId, copy: CopyId) {
        if let Some(offer) = self.offered.get_mut(&copy) {
            offer.was_sent = true;
            self.uploads.insert(transfer);
        }
    }

    pub fn on_upload_ended(&mut self, transfer: TransferId, now: Time) {
        if self.uploads.remove(&transfer) {
            self.moved = now;
        }
    }

    fn note_progress(&mut self, copies: &Copies, now: Time) {
        let freed = self.offered.extract_if(|&copy, _| copies.get(copy).is_none());
        for (_, offer) in freed.filter(|(_, offer)| offer.was_sent) {
            self.pace.iter_mut().for_each(|pace| pace.on_sent(offer.size, now));
            self.moved = now;
        }
    }

    fn withdraw_stuck(&mut self, now: Time) {
        let needed = if self.uploads.is_empty() && now - self.moved >= OFFER_AGAIN_AFTER {
            Some(Duration::ZERO)
        } else {
            self.pace.and_then(|pace| pace.time_for(self.offered.values().map(|offer| offer.size).sum()))
        };
        let Some(needed) = needed else { return };
        let patience = needed.saturating_mul(FAR_SLOWER).saturating_add(OFFER_AGAIN_AFTER);
        if self.offered.extract_if(|_, offer| now - offer.since >= patience).count() > 0 {
            // It may be the link that has become slower.
            self.pace = None;
        }
    }
}
