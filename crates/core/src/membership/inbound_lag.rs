//! Whether a node or a head is behind with its messages. If so, others may not be as silent as they seem.

use std::time::Duration;

use crate::Time;
use crate::timing::LONG_INBOUND_LAG;

#[derive(Clone, Debug, Default)]
pub(crate) struct InboundLag {
    behind_until: Time,
}

impl InboundLag {
    /// The shell has found that messages may have been waiting this long to be read.
    pub fn note(&mut self, waited: Duration, now: Time) {
        if waited >= LONG_INBOUND_LAG {
            self.behind_until = now + LONG_INBOUND_LAG;
        }
    }

    pub fn is_behind(&self, now: Time) -> bool {
        now < self.behind_until
    }
}
