//! A timer for deadlines that move with every message, and are almost never reached.
//!
//! One that is left to ring early wakes a quiet process for nothing, which costs far more than moving it. But a busy
//! process is awake anyway, and would move it for every message. So it is put off only a few times in a row.

use std::future::pending;
use std::pin::Pin;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

/// It is put off at most so many times in so long.
const POSTPONEMENTS: u8 = 8;
const PERIOD: Duration = Duration::from_millis(100);

pub(crate) struct Alarm {
    timer: Pin<Box<Sleep>>,
    period_began: Instant,
    postponements: u8,
}

impl Alarm {
    pub(crate) fn new() -> Self {
        let now = Instant::now();
        Self { timer: Box::pin(sleep_until(now)), period_began: now, postponements: 0 }
    }

    pub(crate) async fn at(&mut self, deadline: Option<Instant>) {
        let Some(deadline) = deadline else { return pending().await };
        let set_for = self.timer.deadline();
        if deadline < set_for || (deadline > set_for && self.may_postpone()) {
            self.set(deadline);
        }
        self.timer.as_mut().await;
        if self.timer.deadline() < deadline {
            self.set(deadline);
            self.timer.as_mut().await;
        }
    }

    /// A timer that is merely reset to later still wakes its thread at the old time.
    fn set(&mut self, deadline: Instant) {
        self.timer.set(sleep_until(deadline));
    }

    fn may_postpone(&mut self) -> bool {
        let now = Instant::now();
        if now - self.period_began >= PERIOD {
            (self.period_began, self.postponements) = (now, 0);
        }
        self.postponements = self.postponements.saturating_add(1);
        self.postponements <= POSTPONEMENTS
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::pin::pin;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_that_is_put_off_wakes_nobody_at_the_old_time() {
        let (mut alarm, start) = (Alarm::new(), Instant::now());
        let [sooner, later] = [1, 2].map(|seconds| start + Duration::from_secs(seconds));
        timeout(Duration::ZERO, alarm.at(Some(sooner))).await.unwrap_err();

        let (mut ringing, mut woken) = (pin!(alarm.at(Some(later))), Vec::new());
        poll_fn(|cx| {
            woken.push(Instant::now());
            ringing.as_mut().poll(cx)
        })
        .await;
        assert_eq!(woken, [start, later]);
    }
}
