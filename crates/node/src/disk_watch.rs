//! Times the system calls that this process makes on the spill file, and says when the disk hangs.
//!
//! A disk whose call returns after all may only be slow. So each such time doubles the patience with it, and its work
//! is not given up again and again.

use std::time::{Duration, Instant};

use tenure_core::Event;
use tenure_core::timing::{DISK_PATIENCE, OWN_PAUSE};

/// The patience is as at first once no call has been slow for this long.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

pub struct DiskWatch {
    /// The call that had waited longest at the last look, and for how long it has been seen to.
    oldest: Option<u64>,
    waited: Duration,
    looked_at: Instant,
    slow_at: Instant,
    patience: Duration,
}

impl DiskWatch {
    pub fn new(now: Instant) -> Self {
        Self { oldest: None, waited: Duration::ZERO, looked_at: now, slow_at: now, patience: DISK_PATIENCE }
    }

    /// Call it at least once a heartbeat, with the number of the call that has waited longest.
    pub fn look(&mut self, oldest: Option<u64>, now: Instant) -> Option<Event> {
        let was_hung = self.is_hung();
        // A pause of the whole process is not the disk's doing.
        let gap = (now - std::mem::replace(&mut self.looked_at, now)).min(OWN_PAUSE);
        let is_same = std::mem::replace(&mut self.oldest, oldest) == oldest && oldest.is_some();
        self.waited = if is_same { self.waited + gap } else { Duration::ZERO };
        if self.waited >= DISK_PATIENCE {
            self.slow_at = now;
        } else if now - self.slow_at >= FORGIVEN_AFTER {
            self.patience = DISK_PATIENCE;
        }
        match (was_hung, self.is_hung()) {
            (false, true) => {
                tracing::warn!("the disk has not answered for {:?}, so it is taken to hang", self.patience);
                Some(Event::DiskHung)
            }
            (true, false) => {
                tracing::info!("the disk has answered");
                self.patience *= 2;
                Some(Event::DiskRecovered)
            }
            _ => None,
        }
    }

    fn is_hung(&self) -> bool {
        self.waited >= self.patience
    }
}

#[cfg(test)]
mod tests {
    use tenure_core::timing::HEARTBEAT;

    use super::*;

    /// What is said of calls that take these many seconds, one after another, if the watch looks this often.
    fn events(calls_s: &[u64], every: Duration) -> Vec<Event> {
        let mut now = Instant::now();
        let (mut watch, mut events) = (DiskWatch::new(now), Vec::new());
        for (number, &seconds) in (0..).zip(calls_s) {
            let end = now + Duration::from_secs(seconds);
            while now < end {
                events.extend(watch.look(Some(number), now));
                now += every;
            }
        }
        events
    }

    #[test]
    fn a_disk_that_is_always_busy_does_not_hang() {
        assert_eq!(events(&[5; 100], HEARTBEAT), []);
    }

    #[test]
    fn a_disk_that_is_very_slow_is_taken_to_hang_only_at_first() {
        assert_eq!(events(&[12; 100], HEARTBEAT), [Event::DiskHung, Event::DiskRecovered]);
    }

    #[test]
    fn a_hang_is_found_as_soon_as_ever_once_the_disk_has_long_been_sound() {
        let calls_s = [&[12][..], &[1; 700], &[12]].concat();
        assert_eq!(events(&calls_s, HEARTBEAT), [Event::DiskHung, Event::DiskRecovered, Event::DiskHung]);
    }

    #[test]
    fn a_pause_of_the_node_is_no_hang_of_its_disk() {
        assert_eq!(events(&[60], Duration::from_secs(30)), []);
    }
}
