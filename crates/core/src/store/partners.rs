//! Keeping a silent driver's [irreplaceable](super::irreplaceable) copies on two machines, which that driver cannot see to.
//!
//! **Each node that has such a copy makes sure that its *partner*, the node with the other copy, is alive and on another machine.**
//! If not, it has another node fetch the copy as an [heir](super::heirs) would, and keeps its own.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Store;
use super::copies::Cursor;
use super::heirs::{Transfer, machine_of};
use crate::context::Context;
use crate::timing::ORPHANS_KEPT_FOR;
use crate::{CopyId, NodeId, OwnerId, Time};

const REVIEW_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Review {
    /// The owners whose copies have yet to be looked at, and when those copies expire.
    passes: BTreeMap<OwnerId, (Cursor, Time)>,
    next_at: Time,
}

impl Store {
    /// Begins a review if one is due. It covers the drivers that have had a verdict, and those that the head reports as silent.
    pub fn review_partners(&mut self, is_silent: impl Fn(NodeId) -> bool, now: Time) {
        if now < self.review.next_at || !self.review.passes.is_empty() {
            return;
        }
        let reported = self.owners().filter(|it| is_silent(it.node)).map(|it| (it, now + ORPHANS_KEPT_FOR));
        let owners = reported.chain(self.irreplaceable.silent_owners());
        self.review.passes = owners.map(|(owner, expiry)| (owner, (Cursor::default(), expiry))).collect();
    }

    /// Looks at one copy. Returns false if there is none, or if enough are on their way.
    pub(super) fn review_next(&mut self, cx: &mut Context) -> bool {
        let Some(mut pass) = self.review.passes.first_entry().filter(|_| !self.heirs.is_busy()) else {
            return false;
        };
        let (owner, (cursor, expiry)) = (*pass.key(), pass.get_mut());
        let expiry = *expiry;
        if let Some(copy) = self.objects.copies.next_irreplaceable_of(owner, cursor) {
            self.find_partner(copy, expiry, cx);
        } else {
            pass.remove();
            self.review.next_at = cx.now + REVIEW_EVERY;
        }
        true
    }

    fn find_partner(&mut self, copy: CopyId, expiry: Time, cx: &mut Context) {
        let (me, partner) = (cx.me.node, self.live_partner(copy, cx));
        let is_apart = |node| machine_of(node, cx) != machine_of(me, cx);
        // Of two nodes on one machine, only one looks for a third.
        if partner.is_some_and(|it| is_apart(it) || it < me) || !self.can_offer(copy) {
            return;
        }
        if let Some(heir) = self.heirs.choose(copy, partner, cx)
            && (partner.is_none() || is_apart(heir.node))
        {
            self.ask_heir(heir, copy, Transfer::Share, expiry, cx);
        }
    }

    pub(super) fn live_partner(&self, copy: CopyId, cx: &Context) -> Option<NodeId> {
        self.objects.copies.partner(copy).filter(|&it| it != cx.me.node && cx.roster.peer(it).is_some())
    }

    /// This node has the copy too. An owner that is back may have named another partner meanwhile, which then stands.
    pub(super) fn on_shared(&mut self, heir: NodeId, copy: CopyId, cx: &Context) {
        if self.live_partner(copy, cx).is_none_or(|it| machine_of(it, cx) == machine_of(cx.me.node, cx)) {
            self.objects.copies.mark_irreplaceable(copy, Some(heir));
        }
    }
}
