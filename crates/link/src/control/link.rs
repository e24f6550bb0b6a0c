//! The task behind one link: it keeps a connection under the ledger while there is something to say.
//!
//! The ledger makes any change of connection safe, so all that is decided here is timing: when to
//! acknowledge, to dial, to give up on a path, and to close.

use std::future::pending;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tenure_core::{Event, NodeId, Peer};
use tokio::sync::mpsc;
use tokio::time::Instant;
use tracing::{debug, warn};

use super::{Ledger, SEGMENT_BYTES, batch};
use crate::alarm::Alarm;
use crate::dial::{self, DialError};
use crate::frame::{self, Violation};
use crate::greeting::Purpose;
use crate::listener::Call;
use crate::route::Router;
use crate::wire::{Gauge, Turn, Wire};

const GAUGE: Gauge = Gauge { frame_limit_bytes: SEGMENT_BYTES + 64, buffer_bytes: 32 * 1024 };

/// An acknowledgement waits this long for a message to ride on, unless this much is owed. That is longer than the
/// pause between pings, so a peer that is being watched is never woken for one.
const ACK_DELAY: Duration = Duration::from_millis(400);
const ACK_BYTES: usize = 1 << 20;
/// With no acknowledgement for this long, a new connection beats TCP's back-off on the old.
const STALL: Duration = Duration::from_secs(1);
/// A peer that has been slow to acknowledge is given longer, since a whole fleet's handshakes would slow it more.
const LONGEST_STALL: Duration = Duration::from_secs(4);
/// Each dial that brings no acknowledgement doubles the pause before the next.
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// How often a link that goes round a cut tries the direct path.
const DIRECT_RETRY: Duration = Duration::from_secs(3);
const IDLE: Duration = Duration::from_secs(60);

pub(super) enum Command {
    Send(Bytes),
    Answer { call: Box<Call>, generation: u64 },
}

/// Both ends keep the connection of highest rank, so dials that cross settle on the same one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    generation: u64,
    dialler: NodeId,
}

struct Connection {
    wire: Wire,
    rank: Rank,
}

struct Dial {
    outcome: Pin<Box<dyn Future<Output = Result<Wire, DialError>> + Send>>,
    rank: Rank,
}

#[derive(Clone, Copy)]
enum Path {
    Any,
    Direct,
}

pub(super) struct Link {
    us: Peer,
    peer: Peer,
    router: Arc<Router>,
    ledger: Ledger,
    connection: Option<Connection>,
    dial: Option<Dial>,
    /// The highest that either end is known to have used.
    generation: u64,
    pause: Duration,
    last_dial_ended: Instant,
    /// The last acknowledgement or new connection, or when there began to be something to acknowledge.
    last_progress: Instant,
    /// The same, leaving out new connections.
    waiting_since: Instant,
    stall: Duration,
    last_used: Instant,
    ack_due: Option<Instant>,
    /// The connection broke. The peer may only have moved to another, so a dial asks whether it lives.
    broke: bool,
}

impl Link {
    pub(super) fn new(us: Peer, peer: Peer, router: Arc<Router>) -> Self {
        let now = Instant::now();
        Self {
            us,
            peer,
            router,
            ledger: Ledger::default(),
            connection: None,
            dial: None,
            generation: 0,
            pause: Duration::ZERO,
            last_dial_ended: now,
            last_progress: now,
            waiting_since: now,
            stall: STALL,
            last_used: now,
            ack_due: None,
            broke: false,
        }
    }

    /// When `commands` closes, it sends what it still can, and ends.
    pub(super) async fn run(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let mut alarm = Alarm::new();
        let mut closing = false;
        while !closing || (self.ledger.has_unsent() && (self.connection.is_some() || self.dial.is_some())) {
            let deadline = self.deadline();
            tokio::select! {
                biased;
                command = commands.recv(), if !closing => match command {
                    Some(command) => self.obey(command),
                    None => closing = true,
                },
                turn = next_turn(&mut self.connection) => self.on_turn(turn).await,
                (outcome, rank) = dialled(&mut self.dial) => self.on_dialled(outcome, rank).await,
                // Last, so that after a pause of this process, what has arrived is read before it is missed.
                () = alarm.at(deadline) => self.on_alarm(),
            }
            self.fill_wire();
        }
        if let Some(mut connection) = self.connection {
            connection.wire.queue(&self.ledger.bare_ack());
            connection.wire.close().await;
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Send(batch) => {
                self.last_used = Instant::now();
                if !self.ledger.awaits_ack() {
                    (self.last_progress, self.waiting_since) = (self.last_used, self.last_used);
                }
                self.ledger.push(batch);
                if self.connection.is_none() {
                    self.dial_if_due(self.last_used);
                }
            }
            Command::Answer { call, generation } => {
                self.generation = self.generation.max(generation);
                self.adopt(call.accept(), Rank { generation, dialler: self.peer.incarnation.node });
            }
        }
    }

    fn fill_wire(&mut self) {
        let Some(Connection { wire, .. }) = &mut self.connection else { return };
        while wire.has_room()
            && let Some((header, payload)) = self.ledger.next_segment()
        {
            wire.queue_with(&header, |out| out.extend_from_slice(payload));
        }
        match self.ledger.owed_bytes() {
            None => self.ack_due = None,
            Some(owed) if owed >= ACK_BYTES => self.acknowledge(),
            Some(_) => self.ack_due = self.ack_due.or(Some(self.last_used + ACK_DELAY)),
        }
    }

    fn acknowledge(&mut self) {
        self.ack_due = None;
        if let Some(connection) = &mut self.connection {
            connection.wire.queue(&self.ledger.bare_ack());
        }
    }

