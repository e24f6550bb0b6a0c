//! How far behind a runtime is with its connections.
//!
//! Each connection is a task. In a process that is short of CPU, messages wait in their sockets while their tasks
//! wait in the runtime's queue, and the loop sees only silence. A marker that is sent through that queue shows why.

use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::task::{JoinHandle, yield_now};

/// A marker costs little, but not so little that every turn of a loop should send one.
const MARK_EVERY: Duration = Duration::from_millis(100);

pub struct InboundLagGauge {
    runtime: Handle,
    marker: Option<(JoinHandle<()>, Instant)>,
}

impl InboundLagGauge {
    pub fn new(runtime: Handle) -> Self {
        Self { runtime, marker: None }
    }

    /// How long a message may have been waiting to be read. Call it on every turn.
    pub fn measure(&mut self, now: Instant) -> Duration {
        match &self.marker {
            Some((marker, sent)) if !marker.is_finished() => return now - *sent,
            Some((_, sent)) if now - *sent < MARK_EVERY => {}
            // A new task may jump the queue. One that yields goes to the back.
            _ => self.marker = Some((self.runtime.spawn(yield_now()), now)),
        }
        Duration::ZERO
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn inbound_lag_lasts_until_the_tasks_that_were_waiting_have_run() {
        let (mut gauge, start) = (InboundLagGauge::new(Handle::current()), Instant::now());
        let waiting: Vec<_> = (0..1000).map(|_| tokio::spawn(async {})).collect();
        assert_eq!(gauge.measure(start), Duration::ZERO);
        while !gauge.measure(start + MARK_EVERY).is_zero() {
            yield_now().await;
        }
        assert!(waiting.iter().all(JoinHandle::is_finished));
    }
}
