//! The date, which is shown to people. Every wait is timed by the monotonic clock.

use std::time::UNIX_EPOCH;

use tenure_core::Moment;

pub fn date() -> Moment {
    Moment(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}
