//! One connection to a source, opened on demand, with many requests in flight on it.
//!
//! Every piece that enters a lane leaves it within a few seconds of the source's last sign of life. A
//! connection that fails is replaced, round a cut if need be, and its pieces resume where they stopped.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_core::{DownloadError, Peer};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tracing::debug;

use super::download::Piece;
use super::{GAUGE, IDLE, Request, Response, WINDOW_REQUESTS};
use crate::alarm::Alarm;
use crate::frame::{self, Violation};
use crate::greeting::Purpose;
use crate::route::Router;
use crate::wire::{Turn, Wire};

/// A source that is working says so several times within this.
const SILENCE: Duration = Duration::from_secs(2);
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// After this long a tunnel takes no more requests, so that the direct path is tried again.
const TUNNEL_LIFE: Duration = Duration::from_secs(10);

pub(super) struct Lane {
    source: Peer,
    router: Arc<Router>,
    queue: mpsc::UnboundedReceiver<Piece>,
    asked: FxHashMap<u64, Piece>,
    next_number: u64,
}

impl Lane {
    pub(super) fn new(source: Peer, router: Arc<Router>, queue: mpsc::UnboundedReceiver<Piece>) -> Self {
        Self { source, router, queue, asked: FxHashMap::default(), next_number: 0 }
    }

    pub(super) async fn run(mut self) {
        while let Some(piece) = self.queue.recv().await {
            self.admit(piece);
            while !self.asked.is_empty() {
                let mut answered = false;
                if let Err(error) = Box::pin(self.use_connection(&mut answered)).await {
                    debug!(source = %self.source.address, "a bulk connection failed: {error}");
                    if !answered {
                        self.asked.clear();
                        while self.queue.try_recv().is_ok() {}
                    }
                }
                self.asked.retain(|_, piece| piece.is_wanted());
            }
            self.asked.shrink_to_fit();
        }
    }

    fn admit(&mut self, piece: Piece) -> Request {
        self.next_number += 1;
        let request = piece.request(self.next_number);
        self.asked.insert(request.number, piece);
        request
    }

    /// Makes a connection, and uses it until it fails or is no longer needed.
    async fn use_connection(&mut self, answered: &mut bool) -> io::Result<()> {
        let mut wire = self.dial().await?;
        let retire_at = wire.is_tunnelled().then(|| Instant::now() + TUNNEL_LIFE);
        let mut busy_since = Instant::now();
        let mut alarm = Alarm::new();
        loop {
            let retiring = retire_at.is_some_and(|at| at <= Instant::now());
            if retiring && self.asked.is_empty() {
                break;
            }
            let patience = if self.asked.is_empty() { IDLE } else { SILENCE };
            let deadline = |wire: &Wire| wire.last_read().max(busy_since) + patience;
            let wake_at = deadline(&wire);
            tokio::select! {
                biased;
                Some(piece) = self.queue.recv(), if !retiring && self.asked.len() < WINDOW_REQUESTS => {
                    if self.asked.is_empty() {
                        busy_since = Instant::now();
                    }
                    wire.queue(&self.admit(piece));
                }
                turn = wire.turn() => match turn? {
                    Turn::Frame(body) => {
                        self.on_response(&body)?;
                        *answered = true;
                    }
                    Turn::Drained => {}
                    Turn::Closed => return Err(io::ErrorKind::ConnectionAborted.into()),
                },
                () = alarm.at(Some(wake_at)) => {
                    // Part of a frame is a sign of life too.
                    if deadline(&wire) > wake_at {
                        continue;
                    }
                    if self.asked.is_empty() {
                        break;
                    }
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
        tokio::spawn(wire.close());
        Ok(())
    }

    /// A new connection, with a request queued on it for all that is outstanding, oldest first.
    async fn dial(&self) -> io::Result<Wire> {
        let reaching = self.router.clone().reach(self.source, Purpose::Bulk(self.source.incarnation.node));
        let mut wire = timeout(DIAL_TIMEOUT, reaching).await?.map_err(io::Error::other)?.settle(GAUGE)?;
        let mut requests: Vec<_> = self.asked.iter().map(|(&number, piece)| piece.request(number)).collect();
        requests.sort_by_key(|request| request.number);
        requests.iter().for_each(|request| wire.queue(request));
        Ok(wire)
    }

    fn on_response(&mut self, body: &[u8]) -> Result<(), Violation> {
        const UNASKED: Violation = Violation::Unexpected("an answer came to nothing that was asked");
        let (number, outcome) = match frame::decode(body)? {
            (Response::Working, _) => return Ok(()),
            (Response::Missing(number), _) => (number, Err(DownloadError::Missing)),
            (Response::Chunk(number), bytes) => {
                let piece = self.asked.get_mut(&number);
                let piece =
                    piece.filter(|piece| bytes.len() as u64 <= piece.remaining_bytes()).ok_or(UNASKED)?;
                piece.fill(bytes);
                if piece.remaining_bytes() > 0 {
                    return Ok(());
                }
                (number, Ok(()))
            }
        };
        self.asked.remove(&number).ok_or(UNASKED)?.end(outcome);
        Ok(())
    }
}