    async fn on_turn(&mut self, turn: io::Result<Turn>) {
        let outcome = match turn {
            Ok(Turn::Frame(body)) => self.on_frame(body).await,
            Ok(Turn::Drained) => Ok(()),
            Ok(Turn::Closed) => return self.connection = None,
            Err(error) => Err(error),
        };
        if let Err(error) = outcome {
            debug!(peer = %self.peer.address, "a link's connection broke: {error}");
            self.connection = None;
            self.broke = true;
            self.dial_if_due(Instant::now());
        }
    }

    async fn on_frame(&mut self, body: Bytes) -> io::Result<()> {
        let (header, payload) = frame::decode(&body)?;
        let acked = self.ledger.acked();
        let batch = match self.ledger.receive(header, payload, batch::decode) {
            Ok(batch) => batch,
            Err(why) => return Err(self.refuse(why).await),
        };
        self.last_used = Instant::now();
        if self.ledger.acked() > acked {
            let lateness = (self.last_used - self.waiting_since).saturating_sub(ACK_DELAY);
            self.stall = (STALL + 3 * lateness).min(LONGEST_STALL);
            (self.last_progress, self.waiting_since) = (self.last_used, self.last_used);
            self.pause = Duration::ZERO;
        }
        if let Some(messages) = batch {
            self.router
                .post
                .event(Event::Received { from: self.peer, to: self.us.incarnation, messages })
                .await;
        }
        Ok(())
    }

    async fn refuse(&mut self, why: Violation) -> io::Error {
        warn!(peer = %self.peer.address, "{why}");
        // The peer would send the same batch on every new connection, and nothing behind it could ever arrive.
        if matches!(why, Violation::TooLong(_) | Violation::Malformed(_)) {
            self.router.post.event(Event::Unreadable(self.peer)).await;
        }
        why.into()
    }

    fn start_dial(&mut self, path: Path) {
        self.generation = self.generation.saturating_add(1);
        let (peer, router, generation) = (self.peer, self.router.clone(), self.generation);
        let purpose = Purpose::Control { from: self.us, to: peer.incarnation, generation };
        self.dial = Some(Dial {
            rank: Rank { generation, dialler: self.us.incarnation.node },
            outcome: match path {
                Path::Any if self.pause.is_zero() => Box::pin(router.reach(peer, purpose)),
                Path::Any => Box::pin(router.reach_again(peer, purpose)),
                Path::Direct => {
                    Box::pin(async move { dial::direct(peer.address, purpose, &router.credentials).await })
                }
            },
        });
    }

    async fn on_dialled(&mut self, outcome: Result<Wire, DialError>, rank: Rank) {
        self.broke = false;
        self.last_dial_ended = Instant::now();
        self.pause = (2 * self.pause).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        match outcome {
            Ok(wire) => self.adopt(wire, rank),
            Err(error) => {
                debug!(peer = %self.peer.address, "cannot open a link: {error}");
                // A busy peer drops calls too. A dying one refuses the next.
                self.broke = matches!(error, DialError::Broke(_)) && self.connection.is_none();
                if error.shows_absence() {
                    self.router.post.event(Event::LinkBroke(self.peer.incarnation)).await;
                }
            }
        }
    }

    fn adopt(&mut self, wire: Wire, rank: Rank) {
        if self.connection.as_ref().is_some_and(|current| current.rank > rank) {
            return;
        }
        match wire.settle(GAUGE) {
            Ok(wire) => self.connection = Some(Connection { wire, rank }),
            Err(error) => return debug!(peer = %self.peer.address, "cannot use a connection: {error}"),
        }
        self.dial.take_if(|dial| dial.rank < rank);
        self.broke = false;
        self.ledger.rewind();
        self.last_progress = Instant::now();
        self.last_used = self.last_progress;
    }

    fn next_dial(&self) -> Option<(Instant, Path)> {
        if self.dial.is_some() {
            return None;
        }
        let rested = self.last_dial_ended + self.pause;
        let Some(connection) = &self.connection else {
            return (self.broke || self.ledger.awaits_ack()).then_some((rested, Path::Any));
        };
        let stalled =
            self.ledger.awaits_ack().then(|| (rested.max(self.last_progress + self.stall), Path::Any));
        let healed =
            connection.wire.is_tunnelled().then(|| (self.last_dial_ended + DIRECT_RETRY, Path::Direct));
        stalled.into_iter().chain(healed).min_by_key(|&(at, _)| at)
    }

    fn dial_if_due(&mut self, now: Instant) {
        if let Some((_, path)) = self.next_dial().filter(|&(at, _)| at <= now) {
            self.start_dial(path);
        }
    }

    fn idle_at(&self) -> Option<Instant> {
        (self.connection.is_some() && !self.ledger.awaits_ack()).then(|| self.last_used + IDLE)
    }

    fn deadline(&self) -> Option<Instant> {
        [self.ack_due, self.idle_at(), self.next_dial().map(|(at, _)| at)].into_iter().flatten().min()
    }

    fn on_alarm(&mut self) {
        let now = Instant::now();
        if self.ack_due.is_some_and(|due| due <= now) {
            self.acknowledge();
        }
        if self.idle_at().is_some_and(|idle| idle <= now)
            && let Some(connection) = self.connection.take()
        {
            tokio::spawn(connection.wire.close());
        }
        self.dial_if_due(now);
    }
}

async fn next_turn(connection: &mut Option<Connection>) -> io::Result<Turn> {
    match connection {
        Some(connection) => connection.wire.turn().await,
        None => pending().await,
    }
}

async fn dialled(slot: &mut Option<Dial>) -> (Result<Wire, DialError>, Rank) {
    let Some(dial) = slot else { return pending().await };
    let ended = (dial.outcome.as_mut().await, dial.rank);
    *slot = None;
    ended
}
