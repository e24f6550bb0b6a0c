//! The task behind one link: it keeps a connection under the ledger while there is something to say.
//!
//! The ledger makes any change of connection safe, so all that is left is timing. When to acknowledge is decided
//! here, and when to dial and to close by [`crate::policy`].

use std::future::pending;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tenure_core::{Event, Message, NodeId, Peer};
use tokio::sync::mpsc;
use tokio::time::Instant;
use tracing::{debug, warn};

use super::users;
use super::{Class, Ledger, SEGMENT_BYTES, batch};
use crate::Role;
use crate::alarm::Alarm;
use crate::black_holes;
use crate::dial::DialError;
use crate::frame::{self, Violation};
use crate::greeting::Purpose;
use crate::listener::Call;
use crate::policy::{IdleTimeout, Path, Reason, Redials};
use crate::route::{DialPermit, Router};
use crate::wire::{Gauge, Turn, Wire};

const GAUGE: Gauge = Gauge { frame_limit_bytes: SEGMENT_BYTES + 64, buffer_bytes: 32 * 1024 };

/// The kernel takes no more while it has this much that it has yet to send, since an urgent message cannot overtake that.
const UNSENT_BYTES: u32 = 128 * 1024;

/// An acknowledgement waits this long for a message to ride on, unless this much is owed. That is longer than the
/// pause between pings, so a peer that is being watched is never woken for one.
const ACK_DELAY: Duration = Duration::from_millis(400);
const ACK_BYTES: usize = 1 << 20;

pub(super) enum Command {
    Send(Vec<Message>),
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
    /// The peer dialled it through a relay.
    is_relayed: bool,
}

/// One connection may stall because of a cut. If its successor stalls too before anything is acknowledged, and a third
/// is then made, handshakes get through and the messages do not.
const STALLS_IN_A_BLACK_HOLE: u32 = 2;

impl Connection {
    fn is_delivering(&self) -> bool {
        !self.is_relayed && self.wire.is_delivering()
    }
}

type Pending<T> = Pin<Box<dyn Future<Output = T> + Send>>;

enum Dial {
    /// It has cost nothing yet, so it is dropped if the link recovers meanwhile.
    Queued {
        turn: Pending<DialPermit>,
        reason: Reason,
    },
    Running {
        outcome: Pending<Result<Wire, DialError>>,
        rank: Rank,
    },
}

