//! Workers that are to be killed, and first have time for what their finished tasks have left, which nothing would repeat.
//!
//! Invariant: none outlasts the leases that were in force when it was condemned. The core no longer counts its attempt's.

use std::time::Duration;

use tenure_core::ProcessId;

use super::kill_timer::Expiry;
use crate::suspension::since_boot;

const LONGEST: Duration = Duration::from_secs(20);

/// The kernel's timer kills every worker, so a reprieve ends well before that.
const ENDS_BEFORE_TIMER: Duration = Duration::from_secs(3);

/// Each has the time since the boot at which it was condemned, and the timer's setting then.
#[derive(Default)]
pub struct Reprieves(Vec<(ProcessId, Duration, Expiry)>);

impl Reprieves {
    /// Returns false if there is no need or no time.
    pub fn grant(&mut self, process: ProcessId, grace: Duration, expiry: Expiry) -> bool {
        let now = since_boot();
        let is_granted = lasts(now, grace, expiry);
        self.0.extend(is_granted.then_some((process, now, expiry)));
        is_granted
    }

    /// `grace` gives the time that a worker asks for by now.
    pub fn take_ended(&mut self, grace: impl Fn(ProcessId) -> Duration) -> Vec<ProcessId> {
        let ended = self.0.extract_if(.., |&mut (it, since, expiry)| !lasts(since, grace(it), expiry));
        ended.map(|(process, ..)| process).collect()
    }

    /// The kernel's timer may not be put off beyond this.
    pub fn expiry(&self) -> Expiry {
        self.0.iter().map(|&(.., expiry)| expiry).min().unwrap_or_default()
    }
}

fn lasts(since: Duration, grace: Duration, expiry: Expiry) -> bool {
    let now = since_boot();
    now < since + grace.min(LONGEST) && Expiry::SinceBoot(now + ENDS_BEFORE_TIMER) < expiry
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reprieve_needs_a_lease_and_keeps_the_timer_from_being_put_off() {
        let (mut reprieves, worker) = (Reprieves::default(), ProcessId(1));
        let [soon, later] = [1, 600].map(|it| Expiry::SinceBoot(since_boot() + Duration::from_secs(it)));
        assert!(!reprieves.grant(worker, LONGEST, soon));
        assert!(reprieves.grant(worker, LONGEST, later));
        assert_eq!((reprieves.take_ended(|_| LONGEST), reprieves.expiry()), (vec![], later));
        assert_eq!(
            (reprieves.take_ended(|_| Duration::ZERO), reprieves.expiry()),
            (vec![worker], Expiry::Never)
        );
    }
}
