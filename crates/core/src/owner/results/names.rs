//! Promise 2 for a name that is loaded while its owner is out of reach.
//!
//! Such a load gives up on the owner, and returns a handle whose hold is still on its way. The program may then rightly
//! let go of the original. No load gives up while a head vouches for the owner. So a named result that loses its last
//! hold when no head does is retained, on disk, until those holds have had time to arrive.

use super::Results;
use crate::owner::seq_map::SeqSet;
use crate::owner::timers::Timers;
use crate::timing::LONGEST_CUT;
use crate::{Seq, Time};

#[derive(Clone, Debug, Default)]
pub(super) struct Names {
    is_awaiting_holds: bool,
    /// The results that have a name, until they are swept.
    named: SeqSet,
    /// Those that were swept while holds were awaited. Each is retained once.
    kept: SeqSet,
    expiry: Timers<Seq>,
}

impl Results {
    pub fn on_named(&mut self, seq: Seq) {
        if self.is_held(seq) {
            self.names.named.insert(seq);
        }
    }

    /// If so, a node may be listed for it though nothing holds it.
    pub fn awaits_late_hold(&self, seq: Seq) -> bool {
        let Names { is_awaiting_holds, named, kept, .. } = &self.names;
        kept.contains(seq) || (*is_awaiting_holds && named.contains(seq))
    }

    pub fn await_late_holds(&mut self, is_awaiting: bool) {
        self.names.is_awaiting_holds = is_awaiting;
        if !is_awaiting {
            self.expire_names(Time { micros: u64::MAX });
        }
    }

    pub fn expire_names(&mut self, now: Time) {
        while let Some(seq) = self.names.expiry.pop_due(now) {
            self.names.kept.remove(seq);
            self.on_named(seq);
            self.unretain(seq);
        }
    }

    /// Nothing holds the result. One with other owners' handles inside is not kept, since those owners would free them.
    pub(super) fn keep_if_named(&mut self, seq: Seq, now: Time) {
        let was_named = self.names.named.remove(seq);
        if was_named
            && self.names.is_awaiting_holds
            && self.borrowed_within(seq).is_empty()
            && self.names.kept.insert(seq)
        {
            self.retain(seq);
            self.names.expiry.push(now + LONGEST_CUT, seq);
            // A rebuild would repeat its task's side effects.
            self.entry(seq).stored_mut().into_iter().for_each(|stored| stored.is_spared = true);
        }
    }
}
