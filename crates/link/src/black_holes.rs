//! The hosts to which large packets are lost while small ones get through (an MTU black hole), and sending to them.
//!
//! The kernel repeats a large packet for ever, and nothing behind it arrives, though every handshake succeeds. So a
//! connection that shows this is replaced, and for a while all that this process sends to that host goes in small
//! packets. A mistake costs only speed.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;
use tracing::warn;

use crate::delivery::TIMEOUTS_IN_A_ROW;

/// With its headers, this fits in the smallest MTU that IPv6 allows.
pub(crate) const SMALL_PACKET_BYTES: usize = 1200;
/// After this long, large packets are tried again.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);
/// Longer than the kernel goes on sending new data without an acknowledgement.
const SAMPLE_EVERY: Duration = Duration::from_millis(500);

/// When each was found.
static HOSTS: Mutex<BTreeMap<IpAddr, Instant>> = Mutex::new(BTreeMap::new());
/// It spares nearly every write the lock.
static HAS_ANY: AtomicBool = AtomicBool::new(false);

fn hosts() -> MutexGuard<'static, BTreeMap<IpAddr, Instant>> {
    HOSTS.lock().expect("nothing panics with the lock")
}

pub(crate) fn record(host: IpAddr) {
    let mut hosts = hosts();
    let is_new = hosts.insert(host, Instant::now()).is_none();
    HAS_ANY.store(true, Ordering::Relaxed);
    drop(hosts);
    if is_new {
        warn!(%host, "large packets to a host are lost, so small ones are sent, which is slower; check the MTU");
    }
}

/// `host` is called only if some host is known.
pub(crate) fn includes(host: impl FnOnce() -> Option<IpAddr>) -> bool {
    if !HAS_ANY.load(Ordering::Relaxed) {
        return false;
    }
    let (host, now) = (host(), Instant::now());
    let mut hosts = hosts();
    hosts.retain(|_, found| now - *found < REMEMBERED_FOR);
    HAS_ANY.store(!hosts.is_empty(), Ordering::Relaxed);
    host.is_some_and(|host| hosts.contains_key(&host))
}

/// Watches one connection. New bytes keep arriving on it only while its acknowledgements get through, and those are
/// small. If its retransmissions keep failing meanwhile, their size is the reason.
pub(crate) struct Detector {
    sampled: Instant,
    timeouts: u8,
}

impl Detector {
    pub(crate) fn new(now: Instant) -> Self {
        Self { sampled: now, timeouts: 0 }
    }

    /// Returns whether the path is a black hole. `timeouts` asks the kernel how many there have been in a row.
    pub(crate) fn on_read(&mut self, timeouts: impl FnOnce() -> u8, now: Instant) -> bool {
        if now - self.sampled < SAMPLE_EVERY {
            return false;
        }
        let before = self.timeouts;
        (self.sampled, self.timeouts) = (now, timeouts());
        before >= TIMEOUTS_IN_A_ROW && self.timeouts > before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_detected(samples: &[u8]) -> bool {
        let start = Instant::now();
        let mut detector = Detector::new(start);
        samples
            .iter()
            .zip(1..)
            .any(|(&timeouts, count)| detector.on_read(|| timeouts, start + SAMPLE_EVERY * count))
    }

    #[test]
    fn ordinary_losses_and_a_cut_that_has_healed_are_no_black_hole() {
        assert!(!is_detected(&[0, 1, 2, 0, 3, 1]));
        assert!(!is_detected(&[0, 5, 5, 5, 0]));
        assert!(is_detected(&[0, 2, 2, 3]));
    }
}
