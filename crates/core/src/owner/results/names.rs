//! Promise 2 for a name that is loaded while its owner is out of reach.
//!
//! Such a load gives up on the owner, and returns a handle whose hold is still on its way. The program may then rightly
//! let go of the original. A load gives up only if it has no head that vouches for the owner. So a named result that loses
//! its last hold while the owner has no head, or the head reports a silent driver, is retained, on disk, until those
//! holds have had time to arrive.
//!
//! A name still keeps nothing alive for a load that reaches the owner. A hold is granted only once some load has given up.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Entry, Results};
use crate::context::Services;
use crate::owner::seq_map::SeqSet;
use crate::owner::timers::Timers;
use crate::timing::{LONGEST_CUT, PARK_AFTER};
use crate::{Seq, Time};

/// A value that has not reached the disk by then is let go. The disk is probably full.
const PARK_WITHIN: Duration = PARK_AFTER.saturating_mul(3);

#[derive(Clone, Debug, Default)]
pub(super) struct Names {
    is_awaiting_holds: bool,
    /// The results that have a name, until they are swept.
    named: SeqSet,
    /// Those that were swept while holds were awaited. Each is retained once, since the time given.
    kept: BTreeMap<Seq, Time>,
    /// Those of either kind for which a load has given up.
    claimed: SeqSet,
    expiry: Timers<Seq>,
}

impl Results {
    pub fn on_named(&mut self, seq: Seq) {
        if self.is_held(seq) {
            self.names.named.insert(seq);
        }
    }

    pub fn forget_name(&mut self, seq: Seq) {
        self.names.named.remove(seq);
    }

    /// A load of the name has returned without waiting to be listed.
    pub fn on_claimed(&mut self, seq: Seq) {
        if self.names.named.contains(seq) || self.names.kept.contains_key(&seq) {
            self.names.claimed.insert(seq);
        }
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
        if self.names.kept.get(&seq).is_some_and(|&since| now - since >= after) {
            self.names.kept.remove(&seq);
            self.names.claimed.remove(seq);
            self.on_named(seq);
            self.unretain(seq);
        }
    }

    /// Nothing holds the result. One with other owners' handles inside is not kept, since those owners would free them.
    pub(super) fn keep_if_named(&mut self, seq: Seq, services: &Services) {
        let is_new = self.names.named.remove(seq) && !self.names.kept.contains_key(&seq);
        let is_wanted = is_new && self.names.is_awaiting_holds && self.borrowed_within(seq).is_empty();
        if is_wanted && self.has_room_to_keep(seq, services) {
            let now = services.cx.now;
            self.retain(seq);
            self.names.kept.insert(seq, now);
            self.names.expiry.push(now + LONGEST_CUT, seq);
        }
        // A rebuild would repeat its task's side effects. One that was pending comes here again when it has its value.
        if self.names.kept.contains_key(&seq) {
            self.entry(seq).stored_mut().into_iter().for_each(|stored| stored.is_spared = true);
        } else {
            self.names.claimed.remove(seq);
        }
    }

    /// A store drops a task's unheld output when it needs the room, but never a value with no recipe. So those share
    /// the budget of the values that recipes need, or names would fill the disk.
    fn has_room_to_keep(&self, seq: Seq, services: &Services) -> bool {
        let size = self.get(seq).and_then(Entry::stored).map_or(0, |stored| stored.size);
        self.task_of(seq).is_some() || self.retained_bytes() + size <= services.store.budget_bytes() / 8
    }
}
