//! Keeps a node's heartbeats going while its loop is too busy to make them.
//!
//! The loop makes heartbeats between turns, and one turn may take seconds on a machine that is short of CPU. So the
//! head's line repeats the last one, but only while the loop's thread is running or waiting for a CPU, and only for a
//! while. A loop that is blocked falls silent at once, and one that spins falls silent after [`LONGEST_TURN`].
//! A repeat is marked, because it shows nothing of the node's workers.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use tenure_core::ToHead;
use tenure_core::timing::HEARTBEAT;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::alarm::Alarm;

/// A heartbeat is overdue after this long.
const OVERDUE: Duration = HEARTBEAT.saturating_add(Duration::from_millis(250));
const LONGEST_TURN: Duration = Duration::from_secs(20);

/// The kernel's view of one thread. Where there is no `/proc`, the thread never seems busy.
pub(crate) struct ThreadState(Option<File>);

impl ThreadState {
    pub(crate) fn of_this_thread() -> Self {
        Self(File::open("/proc/thread-self/stat").ok())
    }

    /// Whether it is on a CPU, or waiting for one.
    pub(crate) fn is_busy(&self) -> bool {
        // The line begins "id (name) state", and only the name may have a parenthesis in it.
        let mut line = [0; 64];
        self.0.as_ref().is_some_and(|file| file.read_at(&mut line, 0).is_ok())
            && line.rsplit(|&byte| byte == b')').next().is_some_and(|rest| rest.starts_with(b" R"))
    }
}

/// Passes the loop's messages on to one connection, and adds heartbeats. It ends when either side does.
pub(crate) async fn forward(
    mut from_loop: mpsc::Receiver<ToHead>,
    to_wire: mpsc::Sender<ToHead>,
    is_loop_busy: impl Fn() -> bool,
) {
    let mut alarm = Alarm::new();
    // The loop's last heartbeat, when it came, and how much of the time since then repeats have claimed.
    let (mut last, mut made, mut claimed) = (None, Instant::now(), Duration::ZERO);
    let mut next_look = None;
    loop {
        let message = tokio::select! {
            biased;
            message = from_loop.recv() => {
                let Some(mut message) = message else { return };
                if let ToHead::Heartbeat { span, .. } = &mut message {
                    // The head adds spans up, so no time may be claimed twice.
                    *span = span.saturating_sub(std::mem::take(&mut claimed));
                    made = Instant::now();
                    (last, next_look) = (Some(message.clone()), Some(made + OVERDUE));
                } else if let ToHead::Hello(_) = message {
                    (last, next_look, claimed) = (None, None, Duration::ZERO);
                }
                message
            }
            () = alarm.at(next_look) => {
                let waited = made.elapsed();
                next_look = (waited < LONGEST_TURN).then(|| Instant::now() + HEARTBEAT);
                let Some(mut repeat) = last.clone().filter(|_| waited < LONGEST_TURN && is_loop_busy()) else { continue };
                if let ToHead::Heartbeat { span, is_repeat, .. } = &mut repeat {
                    *is_repeat = true;
                    *span = waited - std::mem::replace(&mut claimed, waited);
                }
                repeat
            }
        };
        // Waiting for a connection that takes nothing would keep it from being replaced.
        if to_wire.try_send(message).is_err() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use tenure_core::Usage;
    use tokio::time::{sleep, timeout};

    use super::*;

    fn heartbeat(span: Duration) -> ToHead {
        ToHead::Heartbeat {
            span,
            usage: Box::<Usage>::default(),
            strangers: Vec::new(),
            unreachable: Vec::new(),
            is_repeat: false,
        }
    }

    /// The spans that reach the head during one turn of the loop, with the heartbeat that ends it.
    async fn spans_during(turn: Duration, is_busy: bool) -> Vec<Duration> {
        let ((sender, from_loop), (to_wire, mut sent)) = (mpsc::channel(100), mpsc::channel(100));
        tokio::spawn(forward(from_loop, to_wire, move || is_busy));
        sender.send(heartbeat(HEARTBEAT)).await.unwrap();
        sent.recv().await;
        sleep(turn).await;
        sender.send(heartbeat(turn)).await.unwrap();
        drop(sender);
        let mut spans = Vec::new();
        while let Some(ToHead::Heartbeat { span, .. }) = sent.recv().await {
            spans.push(span);
        }
        spans
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_loop_is_never_silent_and_no_time_is_claimed_twice() {
        let spans = spans_during(LONGEST_TURN / 2, true).await;
        assert!(spans.iter().all(|&span| span < 2 * HEARTBEAT), "{spans:?}");
        assert_eq!(spans.iter().sum::<Duration>(), LONGEST_TURN / 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_loop_that_is_blocked_or_spins_for_ever_falls_silent() {
        assert_eq!(spans_during(LONGEST_TURN, false).await, [LONGEST_TURN]);
        assert!(spans_during(2 * LONGEST_TURN, true).await.last() >= Some(&LONGEST_TURN));
    }

    #[tokio::test]
    async fn a_thread_is_busy_while_it_runs_and_not_while_it_is_blocked() {
        assert!(ThreadState::of_this_thread().is_busy());
        let (tell, told) = std::sync::mpsc::channel();
        let (_release, released) = std::sync::mpsc::channel::<()>();
        std::thread::spawn(move || (tell.send(ThreadState::of_this_thread()).is_ok(), released.recv()));
        let thread = told.recv().unwrap();
        let blocking = async {
            while thread.is_busy() {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(Duration::from_secs(60), blocking).await.unwrap();
    }
}
