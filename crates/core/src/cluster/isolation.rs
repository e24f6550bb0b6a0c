//! Whether a driver has itself been paused or cut off, so that its peers' silence is no evidence against them.
//!
//! A driver that hears nobody has nowhere to run work again. Suspecting every node would only queue up rebuilds of
//! results that are not lost, and they would all run when the cut heals. A missing head and a dead peer look the same
//! as a cut, so the driver pings other members too, until one of them answers.

use std::time::Duration;

use crate::Time;
use crate::timing::{HEARTBEAT, TICK};

/// The head's answer to a heartbeat is overdue, so other members are pinged.
const PING_OTHERS_AFTER: Duration = Duration::from_millis(700);

/// Suspicion is put off until somebody is heard. This must come before any peer can be suspected.
const POSTPONE_AFTER: Duration = HEARTBEAT.saturating_mul(2);

/// The other members have had their time to answer.
const CUT_OFF_AFTER: Duration = Duration::from_millis(2_500);

/// After a cut, links come back one at a time, as each is dialled again.
const RECONNECTING_TAKES: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub(super) struct Isolation {
    heard_anybody: Time,
    /// How long the driver had waited and heard nobody, at the last tick.
    silence: Duration,
    reviewed: Time,
    until: Time,
    next_ping: Time,
}

impl Isolation {
    pub fn on_heard(&mut self, now: Time) {
        self.heard_anybody = now;
    }

    /// `waited` is the longest that any peer has been waited for, and `gap` is the time since the last tick.
    pub fn review(&mut self, waited: Duration, gap: Duration, now: Time) {
        self.reviewed = now;
        self.silence = waited.min(now - self.heard_anybody);
        if self.silence.max(gap) >= CUT_OFF_AFTER {
            self.until = now + RECONNECTING_TAKES;
        } else if self.silence >= POSTPONE_AFTER {
            self.until = self.until.max(now + TICK);
        }
    }

    /// After a pause, events may come ahead of the first tick.
    pub fn is_isolated(&self, now: Time) -> bool {
        now < self.until || now - self.reviewed >= CUT_OFF_AFTER
    }

    /// Whether to ping one more member now. The pings back off, so a long cut does not dial the whole fleet.
    pub fn take_ping(&mut self, now: Time) -> bool {
        let is_due = self.silence >= PING_OTHERS_AFTER && now >= self.next_ping;
        if is_due {
            self.next_ping = now + self.silence / 8;
        }
        is_due
    }
}
