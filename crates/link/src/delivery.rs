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

/// The retransmissions, and the probes, that have gone unanswered in a row.
#[expect(unsafe_code, reason = "neither socket2 nor rustix has TCP_INFO")]
fn timeouts(socket: impl AsFd) -> Option<(u8, u8)> {
    // `struct tcp_info` begins with these bytes, and the kernel copies only as much of it as is asked for.
    let mut info = [0_u8; 4];
    let (descriptor, mut len) = (socket.as_fd().as_raw_fd(), info.len() as libc::socklen_t);
    // SAFETY: `socket` keeps the descriptor open, and the kernel writes at most `len` bytes to `info`.
    let status = unsafe {
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut len)
    };
    let [_state, _congestion_state, retransmits, probes] = info;
    (status == 0).then_some((retransmits, probes))
}
