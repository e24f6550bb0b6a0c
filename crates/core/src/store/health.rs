//! What a node knows about a copy's bytes, and when it gives the copy up.
//!
//! One failed read never costs a copy, because the fault may be in that read alone. A copy that a task can make
//! again is dropped after two failed checks, so that nobody waits for a failing disk. A copy that cannot be made
//! again is dropped that soon only if the disk returns wrong bytes: an I/O error is waited out.

use std::time::Duration;

use crate::timing::DISK_OUTAGE_LIMIT;
use crate::{DiskError, Time};

const FAILED_CHECKS_LIMIT: u8 = 2;

/// A check is recent enough for this long to decide on keeping the copy. No reader relies on it.
const RECENT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Health {
    #[default]
    Unchecked,
    Verified(Time),
    /// A read has failed. Nobody is given the copy until a check succeeds.
    Suspect {
        since: Time,
        failed_checks: u8,
    },
}

/// What to do about a failed check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Remedy {
    CheckNow,
    CheckLater,
    Drop,
}

impl Health {
    pub fn is_suspect(self) -> bool {
        matches!(self, Self::Suspect { .. })
    }

    pub fn was_verified_recently(self, now: Time) -> bool {
        matches!(self, Self::Verified(at) if now - at < RECENT)
    }

    pub fn suspect(&mut self, now: Time) {
        if !self.is_suspect() {
            *self = Self::Suspect { since: now, failed_checks: 0 };
        }
    }

    /// A hang often ends with an error, and must not have used up the time for which errors are waited out.
    pub fn excuse_until(&mut self, then: Time) {
        if let Self::Suspect { since, .. } = self {
            *since = then.max(*since);
        }
    }

    pub fn on_failed_check(&mut self, error: DiskError, is_kept: bool, now: Time) -> Remedy {
        self.suspect(now);
        let Self::Suspect { since, failed_checks } = self else { unreachable!("it has just been suspected") };
        if is_kept && error == DiskError::Io {
            return if now - *since < DISK_OUTAGE_LIMIT { Remedy::CheckLater } else { Remedy::Drop };
        }
        *failed_checks += 1;
        if *failed_checks < FAILED_CHECKS_LIMIT { Remedy::CheckNow } else { Remedy::Drop }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_kept_copy_outlasts_an_outage_and_only_up_to_the_limit() {
        let start = Time::default();
        let second_failure = |error, is_kept, after| {
            let mut health = Health::default();
            assert_ne!(health.on_failed_check(error, is_kept, start), Remedy::Drop);
            health.on_failed_check(error, is_kept, start + after)
        };
        assert_eq!(second_failure(DiskError::Io, false, Duration::ZERO), Remedy::Drop);
        assert_eq!(second_failure(DiskError::Mismatch, true, Duration::ZERO), Remedy::Drop);
        assert_eq!(second_failure(DiskError::Io, true, DISK_OUTAGE_LIMIT / 2), Remedy::CheckLater);
        assert_eq!(second_failure(DiskError::Io, true, DISK_OUTAGE_LIMIT), Remedy::Drop);
    }
}
