//! A timer for deadlines that move with every message, and are almost never reached.

use std::future::pending;
use std::pin::Pin;

use tokio::time::{Instant, Sleep, sleep_until};

/// Postponing it is free: the runtime's timer is touched only when it rings early, or must ring sooner.
pub(crate) struct Alarm(Pin<Box<Sleep>>);

impl Alarm {
    pub(crate) fn new() -> Self {
        Self(Box::pin(sleep_until(Instant::now())))
    }

    pub(crate) async fn at(&mut self, deadline: Option<Instant>) {
        let Some(deadline) = deadline else { return pending().await };
        if deadline < self.0.deadline() {
            self.0.as_mut().reset(deadline);
        }
        self.0.as_mut().await;
        if self.0.deadline() < deadline {
            self.0.as_mut().reset(deadline);
            self.0.as_mut().await;
        }
    }
}
