//! A socket that is read in large bites, since rustls by itself asks for 4 KiB at a time.
//!
//! The buffer is never cleared, so a connection that carries little touches few of its pages. Most carry little.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

pub(crate) struct ReadAhead {
    pub(crate) socket: TcpStream,
    buffer: Vec<u8>,
    taken: usize,
}

impl ReadAhead {
    pub(crate) fn new(socket: TcpStream, bytes: usize) -> Self {
        Self { socket, buffer: Vec::with_capacity(bytes), taken: 0 }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.taken == self.buffer.len()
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
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    /// Tokio's own would call `writev`, which raises `SIGPIPE` if the peer has gone. A driver need not ignore that.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let send =
            || Ok(sendmsg(&self.socket, parts, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)?);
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
