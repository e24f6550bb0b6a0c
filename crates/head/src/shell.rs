//! The head's loop: events in, one poll of the core, effects out.
//!
//! It never waits for a connection. A node that lets its queue fill is hung up on, and starts again
//! at `Hello` when it is able.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::{ConnectionId, FromHead, Head, HeadEffect, HeadEvent, Incarnation, Member, Peer, Time};
use tenure_link::{Credentials, Listener, NodeCall, is_gone, serve_as_head};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};
use tracing::{debug, info, warn};

use crate::roster::RosterStore;

const INBOX_EVENTS: usize = 4096;
const QUEUE_MESSAGES: usize = 4096;

enum Inbound {
    Opened(ConnectionId, mpsc::Sender<FromHead>),
    Event(HeadEvent),
    Probed { node: Incarnation, gone: bool },
}

pub(crate) struct Shell {
    core: Head,
    started: Instant,
    store: Box<dyn RosterStore>,
    credentials: Credentials,
    connections: FxHashMap<ConnectionId, mpsc::Sender<FromHead>>,
    /// A paused node takes seconds not to answer, and one dial at a time is enough.
    probing: FxHashSet<Incarnation>,
    post: mpsc::Sender<Inbound>,
    inbox: mpsc::Receiver<Inbound>,
}

impl Shell {
    pub(crate) fn new(saved: Vec<Member>, store: Box<dyn RosterStore>, credentials: Credentials) -> Self {
        let (post, inbox) = mpsc::channel(INBOX_EVENTS);
        Self {
            core: Head::new(saved, Time::default()),
            started: Instant::now(),
            store,
            credentials,
            connections: FxHashMap::default(),
            probing: FxHashSet::default(),
            post,
            inbox,
        }
    }

    pub(crate) async fn run(mut self, listener: Listener, mut stop: oneshot::Receiver<()>) {
        let (post, numbers) = (self.post.clone(), Arc::new(AtomicU64::new(0)));
        tokio::spawn(serve_as_head(listener, self.credentials.clone(), move |call| {
            serve(call, ConnectionId(numbers.fetch_add(1, Ordering::Relaxed)), post.clone())
        }));
        let (mut arrived, mut effects) = (Vec::new(), Vec::new());
        loop {
            arrived.drain(..).for_each(|inbound| self.take(inbound));
            let next_poll = self.core.poll(self.now(), &mut effects);
            effects.drain(..).for_each(|effect| self.carry_out(effect));
            tokio::select! {
                biased;
                _ = &mut stop => return,
                _ = self.inbox.recv_many(&mut arrived, INBOX_EVENTS) => {}
                () = sleep(Duration::from_micros(next_poll.micros).saturating_sub(self.started.elapsed())) => {}
            }
        }
    }

    fn now(&self) -> Time {
        Time::default() + self.started.elapsed()
    }

    fn take(&mut self, inbound: Inbound) {
        match inbound {
            Inbound::Opened(connection, sender) => drop(self.connections.insert(connection, sender)),
            Inbound::Event(event) => {
                if let HeadEvent::Closed(connection) = event {
                    self.connections.remove(&connection);
                }
                self.core.handle(self.now(), event);
            }
            Inbound::Probed { node, gone } => {
                self.probing.remove(&node);
                if gone {
                    self.core.handle(self.now(), HeadEvent::Gone(node));
                }
            }
        }
    }

    fn carry_out(&mut self, effect: HeadEffect) {
        match effect {
            HeadEffect::Save(members) => {
                members.iter().for_each(log);
                if let Err(error) = self.store.save(&members) {
                    warn!("cannot save the roster: {error}; carrying on, since the nodes remember it too");
                }
            }
            HeadEffect::Send(connection, message) => {
                if self.connections.get(&connection).is_some_and(|sender| sender.try_send(message).is_err()) {
                    self.connections.remove(&connection);
                }
            }
            HeadEffect::Probe(peer) => self.probe(peer),
        }
    }

    fn probe(&mut self, peer: Peer) {
        if self.probing.insert(peer.incarnation) {
            let (post, credentials) = (self.post.clone(), self.credentials.clone());
            tokio::spawn(async move {
                let gone = is_gone(peer, &credentials).await;
                let _ = post.send(Inbound::Probed { node: peer.incarnation, gone }).await;
            });
        }
    }
}

async fn serve(call: NodeCall, connection: ConnectionId, post: mpsc::Sender<Inbound>) {
    // Sending fails only while the head is stopping.
    let tell = async |inbound| drop(post.send(inbound).await);
    let (sender, outgoing) = mpsc::channel(QUEUE_MESSAGES);
    tell(Inbound::Opened(connection, sender)).await;
    let deliver = |message| tell(Inbound::Event(HeadEvent::Received(connection, message)));
    let outcome = call.converse(outgoing, deliver).await;
    debug!(?connection, ?outcome, "a connection ended");
    tell(Inbound::Event(HeadEvent::Closed(connection))).await;
}

fn log(Member { peer: Peer { incarnation, address }, verdict, .. }: &Member) {
    let Incarnation { node, number: incarnation } = incarnation;
    match verdict {
        None => info!(%node, incarnation, %address, "a node is alive"),
        Some(verdict) => info!(%node, incarnation, %address, ?verdict, "a node is dead"),
    }
}
