//! Promise 2 for a name that is loaded while its owner is out of reach.
//!
//! Such a load gives up on the owner, and returns a handle whose hold is still on its way. The program may then rightly
//! let go of the original. The owner knows when a load may give up on it: it has no head, the head says that it may be
//! missed, or a driver is away after its verdict. A named result that loses its last hold then is retained, on disk,
//! until those holds have had time to arrive. Other owners' results inside it count as named, and as loaded when it is.
//!
//! A name still keeps nothing alive for a load that reaches the owner. A hold is granted only once some load has given up.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Results;
use crate::context::Services;
use crate::owner::seq_map::SeqSet;
use crate::owner::timers::Timers;
use crate::timing::{LONGEST_CUT, PARK_AFTER};
use crate::{Message, Seq, Time};

/// A value that has not reached the disk by then is let go. The disk is probably full.
const PARK_WITHIN: Duration = PARK_AFTER.saturating_mul(3);

#[derive(Clone, Debug, Default)]
pub(super) struct Names {
    is_awaiting_holds: bool,
    /// The results that have a name, until they are swept.
    named: SeqSet,
    /// Those that were swept while holds were awaited. Each is retained once.
    kept: BTreeMap<Seq, Kept>,
    /// The sum of their sizes, and the largest that there has been since none was kept.
    bytes: u64,
    largest_bytes: u64,
    /// Those of either kind for which a load has given up.
    claimed: SeqSet,
    expiry: Timers<Seq>,
}

#[derive(Clone, Copy, Debug)]
struct Kept {
    since: Time,
    /// What no store could drop: about the size of the values with no recipe that it is or contains.
    bytes: u64,
}

impl Results {
    pub fn on_named(&mut self, seq: Seq) {
        if self.is_held(seq) {
            self.names.named.insert(seq);
        }
    }

    /// A load of the name has returned without waiting to be listed.
    pub fn on_claimed(&mut self, seq: Seq, services: &mut Services) {
        let is_kept = self.names.kept.contains_key(&seq);
        let is_first = (is_kept || self.names.named.contains(seq)) && self.names.claimed.insert(seq);
        if is_first && is_kept {
            self.claim_inner(seq, services);
        }
    }

    /// If their owners have not kept them, they are then refused as stale names, which costs no worker.
    fn claim_inner(&self, seq: Seq, Services { borrows, cx, .. }: &mut Services) {
        self.borrowed_within(seq).into_iter().for_each(|handle| borrows.note_unconfirmed(handle, cx));
    }

    /// If so, a node may be listed for it though nothing holds it.
    pub fn awaits_late_hold(&self, seq: Seq) -> bool {
        let Names { is_awaiting_holds, named, kept, claimed, .. } = &self.names;
        claimed.contains(seq) && (kept.contains_key(&seq) || (*is_awaiting_holds && named.contains(seq)))
    }

    pub fn await_late_holds(&mut self, is_awaiting: bool) {
        self.names.is_awaiting_holds = is_awaiting;
        if !is_awaiting {
            self.expire_names(Time { micros: u64::MAX });
        }
    }

    pub fn expire_names(&mut self, now: Time) {
        while let Some(seq) = self.names.expiry.pop_due(now) {
            self.stop_keeping(seq, LONGEST_CUT, now);
        }
    }

    /// An unheld value is still in shared memory. Promise 3 allows one that is kept only for its name a few tries.
    pub(super) fn on_not_parked(&mut self, seq: Seq, now: Time) {
        self.stop_keeping(seq, PARK_WITHIN, now);
    }

    fn stop_keeping(&mut self, seq: Seq, after: Duration, now: Time) {
        let Some(&kept) = self.names.kept.get(&seq).filter(|kept| now - kept.since >= after) else { return };
        self.names.kept.remove(&seq);
        self.names.bytes -= kept.bytes;
        if self.names.kept.is_empty() {
            self.names.largest_bytes = 0;
        }
        self.names.claimed.remove(seq);
        self.on_named(seq);
        self.unretain(seq);
    }

    /// Nothing holds the result, but it has yet to let go of the handles inside it.
    pub(super) fn keep_if_named(&mut self, seq: Seq, services: &mut Services) {
        let is_new = self.names.named.remove(seq) && !self.names.kept.contains_key(&seq);
        if is_new && self.names.is_awaiting_holds {
            self.keep_if_room(seq, services);
        }
        if !self.names.kept.contains_key(&seq) {
            self.names.claimed.remove(seq);
            return;
        }
        // A rebuild would repeat its task's side effects. One that was pending comes here again when it has its value.
        self.entry(seq).stored_mut().into_iter().for_each(|stored| stored.is_spared = true);
        for handle in self.borrowed_within(seq) {
            services.cx.send(handle.owner.node, Message::Named(handle));
        }
        if self.names.claimed.contains(seq) {
            self.claim_inner(seq, services);
        }
    }

    /// A store drops a task's unheld output when it needs the room, but never a value with no recipe. So all of those
    /// but the largest must fit in an eighth of the store, or names would fill the disk.
    fn keep_if_room(&mut self, seq: Seq, services: &Services) {
        let entry = self.entry(seq);
        let size = u64::from(entry.kept_bytes) + entry.stored().map_or(0, |stored| stored.size);
        let (since, bytes) = (services.cx.now, if entry.output.is_none() { size } else { 0 });
        let largest_bytes = self.names.largest_bytes.max(bytes);
        if self.names.bytes + bytes <= largest_bytes + services.store.budget_bytes() / 8 {
            (self.names.bytes, self.names.largest_bytes) = (self.names.bytes + bytes, largest_bytes);
            self.names.kept.insert(seq, Kept { since, bytes });
            self.names.expiry.push(since + LONGEST_CUT, seq);
            self.retain(seq);
        }
    }

    pub(super) fn bytes_kept_for_names(&self) -> u64 {
        self.names.bytes
    }
}
