//! The loop's one timer. It may ring early, which costs an empty turn, but never late.

use std::pin::Pin;
use std::task::Context;
use std::time::{Duration, Instant};

use tokio::time::{Sleep, sleep};

pub struct Alarm(Pin<Box<Sleep>>);

impl Alarm {
    pub fn new() -> Self {
        Self(Box::pin(sleep(Duration::ZERO)))
    }

    /// Has the loop woken at `deadline` or before.
    pub fn wake_by(&mut self, deadline: Instant, cx: &mut Context) {
        if deadline <= Instant::now() {
            return cx.waker().wake_by_ref();
        }
        // Setting a timer can cost a system call, and under load the deadline moves on every turn.
        if self.0.is_elapsed() || deadline < self.0.deadline().into_std() {
            self.0.as_mut().reset(deadline.into());
        }
        if self.0.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
    }
}
