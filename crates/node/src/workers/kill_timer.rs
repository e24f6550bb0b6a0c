//! What the node knows of the timer that kills a fork server, and so its workers, if the node stalls past the end of a lease.
//!
//! Invariant: [`KillTimer::fires_by`] is true only if that holds whether or not the fork server ever runs again.

use std::time::Duration;

use crate::wire::WORKERS_TIMER_LAG;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Expiry {
    SinceBoot(Duration),
    #[default]
    Never,
}

impl Expiry {
    pub fn since_boot(self) -> Option<Duration> {
        let Self::SinceBoot(time) = self else { return None };
        Some(time)
    }

    pub fn for_workers(self) -> Option<Duration> {
        Some(self.since_boot()? + WORKERS_TIMER_LAG)
    }
}

#[derive(Default)]
pub struct KillTimer {
    confirmed: Expiry,
    /// At most one order is unanswered, so the fork server's socket never fills.
    ordered: Option<Expiry>,
}

impl KillTimer {
    pub fn fires_by(&self, wanted: Expiry) -> bool {
        self.confirmed <= wanted && self.ordered.is_none_or(|ordered| ordered <= wanted)
    }

    /// The earliest time since the boot at which it may fire.
    pub fn earliest(&self) -> Option<Duration> {
        self.confirmed.min(self.ordered.unwrap_or_default()).since_boot()
    }

    pub fn awaits_answer(&self) -> bool {
        self.ordered.is_some()
    }

    /// Returns whether the fork server is to be sent this order now.
    pub fn order(&mut self, wanted: Expiry) -> bool {
        let is_due = !self.awaits_answer() && wanted != self.confirmed;
        if is_due {
            self.ordered = Some(wanted);
        }
        is_due
    }

    pub fn on_answer(&mut self) {
        self.confirmed = self.ordered.take().unwrap_or(self.confirmed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_counts_only_once_it_is_confirmed_and_until_it_is_put_off() {
        let (mut timer, end) = (KillTimer::default(), Expiry::SinceBoot(Duration::from_secs(25)));
        assert!(timer.order(end) && !timer.fires_by(end));
        timer.on_answer();
        assert!(!timer.order(end) && timer.fires_by(end));

        assert!(timer.order(Expiry::Never) && !timer.fires_by(end));
        assert_eq!(timer.earliest(), end.since_boot());
        assert!(!timer.order(end));
        timer.on_answer();
        assert!(timer.earliest().is_none() && timer.order(end));
    }
}
