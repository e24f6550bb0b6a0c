//! How long a leader is given to remove a challenge.
//!
//! A takeover brings the whole fleet to the new leader at once, which is the hardest work that a head
//! does. If overload was the reason for it, the next would follow. Two close together may be chance, but
//! each further one doubles the wait.

use std::time::Duration;

use super::Revision;
use crate::Time;

const LEAST_PATIENCE: Duration = Duration::from_millis(500);
const MOST_DOUBLINGS: usize = 3;
const RECENT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default)]
pub(super) struct Turnover {
    /// The terms that this standby has seen lately, and when it last saw each.
    terms: Vec<(Revision, Time)>,
}

impl Turnover {
    pub(super) fn see(&mut self, term: Revision, now: Time) {
        self.terms.retain(|&(other, seen)| other != term && now - seen < RECENT);
        self.terms.push((term, now));
    }

    pub(super) fn patience(&self) -> Duration {
        LEAST_PATIENCE * (1 << self.terms.len().saturating_sub(2).min(MOST_DOUBLINGS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_grows_while_leaders_change_and_returns_when_one_lasts() {
        let (mut turnover, start) = (Turnover::default(), Time::default());
        let mut after = |term, time| {
            turnover.see(Revision(term), time);
            turnover.patience().as_millis()
        };
        assert_eq!(
            [1, 1, 2, 3, 4, 5, 6].map(|term| after(term, start)),
            [500, 500, 500, 1000, 2000, 4000, 4000]
        );
        assert_eq!(after(6, start + RECENT), 500);
    }
}
