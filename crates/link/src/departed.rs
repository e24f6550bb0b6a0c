//! The incarnations that have died lately, whose calls are turned away at the door.
//!
//! It only saves work: the core drops what the dead say, however long ago they died.

use std::time::Instant;

use rustc_hash::FxHashMap;
use tenure_core::timing::REMEMBRANCE;
use tenure_core::{Incarnation, NodeId};

#[derive(Default)]
pub(crate) struct Departed {
    /// The latest dead incarnation of each node, and when that was learnt. The earlier ones are dead too.
    latest: FxHashMap<NodeId, (u32, Instant)>,
}

impl Departed {
    pub(crate) fn add(&mut self, dead: Incarnation, now: Instant) {
        // Sweeping instead of growing costs the same as growing.
        if self.latest.len() == self.latest.capacity() {
            self.latest.retain(|_, (_, learnt)| now - *learnt < REMEMBRANCE);
            self.latest.reserve(self.latest.len());
        }
        let (number, learnt) = self.latest.entry(dead.node).or_insert((dead.number, now));
        (*number, *learnt) = (dead.number.max(*number), now);
    }

    pub(crate) fn contains(&self, incarnation: Incarnation) -> bool {
        self.latest.get(&incarnation.node).is_some_and(|&(latest, _)| incarnation.number <= latest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_lately_dead_take_up_room() {
        let (mut departed, start) = (Departed::default(), Instant::now());
        let incarnation =
            |node: u32| Incarnation { number: 1, ..Incarnation::unassigned(NodeId(node.into())) };
        (0..10_000).for_each(|nth| departed.add(incarnation(nth), start + REMEMBRANCE / 10 * nth));
        assert!((9_991..10_000).all(|nth| departed.contains(incarnation(nth))));
        assert!(departed.latest.len() < 100);
    }
}
