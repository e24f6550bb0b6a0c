//! Whether a node or a head is behind with its messages. If so, others may not be as silent as they seem.

use std::time::Duration;

use crate::Time;
use crate::timing::LONG_ARREARS;

#[derive(Clone, Debug, Default)]
pub(crate) struct Arrears {
    behind_until: Time,
}

impl Arrears {
    /// The shell has found that messages may have been waiting this long to be read.
    pub fn note(&mut self, waited: Duration, now: Time) {
        if waited >= LONG_ARREARS {
            self.behind_until = now + LONG_ARREARS;
        }
    }

    pub fn is_behind(&self, now: Time) -> bool {
        now < self.behind_until
    }
}
