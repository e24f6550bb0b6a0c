//! What a node knows about a copy's bytes, and when it gives the copy up.
//!
//! One failed read never costs a copy, because the fault may be in that read alone. A copy is dropped once two checks
//! have found wrong bytes. **An I/O error is waited out**, since a store cannot know that its copy is not the last.
//! The readers of a kept copy wait with it. Any other is reported as stuck after two errors, so that they look elsewhere.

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
        mismatches: u8,
        /// The I/O errors that its checks have met while it was not kept.
        errors: u8,
    },
}

/// What to do about a failed check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Remedy {
    CheckNow,
    CheckLater,
    ReportStuck,
    Drop,
}

impl Health {
    pub fn is_suspect(self) -> bool {
        matches!(self, Self::Suspect { .. })
    }

    pub fn is_unreadable(self) -> bool {
        matches!(self, Self::Suspect { errors: FAILED_CHECKS_LIMIT.., .. })
    }

    pub fn was_verified_recently(self, now: Time) -> bool {
        matches!(self, Self::Verified(at) if now - at < RECENT)
    }

    pub fn suspect(&mut self, now: Time) {
        if !self.is_suspect() {
            *self = Self::Suspect { since: now, mismatches: 0, errors: 0 };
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
        let Self::Suspect { since, mismatches, errors } = self else {
            unreachable!("it has just been suspected")
        };
        if error != DiskError::Io {
            *mismatches += 1;
            return if *mismatches < FAILED_CHECKS_LIMIT { Remedy::CheckNow } else { Remedy::Drop };
        }
        if now - *since >= DISK_OUTAGE_LIMIT {
            return Remedy::Drop;
        }
        if is_kept {
            return Remedy::CheckLater;
        }
        *errors = errors.saturating_add(1);
        if *errors < FAILED_CHECKS_LIMIT { Remedy::CheckNow } else { Remedy::ReportStuck }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_copy_outlasts_an_outage_up_to_the_limit() {
        let start = Time::default();
        let second_failure = |error, is_kept, after| {
            let mut health = Health::default();
            assert_ne!(health.on_failed_check(error, is_kept, start), Remedy::Drop);
            health.on_failed_check(error, is_kept, start + after)
        };
        assert_eq!(second_failure(DiskError::Io, false, Duration::ZERO), Remedy::ReportStuck);
        assert_eq!(second_failure(DiskError::Io, false, DISK_OUTAGE_LIMIT), Remedy::Drop);
        assert_eq!(second_failure(DiskError::Mismatch, true, Duration::ZERO), Remedy::Drop);
        assert_eq!(second_failure(DiskError::Io, true, DISK_OUTAGE_LIMIT / 2), Remedy::CheckLater);
        assert_eq!(second_failure(DiskError::Io, true, DISK_OUTAGE_LIMIT), Remedy::Drop);
    }
}
