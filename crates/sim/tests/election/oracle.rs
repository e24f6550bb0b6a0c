//! What must hold at every step. It sees what etcd does and what heads say, and nothing inside them.

use std::collections::{BTreeMap, BTreeSet};

use tenure_core::election::{Change, DOUBT_LIMIT, Revision};
use tenure_core::*;

use crate::etcd::Etcd;
use crate::host::Term;

#[derive(Default)]
pub struct Oracle {
    /// Every term so far, with its head and when etcd began it.
    pub terms: BTreeMap<Revision, (usize, Time)>,
    /// The nodes that have ever been paused or cut off. No other may be declared dead.
    pub afflicted: BTreeSet<NodeId>,
    /// Each verdict that etcd has taken, and in which term it first did.
    verdicts: BTreeMap<Incarnation, Revision>,
    horizon: Horizon,
}

impl Oracle {
    pub fn on_change(&mut self, head: usize, change: &Change, etcd: &Etcd, now: Time) {
        let term = etcd.term().expect("nothing is written before the first claim");
        let (leader, _) = *self.terms.entry(term).or_insert((head, now));
        match change {
            Change::Challenge | Change::Claim(_) => return,
            _ => assert_eq!(head, leader, "two heads give verdicts: {change:?} in {term:?}"),
        }
        if let Change::Append(batch, records) = change {
            assert_eq!(batch.term, term, "a term that is over gives verdicts");
            records.iter().for_each(|record| self.on_saved(record, term));
        }
        self.check_saved(etcd.roster());
    }

    /// `rate` is that of the head's clock.
    pub fn on_told(&self, message: &FromHead, by: &Term, rate: f64, now: Time) {
        if let Some((_, (_, replaced))) = self.terms.iter().find(|(term, _)| **term > by.began_at) {
            let lingered = now - by.began.max(*replaced);
            assert!(lingered.mul_f64(rate) <= DOUBT_LIMIT, "a head speaks {lingered:?} after its term");
        }
        let FromHead::Update(RosterUpdate { lines, .. }) = message else { return };
        for Member { peer: Peer { incarnation, .. }, verdict, .. } in lines {
            let saved_in = self.verdicts.get(incarnation);
            if verdict.is_some() {
                let is_saved = saved_in.is_some() || self.horizon.covers(*incarnation);
                assert!(is_saved, "the verdict on {incarnation:?} is told before etcd has it");
            } else {
                assert!(saved_in.is_none_or(|&term| term > by.began_at), "{incarnation:?} is revived");
            }
        }
    }

    fn on_saved(&mut self, record: &RosterRecord, term: Revision) {
        match record {
            RosterRecord::Horizon(horizon) => _ = self.horizon.raise(horizon),
            RosterRecord::Line(Member { peer: Peer { incarnation, .. }, verdict: Some(_), .. }) => {
                assert!(self.afflicted.contains(&incarnation.node), "a false verdict on {incarnation:?}");
                self.verdicts.entry(*incarnation).or_insert(term);
            }
            RosterRecord::Line(_) | RosterRecord::Name(..) => {}
        }
    }

    /// The next head could start from this at any moment.
    fn check_saved(&self, roster: Vec<RosterRecord>) {
        let mut latest = BTreeMap::new();
        for record in roster {
            if let RosterRecord::Line(Member { peer: Peer { incarnation, .. }, verdict, .. }) = record {
                let line = (incarnation, verdict.is_some());
                latest.entry(incarnation.node).and_modify(|it| *it = line.max(*it)).or_insert(line);
            }
        }
        for (incarnation, is_dead) in latest.values() {
            assert!(*is_dead || !self.verdicts.contains_key(incarnation), "etcd revives {incarnation:?}");
        }
        for incarnation in self.verdicts.keys() {
            let is_kept = latest.contains_key(&incarnation.node) || self.horizon.covers(*incarnation);
            assert!(is_kept, "etcd has lost the verdict on {incarnation:?}");
        }
    }
}
