//! Whether the head hears enough of the cluster to take a member's silence for its death.
//!
//! A head in a minority is more likely to be cut off or overloaded itself than to have outlived everybody else. Its
//! verdicts would destroy the majority's work, so it withholds them for as long as a cut may last. It does the same
//! while the fleet is overloaded.

use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use crate::timing::{LONGEST_CUT, VERDICT_AFTER};

/// Overloads that are closer than this count as one. Each restarts every member's clock, so a series of them would
/// otherwise put off a verdict for ever.
const CALM: Duration = VERDICT_AFTER.saturating_mul(2);

/// How many members the head hears, and on which machines.
#[derive(Clone, Copy, Debug)]
pub(super) struct Census {
    members: usize,
    heard: usize,
    /// There are two or more other machines, and it hears nobody on them. With one, either end may be at fault.
    is_isolated: bool,
}

impl Census {
    /// `members` gives each one's machine, and whether it is heard. A head that listens on every interface does not
    /// know its machine's address, and so must assume that it is the first one heard.
    pub fn take(host: IpAddr, members: impl Iterator<Item = (IpAddr, bool)> + Clone) -> Self {
        let heard = members.clone().filter_map(|(machine, is_heard)| is_heard.then_some(machine));
        let host = heard.clone().next().filter(|_| host.is_unspecified()).unwrap_or(host);
        let mut others = members.clone().map(|(machine, _)| machine).filter(|&machine| machine != host);
        let has_several = others.next().is_some_and(|first| others.any(|machine| machine != first));
        let is_isolated = has_several && heard.clone().all(|machine| machine == host);
        Self { members: members.count(), heard: heard.count(), is_isolated }
    }

    /// A lone member has no peer that could say more than the head can.
    pub fn is_minority(self) -> bool {
        self.members > 1 && (2 * self.heard < self.members || self.is_isolated)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Quorum {
    /// When the head came to be in a minority, on the clock that `review` is given.
    lost_at: Option<Duration>,
    /// The start of the latest overload, and its end so far. It does not use up the time that a cut is allowed.
    overload: Option<Range<Duration>>,
    is_minority: bool,
    withholds_verdicts: bool,
}

impl Quorum {
    /// `all_heard` is the time since which every member has been heard.
    pub fn review(&mut self, census: Census, all_heard: Duration, is_overloaded: bool, clock: Duration) {
        // Members that come and go may make a majority for a moment. That must not start the time of a cut afresh.
        let was_lost_at = self.lost_at;
        let unhealed = was_lost_at.filter(|&at| all_heard <= at);
        self.lost_at = if census.is_minority() { was_lost_at.or(Some(clock)) } else { unhealed };
        self.is_minority = census.is_minority();
        // If it hears nobody at all, nobody is waiting for its verdicts.
        self.withholds_verdicts = census.is_minority()
            && self.lost_at.is_some_and(|at| clock - at < LONGEST_CUT || census.heard == 0);
        if is_overloaded {
            let began = self.overload_began(clock).unwrap_or(clock);
            self.overload = Some(began..clock);
            self.withholds_verdicts |= clock - began < LONGEST_CUT;
        }
    }

    /// When the latest overload began, unless the fleet has been calm since it ended.
    pub fn overload_began(&self, clock: Duration) -> Option<Duration> {
        self.overload.as_ref().filter(|it| clock - it.end < CALM).map(|it| it.start)
    }

    pub fn withholds_verdicts(&self) -> bool {
        self.withholds_verdicts
    }

    /// Whether the head has been in a minority for longer than a cut may last, and gives verdicts without a quorum.
    pub fn is_lost_for_good(&self) -> bool {
        self.is_minority && !self.withholds_verdicts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Machines are numbered, and 0 is every interface.
    fn is_minority(host: u8, heard: &[u8], silent: &[u8]) -> bool {
        let machine = |number| IpAddr::from([0, 0, 0, number]);
        let members =
            heard.iter().map(|&it| (machine(it), true)).chain(silent.iter().map(|&it| (machine(it), false)));
        Census::take(machine(host), members).is_minority()
    }

    /// Whether it withholds its verdicts in each second, given how many of ten members it hears and whether they are late.
    fn withholding(seconds: u64, state: impl Fn(u64) -> (usize, bool)) -> Vec<bool> {
        let mut quorum = Quorum::default();
        let review = |second| {
            let (heard, is_overloaded) = state(second);
            let census = Census { members: 10, heard, is_isolated: false };
            let all_heard = Duration::from_secs(if heard < 10 { 0 } else { second });
            quorum.review(census, all_heard, is_overloaded, Duration::from_secs(second));
            quorum.withholds_verdicts()
        };
        (0..seconds).map(review).collect()
    }

    #[test]
    fn overloads_with_no_time_for_a_verdict_between_them_share_one_limit() {
        let withheld = withholding(400, |second| (10, second % 10 < 6));
        assert!(withheld[290]);
        assert!(!withheld[300..].contains(&true));
    }

    #[test]
    fn a_cut_after_a_long_overload_has_its_full_time() {
        let withheld = withholding(700, |second| if second < 350 { (10, true) } else { (1, false) });
        assert!(!withheld[350..650].contains(&false));
        assert!(!withheld[650]);
    }

    #[test]
    fn a_majority_that_heals_nothing_does_not_prolong_a_cut() {
        let withheld = withholding(400, |second| (if second % 30 == 29 { 5 } else { 4 }, false));
        assert!(withheld[290]);
        assert!(!withheld[300..].contains(&true));
    }

    #[test]
    fn a_cut_after_one_that_has_healed_has_its_full_time() {
        let withheld = withholding(600, |second| (if second == 250 { 10 } else { 4 }, false));
        assert!(!withheld[251..551].contains(&false));
    }

    #[test]
    fn half_of_the_members_are_enough() {
        assert!(!is_minority(1, &[1, 2], &[3, 4]));
        assert!(is_minority(1, &[1, 2], &[3, 4, 5]));
        assert!(!is_minority(1, &[], &[2]));
    }

    #[test]
    fn the_heads_own_machine_is_not_enough_against_two_others() {
        assert!(is_minority(1, &[1, 1, 1], &[2, 3]));
        assert!(is_minority(0, &[1, 1, 1], &[2, 3]));
        assert!(!is_minority(1, &[1, 1, 1], &[2, 2]));
        assert!(!is_minority(4, &[1, 1, 1], &[2, 3]));
    }
}
