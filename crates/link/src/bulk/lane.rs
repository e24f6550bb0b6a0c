//! One connection to a source, opened on demand, with many requests in flight on it.
//!
//! A connection whose path fails is replaced, round a cut if need be, and its pieces resume where they stopped. One
//! whose source is only slow is kept. Either way, every piece leaves the lane soon after the source's last sign of life.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_core::{DownloadError, Peer};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tracing::debug;

use super::download::{PIECES_AT_ONCE, Piece, SMALL_BYTES};
use super::{GAUGE, Request, Response, WINDOW_REQUESTS};
use crate::alarm::Alarm;
use crate::frame::{self, Violation};
use crate::greeting::Purpose;
use crate::policy::{Backoff, IdleTimeout, PATIENCE_WHILE_DELIVERING, Priority};
use crate::route::Router;
use crate::wire::{Turn, Wire};

/// A source that is working says so more often than this. After each such silence the lane sends something, since the
/// kernel finds out about a failed path only by sending.
const SILENCE: Duration = Duration::from_secs(1);
/// After this long a tunnel takes no more requests, so that the direct path is tried again.
const TUNNEL_LIFE: Duration = Duration::from_secs(10);
/// This often a lane counts the bytes that it has asked for and no longer wants, which keep their copies in the source's memory.
const COUNT_UNWANTED_EVERY: Duration = Duration::from_secs(5);

pub(super) struct Lane {
    source: Peer,
    router: Arc<Router>,
    queue: mpsc::UnboundedReceiver<Piece>,
    asked: FxHashMap<u64, Piece>,
    next_number: u64,
    /// Each connection that brings no answer lengthens it.
    backoff: Backoff,
    next_dial: Instant,
    idle: IdleTimeout,
}

impl Lane {
    pub(super) fn new(source: Peer, router: Arc<Router>, queue: mpsc::UnboundedReceiver<Piece>) -> Self {
        Self {
            source,
            router,
            queue,
            asked: FxHashMap::default(),
            next_number: 0,
            backoff: Backoff::for_dials(),
            next_dial: Instant::now(),
            idle: IdleTimeout::default(),
        }
    }

    pub(super) async fn run(mut self) {
        while let Some(piece) = self.queue.recv().await {
            self.admit(piece);
            while !self.asked.is_empty() {
                let mut answered = false;
                let outcome = Box::pin(self.use_connection(&mut answered)).await;
                if answered {
                    self.backoff.reset();
                }
                if let Err(error) = outcome {
                    debug!(source = %self.source.address, "a bulk connection failed: {error}");
                    if !answered {
                        self.give_up();
                    }
                }
                self.asked.retain(|_, piece| piece.is_wanted());
            }
            self.asked.shrink_to_fit();
        }
    }

    /// Breaks every download that is in the lane.
    fn give_up(&mut self) {
        self.asked.clear();
        while self.queue.try_recv().is_ok() {}
        self.backoff.lengthen();
        self.next_dial = Instant::now() + self.backoff.pause();
    }

    fn admit(&mut self, piece: Piece) -> Request {
        self.next_number += 1;
        let request = piece.request(self.next_number);
        self.asked.insert(request.number, piece);
        request
    }

    /// Makes a connection, and uses it until it fails or is no longer needed.
    async fn use_connection(&mut self, answered: &mut bool) -> io::Result<()> {
        let Some(mut wire) = self.dial().await? else { return Ok(()) };
        let retire_at = wire.is_tunnelled().then(|| Instant::now() + TUNNEL_LIFE);
        let mut busy_since = Instant::now();
        let mut probed = busy_since;
        let mut counted = busy_since;
        let mut alarm = Alarm::new();
        loop {
            let retiring = retire_at.is_some_and(|at| at <= Instant::now());
            if retiring && self.asked.is_empty() {
                break;
            }
            let patience = if self.asked.is_empty() { self.idle.get() } else { SILENCE };
            let deadline = |wire: &Wire| wire.last_read().max(busy_since).max(probed) + patience;
            let wake_at = deadline(&wire);
            tokio::select! {
                biased;
                Some(piece) = self.queue.recv(), if !retiring && self.asked.len() < WINDOW_REQUESTS => {
                    if self.asked.is_empty() {
                        busy_since = Instant::now();
                    }
                    wire.queue(&Some(self.admit(piece)));
                }
                turn = wire.turn() => match turn? {
                    Turn::Frame(body) => {
                        self.on_response(&body)?;
                        *answered = true;
                        // A request cannot be withdrawn, and its bytes would take a slow link from those that are wanted.
                        if self.is_worth_hanging_up() {
                            return Ok(());
                        }
                        if wire.last_read() >= counted.max(busy_since) + COUNT_UNWANTED_EVERY {
                            if self.unwanted_bytes() > SMALL_BYTES {
                                return Ok(());
                            }
                            counted = wire.last_read();
                        }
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
                        self.idle.on_closed(Instant::now());
                        break;
                    }
                    probe(&mut wire, busy_since, probed)?;
                    probed = Instant::now();
                }
            }
        }
        tokio::spawn(wire.close());
        Ok(())
    }

    /// A new connection, with a request queued on it for all that is outstanding, oldest first. `None` if nothing is
    /// wanted any more when its turn comes.
    async fn dial(&mut self) -> io::Result<Option<Wire>> {
        let priority = if self.backoff.pause().is_zero() { Priority::First } else { Priority::Retry };
        if priority == Priority::Retry {
            sleep_until(self.next_dial).await;
        }
        let permit = self.router.clone().wait_for_turn(self.source, priority).await;
        if self.queue.is_empty() && !self.asked.values().any(Piece::is_wanted) {
            return Ok(None);
        }
        let dialled = permit.dial(Purpose::Bulk(self.source.incarnation.node)).await;
        let mut wire = dialled.map_err(io::Error::other)?.settle(GAUGE)?;
        self.idle.on_opened(Instant::now());
        let mut requests: Vec<_> = self.asked.iter().map(|(&number, piece)| piece.request(number)).collect();
        requests.sort_by_key(|request| request.number);
        requests.iter().for_each(|request| wire.queue(&Some(request)));
        Ok(Some(wire))
    }

    fn is_worth_hanging_up(&self) -> bool {
        self.asked.len() <= PIECES_AT_ONCE
            && !self.asked.values().any(Piece::is_wanted)
            && self.unwanted_bytes() > SMALL_BYTES
    }

    fn unwanted_bytes(&self) -> u64 {
        self.asked.values().filter(|piece| !piece.is_wanted()).map(Piece::remaining_bytes).sum()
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

/// Tests the path to a silent source, unless the last test has failed or the silence is too long.
fn probe(wire: &mut Wire, busy_since: Instant, probed: Instant) -> io::Result<()> {
    let silent_since = wire.last_read().max(busy_since);
    if probed > silent_since && (!wire.is_delivering() || probed - silent_since >= PATIENCE_WHILE_DELIVERING)
    {
        return Err(io::ErrorKind::TimedOut.into());
    }
    wire.queue(&None::<Request>);
    Ok(())
}
