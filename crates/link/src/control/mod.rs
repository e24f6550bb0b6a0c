//! Control links: between two incarnations, messages arrive in order and exactly once.
//!
//! A link is a [`Ledger`], and a task that finds connections for it. It lasts until either incarnation
//! is forgotten. Its books cannot be started again, so a forgotten incarnation is never let back in.

pub mod batch;
mod ledger;
mod link;
mod users;

use std::net::SocketAddr;
use std::sync::Arc;

pub use ledger::{Header, Ledger, SEGMENT_BYTES, Segment};
use rustc_hash::FxHashMap;
use tenure_core::{Incarnation, Message, Peer};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use self::link::{Command, Link};
use crate::listener::Call;
use crate::route::Router;

/// Every link of one node. Their tasks run on the runtime of its loop.
pub(crate) struct Links {
    address: SocketAddr,
    router: Arc<Router>,
    /// By this node's incarnation, and the peer's.
    open: FxHashMap<(Incarnation, Incarnation), OpenLink>,
}

struct OpenLink {
    /// The loop must never wait, so what bounds this queue is the core's windows.
    commands: mpsc::UnboundedSender<Command>,
    task: JoinHandle<()>,
}

impl Links {
    pub(crate) fn new(address: SocketAddr, router: Arc<Router>) -> Self {
        Self { address, router, open: FxHashMap::default() }
    }

    pub(crate) fn send(&mut self, from: Incarnation, to: Peer, messages: &[Message]) {
        assert_ne!(from.node, to.incarnation.node, "a node's messages to itself never leave the core");
        for batch in batch::encode(messages) {
            self.tell(from, to, Command::Send(batch));
        }
    }

    pub(crate) fn answer(&mut self, call: Box<Call>, from: Peer, to: Incarnation, generation: u64) {
        self.tell(to, from, Command::Answer { call, generation });
    }

    pub(crate) fn forget(&mut self, is_dead: impl Fn(Incarnation) -> bool) {
        for (_, link) in self.open.extract_if(|&(ours, theirs), _| is_dead(ours) || is_dead(theirs)) {
            link.task.abort();
        }
    }

    /// Tells every link to send what it has and close, and returns their tasks.
    pub(crate) fn close(self) -> Vec<JoinHandle<()>> {
        self.open.into_values().map(|link| link.task).collect()
    }

    fn tell(&mut self, ours: Incarnation, peer: Peer, command: Command) {
        let link = self.open.entry((ours, peer.incarnation)).or_insert_with(|| {
            let (commands, queue) = mpsc::unbounded_channel();
            let link =
                Link::new(Peer { incarnation: ours, address: self.address }, peer, self.router.clone());
            OpenLink { commands, task: tokio::spawn(link.run(queue)) }
        });
        assert!(link.commands.send(command).is_ok(), "a link's task lasts as long as it is open");
    }
}
