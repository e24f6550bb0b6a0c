//! What must hold at every step. It sees what etcd does, what heads say and what nodes have heard, and nothing inside a head.

use std::collections::{BTreeMap, BTreeSet};

use tenure_core::election::{Batch, Change, DOUBT_LIMIT, Revision};
use tenure_core::*;

use crate::etcd::Etcd;
use crate::host::Term;
use crate::machine::Machine;

#[derive(Default)]
pub struct Oracle {
    /// Every term so far, with its head and when etcd began it.
    pub terms: BTreeMap<Revision, (usize, Time)>,
    /// The nodes that have ever been paused or cut off. No other may be declared dead.
    pub afflicted: BTreeSet<NodeId>,
    /// Each verdict that etcd has taken, and in which term it first did.
    verdicts: BTreeMap<Incarnation, Revision>,
    /// Those that a head has since saved as alive, and in which term. The verdict goes when that term prunes it.
    withdrawing: BTreeMap<Incarnation, Revision>,
    /// The term that last withdrew each verdict. An earlier head may still be speaking, to nodes that have left it.
    withdrawn: BTreeMap<Incarnation, Revision>,
    /// A write that was sent again may land twice, and the second time after its verdict has been withdrawn.
    batches: BTreeSet<Batch>,
    horizon: Horizon,
}

impl Oracle {
    pub fn on_change(&mut self, head: usize, change: &Change, etcd: &Etcd, machines: &[Machine], now: Time) {
        let term = etcd.term().expect("nothing is written before the first claim");
        let (leader, _) = *self.terms.entry(term).or_insert((head, now));
        match change {
            Change::Challenge | Change::Claim(_) => return,
            _ => assert_eq!(head, leader, "two heads give verdicts: {change:?} in {term:?}"),
        }
        if let Change::Append(batch, records) = change {
            assert_eq!(batch.term, term, "a term that is over gives verdicts");
            if self.batches.insert(*batch) {
                records.iter().for_each(|record| self.on_saved(record, term));
            }
        }
        if let Change::Prune(_) = change {
            self.on_pruned(term, machines);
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
                let is_saved = saved_in.is_some()
                    || self.horizon.covers(*incarnation)
                    || self.withdrawn.get(incarnation).is_some_and(|&term| term > by.began_at);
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
            RosterRecord::Line(Member { peer: Peer { incarnation, .. }, .. }) => {
                if self.verdicts.contains_key(incarnation) {
                    self.withdrawing.insert(*incarnation, term);
                }
            }
        }
    }

    /// A head may withdraw a verdict, but only one that no node has heard.
    fn on_pruned(&mut self, term: Revision, machines: &[Machine]) {
        for (back, _) in std::mem::take(&mut self.withdrawing).into_iter().filter(|&(_, by)| by == term) {
            let is_heard = machines.iter().any(|machine| machine.buried.contains(&back));
            assert!(!is_heard, "the verdict on {back:?} is withdrawn after a node has heard it");
            self.verdicts.remove(&back);
            self.withdrawn.insert(back, term);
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
