//! One spell of leading. A head on its own has one, and heads that share an etcd have them in turn.

use tenure_core::RosterRecord;
use tenure_core::election::Deposed;

pub(crate) trait Term: Send {
    /// Returns once these are durable, or a head on its own has given up waiting for its disk.
    fn append(&mut self, records: &[RosterRecord]) -> Result<(), Deposed>;

    /// The same, and drops all that was saved before.
    fn replace(&mut self, records: &[RosterRecord]) -> Result<(), Deposed>;

    /// Called whenever the head's loop gets anything done, with whether it hears most of the nodes. It does not wait.
    fn go_on(&mut self, _hears_most: bool) -> Result<(), Deposed> {
        Ok(())
    }
}

/// The term of a head that saves nothing.
pub(crate) struct Unsaved;

impl Term for Unsaved {
    fn append(&mut self, _: &[RosterRecord]) -> Result<(), Deposed> {
        Ok(())
    }

    fn replace(&mut self, _: &[RosterRecord]) -> Result<(), Deposed> {
        Ok(())
    }
}
