//! When one control link dials.
//!
//! A connection whose acknowledgements are late is replaced only if the kernel cannot deliver on it. Otherwise the
//! peer has the bytes and is slow or paused, and a handshake would only add to its work.

use std::time::Duration;

use tokio::time::Instant;

use super::{Backoff, Priority};

/// With no acknowledgement for this long, a new connection may beat TCP's back-off on the old.
const STALL: Duration = Duration::from_secs(1);
/// A peer that has been slow to acknowledge is given longer.
const LONGEST_STALL: Duration = Duration::from_secs(4);
/// An acknowledgement that takes no longer than this is not late: the peer may have held it back.
const PROMPT: Duration = Duration::from_millis(400);
/// How often the kernel is asked about a stalled connection.
const RECHECK: Duration = Duration::from_millis(250);
/// A proxy may acknowledge bytes and then lose them, so the kernel is believed only for this long.
pub const PATIENCE_WHILE_DELIVERING: Duration = Duration::from_secs(10);

/// What a link's connection runs over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    Direct,
    Tunnel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Unconnected(Priority),
    Stalled,
    /// The link goes through a relay, and the cut may have healed. This dial must be direct.
    LeaveTunnel,
}

impl Reason {
    pub fn priority(self) -> Priority {
        match self {
            Self::Unconnected(priority) => priority,
            Self::Stalled | Self::LeaveTunnel => Priority::Retry,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Redials {
    path: Option<Path>,
    /// Since when an acknowledgement has been awaited, and none has come.
    waiting_since: Option<Instant>,
    /// The latest of that and a new connection.
    last_progress: Instant,
    last_dial_ended: Instant,
    next_check: Instant,
    stall: Duration,
    /// Each dial that brings no acknowledgement lengthens it.
    backoff: Backoff,
    tunnel_backoff: Backoff,
    /// The connection broke. The peer may only have moved to another, so a dial asks whether it lives.
    broke: bool,
}

impl Redials {
    pub fn new(now: Instant) -> Self {
        Self {
            path: None,
            waiting_since: None,
            last_progress: now,
            last_dial_ended: now,
            next_check: now,
            stall: STALL,
            backoff: Backoff::for_dials(),
            tunnel_backoff: Backoff::new(Duration::from_secs(3), Duration::from_secs(24)),
            broke: false,
        }
    }

    pub fn on_sent(&mut self, now: Instant) {
        if self.waiting_since.is_none() {
            (self.waiting_since, self.last_progress) = (Some(now), now);
        }
    }

    pub fn on_acked(&mut self, awaits_more: bool, now: Instant) {
        let lateness =
            self.waiting_since.map_or(Duration::ZERO, |since| (now - since).saturating_sub(PROMPT));
        self.stall = (STALL + 3 * lateness).min(LONGEST_STALL);
        (self.waiting_since, self.last_progress) = (awaits_more.then_some(now), now);
        self.backoff.reset();
    }

    /// By either end's dial.
    pub fn on_connected(&mut self, path: Path, now: Instant) {
        (self.path, self.last_progress, self.broke) = (Some(path), now, false);
        self.tunnel_backoff.reset();
        self.tunnel_backoff.lengthen();
    }

    pub fn on_closed(&mut self) {
        self.path = None;
    }

    pub fn on_broke(&mut self) {
        (self.path, self.broke) = (None, true);
    }

    /// `was_dropped` is whether the peer hung up on the call. A busy peer does that too; a dying one refuses the next.
    pub fn on_dial_ended(&mut self, was_dropped: bool, now: Instant) {
        (self.last_dial_ended, self.broke) = (now, was_dropped && self.path.is_none());
        self.backoff.lengthen();
        self.tunnel_backoff.lengthen();
    }

    /// When to call [`poll`](Self::poll), if no dial is under way.
    pub fn deadline(&self) -> Option<Instant> {
        self.next().map(|(at, _)| at)
    }

    /// Why to dial now, if at all. `is_delivering` asks the kernel about the present connection.
    pub fn poll(&mut self, is_delivering: impl FnOnce() -> bool, now: Instant) -> Option<Reason> {
        let (_, reason) = self.next().filter(|&(at, _)| at <= now)?;
        let waited = now - self.last_progress.max(self.last_dial_ended);
        if reason == Reason::Stalled && waited < PATIENCE_WHILE_DELIVERING && is_delivering() {
            self.next_check = now + RECHECK;
            return None;
        }
        Some(reason)
    }

    fn next(&self) -> Option<(Instant, Reason)> {
        let rested = self.last_dial_ended + self.backoff.pause();
        let Some(path) = self.path else {
            let priority = if self.backoff.pause().is_zero() { Priority::First } else { Priority::Retry };
            return (self.broke || self.waiting_since.is_some())
                .then_some((rested, Reason::Unconnected(priority)));
        };
        let stalled_at = rested.max(self.last_progress + self.stall).max(self.next_check);
        let stalled = self.waiting_since.map(|_| (stalled_at, Reason::Stalled));
        let healed = (path == Path::Tunnel)
            .then(|| (self.last_dial_ended + self.tunnel_backoff.pause(), Reason::LeaveTunnel));
        stalled.into_iter().chain(healed).min_by_key(|&(at, _)| at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a link waits for an acknowledgement before it dials, if the kernel delivers for this long.
    fn dials_after(delivering_for: Duration) -> Duration {
        let start = Instant::now();
        let mut redials = Redials::new(start);
        redials.on_connected(Path::Direct, start);
        redials.on_sent(start);
        loop {
            let now = redials.deadline().unwrap();
            if redials.poll(|| now - start < delivering_for, now).is_some() {
                return now - start;
            }
        }
    }

    #[test]
    fn a_connection_is_kept_while_the_kernel_delivers_but_not_for_ever() {
        assert_eq!(dials_after(Duration::ZERO), STALL);
        assert_eq!(dials_after(3 * STALL), 3 * STALL);
        assert_eq!(dials_after(Duration::MAX), PATIENCE_WHILE_DELIVERING);
    }
}
