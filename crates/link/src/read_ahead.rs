//! A socket that is read in large bites, since rustls by itself asks for 4 KiB at a time.
//!
//! The buffer is never cleared, so a connection that carries little touches few of its pages. Most carry little.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::black_holes::{self, SMALL_PACKET_BYTES};

pub(crate) struct ReadAhead {
    pub(crate) socket: TcpStream,
    buffer: Vec<u8>,
    taken: usize,
    /// It tests the path, and so sends large packets even into a known black hole.
    pub(crate) is_probe: bool,
}

impl ReadAhead {
    pub(crate) fn new(socket: TcpStream, bytes: usize) -> Self {
        Self { socket, buffer: Vec::with_capacity(bytes), taken: 0, is_probe: false }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.taken == self.buffer.len()
    }

    fn needs_small_packets(&self) -> bool {
        !self.is_probe && black_holes::includes(|| Some(self.socket.peer_addr().ok()?.ip()))
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.is_empty() {
            if into.remaining() >= this.buffer.capacity() {
                return Pin::new(&mut this.socket).poll_read(cx, into);
            }
            this.buffer.clear();
            this.taken = 0;
            ready!(pin!(this.socket.read_buf(&mut this.buffer)).poll(cx))?;
        }
        let len = into.remaining().min(this.buffer.len() - this.taken);
        into.put_slice(&this.buffer[this.taken..][..len]);
        this.taken += len;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAhead {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    /// Tokio's own would call `writev`, which raises `SIGPIPE` if the peer has gone. A driver need not ignore that.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let small;
        let (parts, flags) = match parts.iter().find(|part| !part.is_empty()) {
            Some(first) if self.needs_small_packets() => {
                small = [IoSlice::new(&first[..first.len().min(SMALL_PACKET_BYTES)])];
                // With `EOR` the kernel joins nothing to this write, also not when it sends it again.
                (&small[..], SendFlags::NOSIGNAL | SendFlags::EOR)
            }
            _ => (parts, SendFlags::NOSIGNAL),
        };
        let send = || Ok(sendmsg(&self.socket, parts, &mut SendAncillaryBuffer::default(), flags)?);
        loop {
            ready!(self.socket.poll_write_ready(cx))?;
            match self.socket.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => return Poll::Ready(outcome),
            }
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
