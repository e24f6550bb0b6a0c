//! The loop's one timer. It may ring early, which costs an empty turn, but no more than a millisecond late.
//!
//! It is the kernel's. The runtime's timers wake their thread twice for most waits, once only to sort them, and
//! waking is most of what a quiet node costs.

use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use rustix::time::{timerfd_create, timerfd_settime};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::watch::watch;

pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    made: Instant,
    set_for: Instant,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        let now = Instant::now();
        Ok(Self { timer: watch(timer, Interest::READABLE)?, made: now, set_for: now })
    }

    /// Has the loop woken by `deadline`.
    pub fn wake_by(&mut self, deadline: Instant, cx: &mut Context) {
        let now = Instant::now();
        if deadline <= now {
            return cx.waker().wake_by_ref();
        }
        // Deadlines that fall in one millisecond share a ring.
        let deadline = self.made + Duration::from_millis((deadline - self.made).as_millis() as u64 + 1);
        // Setting it costs a system call, and under load the deadline moves on every turn.
        if self.set_for <= now || deadline < self.set_for {
            let it_value =
                Timespec::try_from(deadline - now).expect("the core asks for a turn within seconds");
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("the timer is valid");
            self.set_for = deadline;
        }
        // Each ring is reported afresh, so the timer is never read.
        while let Poll::Ready(Ok(mut rung)) = self.timer.poll_read_ready(cx) {
            rung.clear_ready();
        }
    }
}
