//! Asking the kernel whether a TCP connection still gets its bytes to the other machine.
//!
//! That machine's kernel acknowledges them however slow its process is. So this tells a failed path, which a new
//! connection may mend, from a busy or paused peer, which it cannot.

use std::os::fd::{AsFd, AsRawFd};

/// One timeout is an ordinary loss. The kernel scales each to the path's round trip, so a slow path has none.
pub(crate) const TIMEOUTS_IN_A_ROW: u8 = 2;

/// It says nothing new about a connection on which nothing has been sent lately.
pub(crate) fn is_delivering(socket: impl AsFd) -> bool {
    // The kernel sends probes, rather than segments, if the peer's window is full or a local firewall drops them.
    timeouts(socket).is_some_and(|(retransmits, probes)| retransmits.max(probes) < TIMEOUTS_IN_A_ROW)
}

/// How many times in a row the oldest packet has been sent again.
pub(crate) fn retransmissions(socket: impl AsFd) -> u8 {
    timeouts(socket).map_or(0, |(retransmits, _)| retransmits)
}

/// If bytes wait to be sent although none are in flight and the peer has room: how many it has acknowledged so far.
///
/// That lasts only while this machine drops the packets as they leave, which the kernel counts as no retransmission.
pub(crate) fn held_back_at(socket: impl AsFd) -> Option<u64> {
    // The offsets of `tcpi_snd_mss`, `tcpi_unacked`, `tcpi_notsent_bytes` and `tcpi_snd_wnd`, and of
    // `tcpi_bytes_acked`. Before Linux 5.4 the window reads as 0.
    let info = tcp_info::<232>(socket)?;
    let [segment, in_flight, waiting, window] =
        [16, 24, 144, 228].map(|at| info[at..].first_chunk().map_or(0, |it| u32::from_ne_bytes(*it)));
    let acknowledged = u64::from_ne_bytes(*info[120..].first_chunk()?);
    (waiting > 0 && in_flight == 0 && window >= segment).then_some(acknowledged)
}

/// The retransmissions, and the probes, that have gone unanswered in a row.
fn timeouts(socket: impl AsFd) -> Option<(u8, u8)> {
    tcp_info(socket).map(|[_state, _congestion_state, retransmits, probes]| (retransmits, probes))
}

/// The first bytes of `struct tcp_info`. The kernel copies only as much of it as is asked for.
#[expect(unsafe_code, reason = "neither socket2 nor rustix has TCP_INFO")]
fn tcp_info<const BYTES: usize>(socket: impl AsFd) -> Option<[u8; BYTES]> {
    let mut info = [0_u8; BYTES];
    let (descriptor, mut len) = (socket.as_fd().as_raw_fd(), info.len() as libc::socklen_t);
    // SAFETY: `socket` keeps the descriptor open, and the kernel writes at most `len` bytes to `info`.
    let status = unsafe {
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut len)
    };
    (status == 0).then_some(info)
}
