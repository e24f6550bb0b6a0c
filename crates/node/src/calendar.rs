//! The date, which is only ever shown to people. Every decision goes by the monotonic clock.

use std::time::UNIX_EPOCH;

use tenure_core::Moment;

pub fn date() -> Moment {
    Moment(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}