enum DialStep {
    Permitted(DialPermit, Reason),
    Ended(Result<Wire, DialError>, Rank),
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
    /// The connections that have been replaced while the kernel was retransmitting, since the last acknowledgement.
    stalls: u32,
    /// Whether the latest is to be counted so. The peer may close it before its successor is adopted.
    has_stalled: bool,
    redials: Redials,
    idle: IdleTimeout,
    last_used: Instant,
    ack_due: Option<Instant>,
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
            stalls: 0,
            has_stalled: false,
            redials: Redials::new(now),
            idle: IdleTimeout::default(),
            last_used: now,
            ack_due: None,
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
                step = next_step(&mut self.dial) => match step {
                    DialStep::Permitted(permit, reason) => self.start_dial(permit, reason),
                    DialStep::Ended(outcome, rank) => self.on_dialled(outcome, rank).await,
                },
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
            Command::Send(mut messages) => {
                self.last_used = Instant::now();
                self.redials.on_sent(self.last_used);
                let urgent: Vec<_> = messages.extract_if(.., |it| it.is_urgent()).collect();
                batch::encode(&urgent).for_each(|batch| self.ledger.push(Class::Urgent, batch));
                batch::encode(&messages).for_each(|batch| self.ledger.push(Class::Ordinary, batch));
                if self.connection.is_none() {
                    self.dial_if_due(self.last_used);
                }
            }
            Command::Answer { call, generation } => {
                self.generation = self.generation.max(generation);
                let is_relayed = matches!(call.purpose, Purpose::Control { is_relayed: true, .. });
                let rank = Rank { generation, dialler: self.peer.incarnation.node };
                self.adopt(Connection { wire: call.accept(), rank, is_relayed });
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
            Ok(Turn::Closed) => return drop(self.take_idle_connection()),
            Err(error) => Err(error),
        };
        if let Err(error) = outcome {
            debug!(peer = %self.peer.address, "a link's connection broke: {error}");
            self.connection = None;
            self.redials.on_broke();
            self.dial.take_if(|dial| matches!(dial, Dial::Queued { .. }));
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
            (self.stalls, self.has_stalled) = (0, false);
            self.redials.on_acked(self.ledger.awaits_ack(), self.last_used);
            self.dial.take_if(|dial| matches!(dial, Dial::Queued { reason: Reason::Stalled, .. }));
        }
        if let Some(mut messages) = batch {
            let peer = self.connection.as_ref().and_then(|it| it.wire.peer());
            if let Some(user) = peer.filter(|it| it.principal.role == Role::User).cloned() {
                let (driver, us) = (self.peer.incarnation.node, &self.router.credentials);
                if let Err(why) = users::vet(&mut messages, driver, &user.principal.name, us).await {
                    // The batch has been counted as received, so the link cannot go on without it.
                    self.router.post.event(Event::Unreadable(self.peer)).await;
                    return Err(self.refuse(why).await);
                }
            }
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

    fn note_stall(&mut self) {
        self.has_stalled |= self.connection.as_ref().is_some_and(|it| it.wire.is_retransmitting());
    }

    fn start_dial(&mut self, permit: DialPermit, reason: Reason) {
        self.note_stall();
        self.generation = self.generation.saturating_add(1);
        let generation = self.generation;
        let purpose =
            Purpose::Control { from: self.us, to: self.peer.incarnation, generation, is_relayed: false };
        self.dial = Some(Dial::Running {
            rank: Rank { generation, dialler: self.us.incarnation.node },
            outcome: match reason {
                Reason::Unconnected(_) | Reason::Stalled => Box::pin(permit.dial(purpose)),
                Reason::LeaveTunnel => Box::pin(permit.dial_directly(purpose)),
            },
        });
    }

    async fn on_dialled(&mut self, outcome: Result<Wire, DialError>, rank: Rank) {
        self.redials.on_dial_ended(matches!(outcome, Err(DialError::Broke(_))), Instant::now());
        match outcome {
            Ok(wire) => self.adopt(Connection { wire, rank, is_relayed: false }),
            Err(error) => {
                debug!(peer = %self.peer.address, "cannot open a link: {error}");
                // A peer that is reached through a relay is not absent: a firewall refuses the direct path.
                let is_tunnelled = self.connection.as_ref().is_some_and(|it| it.wire.is_tunnelled());
                if error.shows_absence() && !is_tunnelled {
                    self.router.post.event(Event::LinkBroke(self.peer.incarnation)).await;
                }
            }
        }
    }

    fn adopt(&mut self, Connection { wire, rank, is_relayed }: Connection) {
        if self.connection.as_ref().is_some_and(|current| current.rank > rank) {
            return;
        }
        self.note_stall();
        self.stalls += u32::from(std::mem::take(&mut self.has_stalled));
        if self.stalls >= STALLS_IN_A_BLACK_HOLE
            && let Some(address) = wire.far_end()
        {
            black_holes::record(address.ip());
        }
        let path = if wire.is_tunnelled() { Path::Tunnel } else { Path::Direct };
        match wire.limit_unsent(UNSENT_BYTES).and_then(|()| wire.settle(GAUGE)) {
            Ok(wire) => self.connection = Some(Connection { wire, rank, is_relayed }),
            Err(error) => return debug!(peer = %self.peer.address, "cannot use a connection: {error}"),
        }
        self.dial.take_if(|dial| !matches!(dial, Dial::Running { rank: ours, .. } if *ours >= rank));
        self.ledger.rewind();
        self.last_used = Instant::now();
        self.redials.on_connected(path, self.last_used);
        self.idle.on_opened(self.last_used);
    }

    fn take_idle_connection(&mut self) -> Option<Connection> {
        self.redials.on_closed();
        self.idle.on_closed(Instant::now());
        self.dial.take_if(|dial| matches!(dial, Dial::Queued { .. }));
        self.connection.take()
    }

    fn dial_if_due(&mut self, now: Instant) {
        let is_delivering = || self.connection.as_ref().is_some_and(Connection::is_delivering);
        if self.dial.is_none()
            && let Some(reason) = self.redials.poll(is_delivering, now)
        {
            let turn = Box::pin(self.router.clone().wait_for_turn(self.peer, reason.priority()));
            self.dial = Some(Dial::Queued { turn, reason });
        }
    }

    fn idle_at(&self) -> Option<Instant> {
        (self.connection.is_some() && !self.ledger.awaits_ack()).then(|| self.last_used + self.idle.get())
    }

    fn deadline(&self) -> Option<Instant> {
        let dial_at = self.redials.deadline().filter(|_| self.dial.is_none());
        [self.ack_due, self.idle_at(), dial_at].into_iter().flatten().min()
    }

    fn on_alarm(&mut self) {
        let now = Instant::now();
        if self.ack_due.is_some_and(|due| due <= now) {
            self.acknowledge();
        }
        if self.idle_at().is_some_and(|idle| idle <= now)
            && let Some(connection) = self.take_idle_connection()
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

async fn next_step(dial: &mut Option<Dial>) -> DialStep {
    let step = match dial {
        None => pending().await,
        Some(Dial::Queued { turn, reason }) => DialStep::Permitted(turn.await, *reason),
        Some(Dial::Running { outcome, rank }) => DialStep::Ended(outcome.await, *rank),
    };
    *dial = None;
    step
}
