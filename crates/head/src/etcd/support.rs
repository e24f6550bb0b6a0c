//! Which of two heads should lead, if their secrets or versions differ.
//!
//! Neither can read the other's roster, so each hears all the members that it knows of. A challenge therefore says how many
//! call the challenger, and a leader that fewer call lets it stand.

use tokio::sync::watch;

#[derive(Clone, Default)]
pub(crate) struct Support {
    /// Of this head's secret and versions.
    pub(crate) fingerprint: u64,
    /// How many calls to this head are open.
    pub(crate) calls: watch::Sender<usize>,
}

impl Support {
    /// The value of this head's challenge.
    pub(super) fn challenge(&self) -> Vec<u8> {
        format!("{} {}", self.fingerprint, *self.calls.borrow()).into_bytes()
    }

    pub(super) fn is_outvoted_by(&self, challenge: &[u8]) -> bool {
        String::from_utf8_lossy(challenge).split_once(' ').is_some_and(|(fingerprint, calls)| {
            fingerprint.parse() != Ok(self.fingerprint)
                && calls.parse().is_ok_and(|calls: usize| calls > *self.calls.borrow())
        })
    }
}
