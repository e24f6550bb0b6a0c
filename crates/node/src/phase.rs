//! How far along its life a node is, for other threads to wait on. It only moves forward.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tenure_core::Accounts;

use crate::Stopped;

#[derive(Clone, Debug, Default)]
pub enum Phase {
    #[default]
    Joining,
    /// With the policy that it was given then.
    Joined(Arc<Accounts>),
    /// Its workers are dead and its files are gone.
    Stopped(Stopped),
}

#[derive(Debug, Default)]
pub struct SharedPhase {
    phase: Mutex<Phase>,
    changed: Condvar,
}

impl SharedPhase {
    pub fn set(&self, phase: Phase) {
        *self.phase.lock() = phase;
        self.changed.notify_all();
    }

    /// The phase once it has been `reached`, or once the time is up.
    pub fn wait(&self, timeout: Duration, reached: impl Fn(&Phase) -> bool) -> Phase {
        let mut phase = self.phase.lock();
        self.changed.wait_while_for(&mut phase, |phase| !reached(phase), timeout);
        phase.clone()
    }
}
