//! Has the kernel kill a worker's process group at a set time, while no process of the node can run.
//!
//! Under the freezer of cgroup v1, a killed process exits only once it is thawed. So its [lifelines](super::lifeline) close too
//! late, and a task's subprocess may write first. A POSIX timer signals only its own process, but a socket can signal a group.
//! This is a loopback connection that ignores its peer, so its keep-alive probes fail when `TCP_USER_TIMEOUT` has passed.
//! The kernel checks that once a second, so the kill comes up to 1.08 s late. Its clock stops while the machine is suspended.
#![allow(unsafe_code)]

use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;
use std::{io, mem};

use libc::c_int;
use rustix::net::sockopt;
use rustix::process::Pid;
use tenure_node::{since_boot, wire};

use super::kill_timer::check;
use super::lifeline;

/// The shortest interval that the kernel allows.
const PROBE_EVERY: Duration = Duration::from_secs(1);

/// The kernel counts probes in one byte, and skips a check when that wraps. So an older connection is replaced.
const MAX_AGE: Duration = Duration::from_secs(120);

/// A loopback connection is made at once, unless a firewall drops it.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

pub struct GroupTimer {
    group: Pid,
    connection: Option<Connection>,
}

impl wire::GroupTimer for GroupTimer {
    fn new(group: Pid) -> Self {
        Self { group, connection: None }
    }

    fn is_set(&self) -> bool {
        self.connection.is_some()
    }

    fn set(&mut self, since_boot: Option<Duration>) -> io::Result<()> {
        let replacement = match since_boot {
            None => None,
            Some(time) => {
                // The old connection is set even if it is about to be replaced, since making another may fail.
                if let Some(connection) = &self.connection {
                    connection.fail_at(time)?;
                    if connection.age()? < MAX_AGE {
                        return Ok(());
                    }
                }
                let connection = Connection::open(self.group)?;
                connection.fail_at(time)?;
                Some(connection)
            }
        };
        // Closing would not stop the old one while a worker that has just been forked has a copy.
        mem::replace(&mut self.connection, replacement).map_or(Ok(()), |old| old.stop())
    }
}

struct Connection {
    socket: TcpStream,
    /// It is kept so that the probes reach no other program's port.
    _peer: TcpStream,
}

impl Connection {
    fn open(group: Pid) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_ttl(64)?;
        let socket = TcpStream::connect_timeout(&listener.local_addr()?, CONNECT_TIMEOUT)?;
        sockopt::set_socket_timeout(&listener, sockopt::Timeout::Recv, Some(CONNECT_TIMEOUT))?;
        let (peer, _) = listener.accept()?;
        drop_packets_below_ttl(&socket, 255)?;
        // An orderly close would wait for answers, which are now dropped.
        sockopt::set_socket_linger(&socket, Some(Duration::ZERO))?;
        sockopt::set_tcp_keepidle(&socket, PROBE_EVERY)?;
        sockopt::set_tcp_keepintvl(&socket, PROBE_EVERY)?;
        lifeline::kill_group_on_event(socket.as_fd(), group)?;
        Ok(Self { socket, _peer: peer })
    }

    fn fail_at(&self, time: Duration) -> io::Result<()> {
        // The age is read first, so a pause between the two clocks cannot make the kill late. Zero would mean no timeout.
        let timeout_ms = (self.age()? + time.saturating_sub(since_boot())).as_millis();
        sockopt::set_tcp_user_timeout(&self.socket, timeout_ms.max(1) as u32)?;
        Ok(sockopt::set_socket_keepalive(&self.socket, true)?)
    }

    fn stop(&self) -> io::Result<()> {
        Ok(sockopt::set_socket_keepalive(&self.socket, false)?)
    }

    /// The time since the handshake, by the clock that the kernel compares with the timeout.
    fn age(&self) -> io::Result<Duration> {
        // SAFETY: zeros are a valid `tcp_info`.
        let mut info: libc::tcp_info = unsafe { mem::zeroed() };
        let (socket, mut size) = (self.socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
        // SAFETY: the kernel writes at most `size` bytes, and both pointers outlive the call.
        check(unsafe {
            libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut size)
        })?;
        Ok(Duration::from_millis(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv).into()))
    }
}

/// Unlike a socket filter, this needs no privilege on any kernel.
fn drop_packets_below_ttl(socket: &TcpStream, ttl: c_int) -> io::Result<()> {
    let size = size_of_val(&ttl) as libc::socklen_t;
    // SAFETY: the option takes an integer, which outlives the call.
    check(unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_IP, libc::IP_MINTTL, (&raw const ttl).cast(), size)
    })
}
