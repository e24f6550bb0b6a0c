//! Frames over one TLS connection, in both directions at once.
//!
//! All progress is kept in the wire, so a [`turn`](Wire::turn) may be abandoned at any point. Writing
//! never waits for reading or the reverse, so two ends that both send a lot cannot deadlock.

use std::future::poll_fn;
use std::io::{self, IoSlice, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use serde::Serialize;
use socket2::SockRef;
use tenure_store::ForkGuard;
use tokio::io::{AsyncBufRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsStream;

use crate::black_holes::{self, Detector};
use crate::identity::{Keys, Proof};
use crate::transport::Transport;
use crate::{Credentials, Identity, delivery, frame};

const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The sizes that suit one kind of traffic.
#[derive(Clone, Copy)]
pub(crate) struct Gauge {
    pub(crate) frame_limit_bytes: usize,
    /// How much to read, and to queue, at once.
    pub(crate) buffer_bytes: usize,
}

const GREETING: Gauge = Gauge { frame_limit_bytes: 1024, buffer_bytes: 1024 };

pub(crate) enum Turn {
    Frame(Bytes),
    /// All that was queued is with the kernel.
    Drained,
    /// The other end closed on purpose. Any other end is an error.
    Closed,
}

/// Whether a wire that failed so was closed in good order but with no goodbye, as when the other process dies. A process
/// that dies with bytes unread resets its connections instead, like a firewall.
pub fn was_closed_by_kernel(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::BrokenPipe)
}

pub(crate) struct Wire {
    stream: Box<TlsStream<Transport>>,
    gauge: Gauge,
    incoming: BytesMut,
    outgoing: Vec<u8>,
    /// How much of `outgoing` TLS has taken.
    written: usize,
    /// How many more bytes are queued, that went to TLS without passing through `outgoing`.
    bypassed: usize,
    writes_first: bool,
    last_read: Instant,
    last_written: Instant,
    detector: Detector,
    /// Present once the greeting has been read.
    proof: Option<Box<Proof>>,
}

impl Wire {
    pub(crate) fn new(stream: impl Into<TlsStream<Transport>>) -> Self {
        let now = Instant::now();
        Self {
            stream: Box::new(stream.into()),
            gauge: GREETING,
            incoming: BytesMut::new(),
            outgoing: Vec::new(),
            written: 0,
            bypassed: 0,
            writes_first: false,
            last_read: now,
            last_written: now,
            detector: Detector::new(now),
            proof: None,
        }
    }

    /// From now on, it fails as soon as its peer would no longer be let in. `keys` are those of its handshake.
    pub(crate) fn hold_to_proof(&mut self, us: &Credentials, keys: Arc<Keys>) -> io::Result<()> {
        let chain = self.stream.get_ref().1.peer_certificates().unwrap_or_default();
        self.proof = Some(Proof::new(us, keys, chain)?.into());
        Ok(())
    }

    /// `None` with a secret.
    pub(crate) fn peer(&self) -> Option<&Arc<Identity>> {
        self.proof.as_ref()?.peer.as_ref()
    }

    /// Readies it, after the greeting, for the traffic that it will carry on the current runtime.
    pub(crate) fn settle(mut self, gauge: Gauge) -> io::Result<Self> {
        match &mut *self.stream {
            TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(2 * gauge.buffer_bytes)),
            TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(2 * gauge.buffer_bytes)),
        }
        self.stream.get_mut().0.settle(gauge.buffer_bytes)?;
        Ok(Self { gauge, ..self })
    }

    /// Lets this machine's other packets, heartbeats among them, leave ahead of this wire's.
    pub(crate) fn give_way(&self) -> io::Result<()> {
        self.stream.get_ref().0.give_way()
    }

    /// Lets this wire's packets leave ahead of this machine's others.
    pub(crate) fn go_first(&self) -> io::Result<()> {
        self.stream.get_ref().0.go_first()
    }

    pub(crate) fn limit_unsent(&self, bytes: u32) -> io::Result<()> {
        SockRef::from(self.stream.get_ref().0.socket()).set_tcp_notsent_lowat(bytes)
    }

    /// Whether what is sent is known to reach the other machine. Through a tunnel, the kernel cannot know.
    pub(crate) fn is_delivering(&self) -> bool {
        !self.is_tunnelled() && delivery::is_delivering(self.stream.get_ref().0.socket())
    }

    /// Whether the kernel keeps sending the same packet. If the host can be reached meanwhile, it is in a black hole.
    pub(crate) fn is_retransmitting(&self) -> bool {
        let socket = self.stream.get_ref().0.socket();
        delivery::retransmissions(socket) >= delivery::TIMEOUTS_IN_A_ROW
            || delivery::held_back_at(socket).is_some()
    }

    /// Whether this machine drops its packets as they leave, and has let no large one through since the handshake.
    pub(crate) fn is_held_back_from_the_start(&self) -> bool {
        let acknowledged = delivery::held_back_at(self.stream.get_ref().0.socket());
        acknowledged.is_some_and(|bytes| bytes <= black_holes::SMALL_PACKET_BYTES as u64)
    }

    /// Later packets to its host will be small. Dropping this wire resets it, since a goodbye would never arrive.
    pub(crate) fn note_black_hole(&self) {
        let socket = self.stream.get_ref().0.socket();
        let _ = SockRef::from(socket).set_linger(Some(Duration::ZERO));
        if let Ok(address) = socket.peer_addr() {
            black_holes::record(address.ip());
        }
    }

    /// Has it send large packets, whatever is known of the path.
    pub(crate) fn use_as_probe(&mut self) {
        if let Transport::Direct(direct) = self.stream.get_mut().0 {
            direct.is_probe = true;
        }
    }

    /// Another descriptor for its socket, which stays open for as long as that does.
    pub(crate) fn duplicate_socket(&self) -> io::Result<OwnedFd> {
        let guard = ForkGuard::for_new_socket();
        let duplicate = self.stream.get_ref().0.socket().as_fd().try_clone_to_owned()?;
        guard.close_on_fork(&duplicate);
        Ok(duplicate)
    }

    /// `None` through a tunnel, or once it has broken.
    pub(crate) fn far_end(&self) -> Option<SocketAddr> {
        match self.stream.get_ref().0 {
            Transport::Direct(direct) => direct.socket.peer_addr().ok(),
            Transport::Tunnel(_) => None,
        }
    }

    pub(crate) fn is_tunnelled(&self) -> bool {
        matches!(self.stream.get_ref().0, Transport::Tunnel(_))
    }

    pub(crate) fn last_read(&self) -> Instant {
        self.last_read
    }

    /// Since when nothing could be written, if anything is waiting to be.
    pub(crate) fn blocked_since(&self) -> Option<Instant> {
        (!self.outgoing.is_empty()).then_some(self.last_written)
    }

    /// Callers queue only while there is room, which is what bounds the queue.
    pub(crate) fn has_room(&self) -> bool {
        self.outgoing.len() + self.bypassed < self.gauge.buffer_bytes
    }

    pub(crate) fn queue(&mut self, header: &impl Serialize) {
        self.queue_with(header, |_| ());
    }

    pub(crate) fn queue_with<T>(
        &mut self,
        header: &impl Serialize,
        payload: impl FnOnce(&mut Vec<u8>) -> T,
    ) -> T {
        if self.outgoing.is_empty() {
            self.last_written = Instant::now();
        }
        frame::encode(&mut self.outgoing, header, payload)
    }

    /// Queues a frame with a large payload, which is encrypted from where it lies if TLS can take it now.
    pub(crate) fn queue_bytes(&mut self, header: &impl Serialize, payload: &[u8]) {
        if self.outgoing.is_empty() {
            self.last_written = Instant::now();
        }
        frame::encode_head(&mut self.outgoing, header, payload.len());
        let head = &self.outgoing[self.written..];
        let parts = [IoSlice::new(head), IoSlice::new(payload)];
        let taken = match &mut *self.stream {
            TlsStream::Client(stream) => stream.get_mut().1.writer().write_vectored(&parts),
            TlsStream::Server(stream) => stream.get_mut().1.writer().write_vectored(&parts),
        };
        let taken = taken.expect("it only buffers");
        let of_payload = taken.saturating_sub(head.len());
        self.written += taken - of_payload;
        self.bypassed += of_payload;
        self.outgoing.extend_from_slice(&payload[of_payload..]);
    }

    /// Writes and reads until there is something to tell.
    pub(crate) async fn turn(&mut self) -> io::Result<Turn> {
        poll_fn(|cx| {
            // Writing and reading take turns to go first, so that a flood either way cannot shut out the other.
            self.writes_first = !self.writes_first;
            if self.writes_first && self.poll_drained(cx)? {
                return Poll::Ready(Ok(Turn::Drained));
            }
            if let Poll::Ready(turn) = self.poll_read(cx)? {
                return Poll::Ready(Ok(turn));
            }
            if !self.writes_first && self.poll_drained(cx)? {
                return Poll::Ready(Ok(Turn::Drained));
            }
            Poll::Pending
        })
        .await
    }

    /// The next frame, where one is due.
    pub(crate) async fn expect_frame(&mut self) -> io::Result<Bytes> {
        loop {
            match self.turn().await? {
                Turn::Frame(frame) => return Ok(frame),
                Turn::Drained => {}
                Turn::Closed => return Err(io::ErrorKind::UnexpectedEof.into()),
            }
        }
    }

    /// Gives up framing, once all that is queued has been written.
    pub(crate) async fn into_stream(mut self) -> io::Result<Box<TlsStream<Transport>>> {
        poll_fn(|cx| self.poll_drain(cx)).await?;
        if !self.incoming.is_empty() {
            return Err(frame::Violation::Unexpected("bytes came before the tunnel was open").into());
        }
        Ok(self.stream)
    }

    /// Sends what is queued and says goodbye, as far as the other end allows.
    pub(crate) async fn close(mut self) {
        let closing = async {
            poll_fn(|cx| self.poll_drain(cx)).await?;
            self.stream.shutdown().await?;
            // Closing a socket with bytes unread resets it, which could lose what was just sent.
            tokio::io::copy_buf(&mut self.stream, &mut tokio::io::sink()).await
        };
        let _ = timeout(CLOSE_TIMEOUT, closing).await;
    }

    fn take_frame(&mut self) -> io::Result<Option<Bytes>> {
        let Some(len) = frame::first(&self.incoming, self.gauge.frame_limit_bytes)?.map(<[u8]>::len) else {
            return Ok(None);
        };
        self.incoming.advance(frame::PREFIX_BYTES);
        Ok(Some(self.incoming.split_to(len).freeze()))
    }

    fn poll_read(&mut self, cx: &mut Context) -> Poll<io::Result<Turn>> {
        loop {
            if let Some(frame) = self.take_frame()? {
                if let Some(proof) = &mut self.proof {
                    proof.check(self.last_read, || {
                        self.stream.get_ref().1.peer_certificates().unwrap_or_default()
                    })?;
                }
                return Poll::Ready(Ok(Turn::Frame(frame)));
            }
            let record = ready!(Pin::new(&mut self.stream).poll_fill_buf(cx))?;
            let len = record.len();
            if len == 0 {
                return Poll::Ready(Ok(Turn::Closed));
            }
            self.incoming.extend_from_slice(record);
            Pin::new(&mut self.stream).consume(len);
            self.last_read = Instant::now();
            let socket = self.stream.get_ref().0.socket();
            if self.detector.on_read(|| delivery::retransmissions(socket), self.last_read) {
                self.note_black_hole();
                return Poll::Ready(Err(io::Error::other("large packets are lost")));
            }
        }
    }

    /// Whether there was something to write, and now all of it is written.
    fn poll_drained(&mut self, cx: &mut Context) -> io::Result<bool> {
        Ok(!self.outgoing.is_empty() && self.poll_drain(cx)?.is_ready())
    }

    fn poll_drain(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while self.written < self.outgoing.len() {
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.outgoing[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                len => self.written += len,
            }
            self.last_written = Instant::now();
        }
        ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
        (self.written, self.bypassed) = (0, 0);
        self.outgoing.clear();
        self.outgoing.shrink_to(4 * self.gauge.buffer_bytes);
        Poll::Ready(Ok(()))
    }
}
