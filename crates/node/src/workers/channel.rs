//! The node's end of one worker's socket and ring. It never blocks, and takes one read's worth at a time.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};

use rustix::net::{RecvFlags, SendFlags, Shutdown};
use tenure_core::{Reply, Request};
use tenure_store::{Ring, Urgency};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::watch::watch;
use crate::wire::{FrameError, Inbox, Outbox, READ_BYTES, is_counted, take_frame};

#[derive(Debug, thiserror::Error)]
pub enum Broken {
    #[error("it closed its channel")]
    Closed,
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Broken {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

pub struct Channel {
    socket: AsyncFd<OwnedFd>,
    /// The socket again, watched for room, but only while it is full: otherwise each read by the worker
    /// would wake the node for nothing.
    full_socket: Option<AsyncFd<OwnedFd>>,
    incoming: Incoming,
    pub outbox: Outbox<Reply>,
}

/// Merges the requests from the socket with those from the ring.
struct Incoming {
    inbox: Inbox<Request>,
    frames_from_socket: u64,
    ring: Ring,
    record: Vec<u8>,
}

impl Channel {
    pub fn new(socket: OwnedFd, ring: Ring) -> io::Result<Self> {
        let socket = watch(socket, Interest::READABLE)?;
        let incoming = Incoming { inbox: Inbox::default(), frames_from_socket: 0, ring, record: Vec::new() };
        Ok(Self { socket, full_socket: None, incoming, outbox: Outbox::default() })
    }

    pub fn ring(&self) -> &Ring {
        &self.incoming.ring
    }

    /// A record that comes after an unread frame of the socket is left, and is passed on with that frame.
    pub fn read_ring(&mut self, mut pass_on: impl FnMut(Request)) -> Result<(), Broken> {
        self.incoming.read_ring(&mut pass_on)
    }

    /// Passes on a bite of requests, and has the caller woken when there are more.
    pub fn read(&mut self, cx: &mut Context, mut pass_on: impl FnMut(Request)) -> Result<(), Broken> {
        while let Poll::Ready(readiness) = self.socket.poll_read_ready(cx) {
            let mut readiness = readiness?;
            if self.incoming.read_once(self.socket.get_ref(), &mut pass_on)? == Read::Part {
                cx.waker().wake_by_ref();
                break;
            }
            readiness.clear_ready();
        }
        Ok(())
    }

    /// Passes on every whole request that a dead worker left behind.
    pub fn drain(&mut self, mut pass_on: impl FnMut(Request)) {
        // A process that the task forked could otherwise go on writing for ever.
        let _ = rustix::net::shutdown(&self.socket, Shutdown::Both);
        [Urgency::Awaited, Urgency::Unawaited].into_iter().for_each(|it| self.ring().set_open(it, false));
        let _ = self.read_ring(&mut pass_on);
        while let Ok(Read::Part) = self.incoming.read_once(self.socket.get_ref(), &mut pass_on) {}
    }

    /// Writes what fits, and has the caller woken when there is room for the rest.
    pub fn flush(&mut self, cx: &mut Context) -> Result<(), Broken> {
        match self.outbox.flush(Socket(self.socket.get_ref())) {
            Ok(()) => self.full_socket = None,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                let watched = match self.full_socket.take() {
                    Some(watched) => watched,
                    None => watch(self.socket.get_ref().try_clone()?, Interest::WRITABLE)?,
                };
                if let Poll::Ready(readiness) = self.full_socket.insert(watched).poll_write_ready(cx) {
                    readiness?.clear_ready();
                    cx.waker().wake_by_ref();
                }
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }
}

/// How much of what had arrived a read took.
#[derive(PartialEq, Eq)]
enum Read {
    All,
    Part,
}

impl Incoming {
    fn read_once(&mut self, socket: &OwnedFd, pass_on: &mut impl FnMut(Request)) -> Result<Read, Broken> {
        let count = match self.inbox.fill(Socket(socket)) {
            Ok(0) => return Err(Broken::Closed),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(Read::All),
            outcome => outcome?,
        };
        self.read_ring(pass_on)?;
        while let Some(request) = self.inbox.pop()? {
            self.frames_from_socket += u64::from(is_counted(&request));
            pass_on(request);
            self.read_ring(pass_on)?;
        }
        // A short read has emptied the socket, which saves the call that would say so.
        Ok(if count == READ_BYTES { Read::Part } else { Read::All })
    }

    fn read_ring(&mut self, pass_on: &mut impl FnMut(Request)) -> Result<(), Broken> {
        while self.ring.take(self.frames_from_socket, &mut self.record)? {
            let mut frames = &self.record[..];
            while let Some(request) = take_frame(&mut frames)? {
                pass_on(request);
            }
        }
        Ok(())
    }
}

/// Never blocks, and raises no `SIGPIPE`, which the program that embeds this node may not be ignoring.
struct Socket<'a>(&'a OwnedFd);

impl io::Read for Socket<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        Ok(rustix::net::recv(self.0, into, RecvFlags::DONTWAIT)?.0)
    }
}

impl Write for Socket<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(self.0, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
