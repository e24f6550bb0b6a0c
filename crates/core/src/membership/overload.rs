//! Tells an overloaded fleet from failed members, by whether those who are late turn out to be alive.
//!
//! A dead member never answers. On a congested network, or on machines that are short of CPU, many answer late. Silence
//! is then no evidence of failure, and every reaction to it (running work again, moving to other nodes, a verdict) adds
//! load, which causes more silence. That feedback outlasts its cause. So while the fleet is overloaded, those reactions
//! stop, and the work only slows down.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;

/// A late answer counts for this long.
pub(crate) const WINDOW: Duration = Duration::from_secs(6);

/// The fleet is overloaded if one peer in this many has answered late...
const ONE_IN: usize = 8;

/// ...and at least this many have. Fewer may each have a fault of their own.
const FEWEST: usize = 4;

/// `Peer` is whatever fails independently: a node, or a machine.
#[derive(Clone, Debug)]
pub(crate) struct Overload<Peer> {
    /// When each last answered late.
    late: BTreeMap<Peer, Time>,
    until: Time,
}

impl<Peer> Default for Overload<Peer> {
    fn default() -> Self {
        Self { late: BTreeMap::new(), until: Time::default() }
    }
}

impl<Peer: Ord> Overload<Peer> {
    pub fn on_late_answer(&mut self, peer: Peer, now: Time) {
        self.late.insert(peer, now);
    }

    /// Its late answer did not show that it was alive after all.
    pub fn on_death(&mut self, peer: &Peer) {
        self.late.remove(peer);
    }

    /// Call it on every tick. `count_peers` says how many could have answered within the given time.
    pub fn review(&mut self, count_peers: impl FnOnce(Duration) -> usize, now: Time) {
        self.late.retain(|_, at| now - *at < WINDOW);
        if self.late.len() >= FEWEST && self.late.len() * ONE_IN >= count_peers(WINDOW) {
            let latest = self.late.values().max().expect("there are several");
            self.until = self.until.max(*latest + WINDOW);
        }
    }

    /// Somebody with a wider view has found the fleet overloaded.
    pub fn on_reported(&mut self, now: Time) {
        self.until = now + WINDOW;
    }

    pub fn is_overloaded(&self, now: Time) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at_ms;

    fn after_late_answers(late: impl IntoIterator<Item = usize>, peers: usize) -> Overload<usize> {
        let mut overload = Overload::default();
        late.into_iter().for_each(|peer| overload.on_late_answer(peer, at_ms(0)));
        overload.review(|_| peers, at_ms(0));
        overload
    }

    #[test]
    fn a_few_late_peers_or_a_small_share_are_not_an_overload() {
        assert!(!after_late_answers(0..3, 3).is_overloaded(at_ms(0)));
        assert!(!after_late_answers([7; 100], 8).is_overloaded(at_ms(0)));
        assert!(!after_late_answers(0..100, 2000).is_overloaded(at_ms(0)));
    }

    #[test]
    fn an_overload_ends_when_the_late_answers_do() {
        let mut overload = after_late_answers(0..4, 32);
        overload.review(|_| 32, at_ms(5999));
        assert!(overload.is_overloaded(at_ms(5999)));
        assert!(!overload.is_overloaded(at_ms(0) + WINDOW));
    }
}
