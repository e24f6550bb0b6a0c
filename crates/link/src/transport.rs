//! What TLS runs over: a socket of its own, or a tunnel inside a TLS connection to a relay.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tenure_store::ForkGuard;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::read_ahead::ReadAhead;

/// Ends connections to machines that have vanished, where no deadline above would.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(90))
    .with_interval(Duration::from_secs(10))
    .with_retries(3);

/// The last band of the kernel's queues for an interface, in those disciplines that have bands.
const TC_PRIO_BULK: u32 = 2;
/// The first band.
const TC_PRIO_INTERACTIVE: u32 = 6;

pub(crate) enum Transport {
    Direct(ReadAhead),
    Tunnel(Box<TlsStream<Transport>>),
}

trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

pub(crate) fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}

impl Transport {
    /// It reads nothing ahead until it is [settled](Self::settle), so a stranger is given no buffer.
    pub(crate) fn direct(socket: TcpStream) -> Self {
        Self::Direct(ReadAhead::new(socket, 0))
    }

    /// Moves the socket to the current runtime, and starts to read ahead.
    pub(crate) fn settle(&mut self, read_ahead_bytes: usize) -> io::Result<()> {
        match self {
            Self::Direct(direct) => {
                assert!(direct.is_empty(), "a transport is settled once");
                let guard = ForkGuard::for_new_socket();
                let moved = TcpStream::from_std(direct.socket.as_fd().try_clone_to_owned()?.into())?;
                guard.close_on_fork(&moved);
                *direct = ReadAhead::new(moved, read_ahead_bytes);
                Ok(())
            }
            Self::Tunnel(outer) => outer.get_mut().0.settle(read_ahead_bytes),
        }
    }

    pub(crate) fn give_way(&self) -> io::Result<()> {
        SockRef::from(self.socket()).set_priority(TC_PRIO_BULK)
    }

    pub(crate) fn go_first(&self) -> io::Result<()> {
        SockRef::from(self.socket()).set_priority(TC_PRIO_INTERACTIVE)
    }

    /// A tunnel's goes only as far as the relay.
    pub(crate) fn socket(&self) -> &TcpStream {
        match self {
            Self::Direct(direct) => &direct.socket,
            Self::Tunnel(outer) => outer.get_ref().0.socket(),
        }
    }

    fn stream(self: Pin<&mut Self>) -> Pin<&mut dyn Stream> {
        match self.get_mut() {
            Self::Direct(socket) => Pin::new(socket),
            Self::Tunnel(outer) => Pin::new(outer),
        }
    }
}

impl AsyncRead for Transport {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.stream().poll_read(cx, into)
    }
}

impl AsyncWrite for Transport {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.stream().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.stream().poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.stream().poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.stream().poll_shutdown(cx)
    }
}
