//! Control links: between two incarnations, messages arrive exactly once, and in order unless they are urgent.
//!
//! A link is a [`Ledger`], and a task that finds connections for it. It lasts until either incarnation
//! is forgotten. Its books cannot be started again, so a forgotten incarnation is never let back in.
//!
//! A node's first few links run on its loop's thread, where a lone message wakes nobody else. Any more run on
//! other threads, since a driver with hundreds would spend much of its loop on their sockets. See `journal/owner-threads.md`.

pub mod batch;
mod ledger;
mod link;
mod table;
mod thread;
mod users;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub use ledger::{Class, Header, Ledger, SEGMENT_BYTES, Segment};
use rustc_hash::FxHashMap;
use tenure_core::{Incarnation, Message, Peer};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use self::link::Command;
use self::table::{LinkId, Table};
use self::thread::{LinkThread, Order};
use crate::InboundLagGauge;
use crate::listener::Call;
use crate::route::Router;

const LINKS_ON_THE_LOOP: usize = 8;

/// Every link of one node.
pub(crate) struct Links {
    on_loop: Table,
    inbound_lag: InboundLagGauge,
    /// Each is started for its first link.
    threads: Vec<LinkThread>,
    most_threads: usize,
    /// The thread of each open link, unless that is the loop's.
    places: FxHashMap<LinkId, Option<usize>>,
}

impl Links {
    /// Call it within the runtime of the node's loop.
    pub(crate) fn new(address: SocketAddr, router: Arc<Router>, most_threads: usize) -> Self {
        let (on_loop, inbound_lag) = (Table::new(address, router), InboundLagGauge::new(Handle::current()));
        Self { on_loop, inbound_lag, threads: Vec::new(), most_threads, places: FxHashMap::default() }
    }

    pub(crate) fn send(&mut self, from: Incarnation, to: Peer, messages: Vec<Message>) {
        assert_ne!(from.node, to.incarnation.node, "a node's messages to itself never leave the core");
        self.tell(from, to, Command::Send(messages));
    }

    pub(crate) fn answer(&mut self, call: Box<Call>, from: Peer, to: Incarnation, generation: u64) {
        self.tell(to, from, Command::Answer { call, generation });
    }

    pub(crate) fn forget(&mut self, is_dead: impl Fn(Incarnation) -> bool) {
        for (id, place) in self.places.extract_if(|&(ours, theirs), _| is_dead(ours) || is_dead(theirs)) {
            match place {
                Some(thread) => self.threads[thread].order(Order::Forget(id)),
                None => self.on_loop.forget(id),
            }
        }
    }

    /// Tells every link to send what it has and close, and returns the tasks to wait for. Keep `self` until then.
    pub(crate) fn close(&mut self) -> Vec<JoinHandle<()>> {
        self.on_loop.close().into_iter().chain(self.threads.iter().map(LinkThread::close)).collect()
    }

    /// How long a message may have been waiting in its socket.
    pub(crate) fn inbound_lag(&mut self, now: Instant) -> Duration {
        let elsewhere = self.threads.iter_mut().map(|thread| thread.inbound_lag.measure(now));
        elsewhere.fold(self.inbound_lag.measure(now), Duration::max)
    }

    fn tell(&mut self, ours: Incarnation, peer: Peer, command: Command) {
        let id = (ours, peer.incarnation);
        let place = self.places.get(&id).copied().unwrap_or_else(|| {
            let place = self.choose_thread();
            *self.places.entry(id).or_insert(place)
        });
        match place {
            Some(thread) => self.threads[thread].order(Order::Tell(ours, peer, command)),
            None => self.on_loop.tell(ours, peer, command),
        }
    }

    fn choose_thread(&mut self) -> Option<usize> {
        if self.on_loop.len() < LINKS_ON_THE_LOOP {
            return None;
        }
        if self.threads.len() < self.most_threads {
            match LinkThread::start(self.on_loop.sibling()) {
                Ok(thread) => self.threads.push(thread),
                Err(_) => self.most_threads = self.threads.len(),
            }
        }
        self.places.len().checked_rem(self.threads.len())
    }
}
