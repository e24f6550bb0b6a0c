//! The weight of the kept values that only recipes need: arguments that were passed by value, dropped `put`s, and
//! results that cannot be rebuilt. They are part of the lineage, and `lineage` keeps them within a budget.
//!
//! The total is exact. Each result's share of it is an estimate, which assumes that every handle will be dropped.

use super::Results;
use crate::owner::lineage::spilled_lineage::is_pack;
use crate::{Map, Seq};

#[derive(Clone, Debug, Default)]
pub(super) struct Retained {
    sizes: Map<Seq, u64>,
    bytes: u64,
}

impl Retained {
    /// Packs are left out. One is made only where a cut would cost more, so no cut would be made to free it.
    pub fn insert(&mut self, seq: Seq, size: u64) {
        if !is_pack(seq) {
            self.bytes = self.bytes + size - self.sizes.insert(seq, size).unwrap_or(0);
        }
    }

    pub fn remove(&mut self, seq: Seq) {
        if self.bytes > 0 {
            self.bytes -= self.sizes.remove(&seq).unwrap_or(0);
        }
    }
}

impl Results {
    pub fn retained_bytes(&self) -> u64 {
        self.retained.bytes
    }

    /// The bytes of kept values that these retained results are or lead to. Each one's are split among its retainers.
    /// A doubted value will be kept too, unless the retainer `is_doubted` itself.
    pub fn kept_share(&self, retained: impl IntoIterator<Item = Seq>, is_doubted: bool) -> u64 {
        let share = |seq| {
            let entry = self.get(seq).expect("it is retained");
            let is_kept = entry.output.is_none() || (entry.is_doubted && !is_doubted);
            let kept = entry.stored().filter(|_| is_kept && !is_pack(seq));
            (u64::from(entry.kept_bytes) + kept.map_or(0, |stored| stored.size)) / u64::from(entry.retains)
        };
        retained.into_iter().map(share).sum()
    }

    pub(super) fn validate_retained(&self) {
        assert_eq!(self.retained.sizes.values().sum::<u64>(), self.retained.bytes);
        for &seq in self.retained.sizes.keys() {
            assert!(self.get(seq).is_some_and(|entry| entry.holds == 0), "{seq:?} is counted as retained");
        }
    }
}
