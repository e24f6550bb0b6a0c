//! Whether this node may have missed a verdict for as long as a lease, after which others act as if it had heard.

use std::time::Duration;

use crate::Time;
use crate::timing::{HEARTBEAT, LEASE};

#[derive(Clone, Debug, Default)]
pub(crate) struct HeadContact {
    /// When a head last answered, or was known to be down and so to give no verdict.
    last: Option<Time>,
    /// When a head first answered after contact was lost.
    regained: Option<Time>,
    pub is_head_down: bool,
    /// One of the heads may be leading beyond a cut.
    pub is_any_head_out_of_reach: bool,
}

impl HeadContact {
    pub fn is_lost(&self, now: Time) -> bool {
        self.last.is_some_and(|last| now - last >= LEASE)
    }

    /// How long it would take to be lost.
    pub fn time_left(&self, now: Time) -> Duration {
        self.last.map_or(Duration::ZERO, |last| LEASE.saturating_sub(now - last))
    }

    /// After a pause, the first answers may have been waiting to be read since before it.
    pub fn on_answered(&mut self, now: Time) {
        if !self.is_lost(now) || now - *self.regained.get_or_insert(now) >= HEARTBEAT / 2 {
            (self.last, self.regained) = (Some(now), None);
        }
    }

    pub fn tick(&mut self, now: Time) {
        if self.last.is_none() || (self.is_head_down && !self.is_any_head_out_of_reach && !self.is_lost(now))
        {
            self.last = Some(now);
        }
    }
}
