//! The links whose tasks run on one thread.

use std::net::SocketAddr;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tenure_core::{Incarnation, Peer};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::link::{Command, Link};
use crate::route::Router;

/// This node's incarnation, and the peer's.
pub(super) type LinkId = (Incarnation, Incarnation);

pub(super) struct Table {
    address: SocketAddr,
    router: Arc<Router>,
    open: FxHashMap<LinkId, OpenLink>,
}

struct OpenLink {
    /// The loop must never wait, so what bounds this queue is the core's windows.
    commands: mpsc::UnboundedSender<Command>,
    task: JoinHandle<()>,
}

impl Table {
    pub(super) fn new(address: SocketAddr, router: Arc<Router>) -> Self {
        Self { address, router, open: FxHashMap::default() }
    }

    /// An empty table for another thread.
    pub(super) fn sibling(&self) -> Self {
        Self::new(self.address, self.router.clone())
    }

    /// Opens the link on the current runtime, if it is new.
    pub(super) fn tell(&mut self, ours: Incarnation, peer: Peer, command: Command) {
        let link = self.open.entry((ours, peer.incarnation)).or_insert_with(|| {
            let (commands, queue) = mpsc::unbounded_channel();
            let link =
                Link::new(Peer { incarnation: ours, address: self.address }, peer, self.router.clone());
            OpenLink { commands, task: tokio::spawn(link.run(queue)) }
        });
        assert!(link.commands.send(command).is_ok(), "a link's task lasts as long as it is open");
    }

    pub(super) fn forget(&mut self, id: LinkId) {
        self.open.remove(&id).inspect(|link| link.task.abort());
    }

    /// Tells every link to send what it has and close, and returns their tasks.
    pub(super) fn close(&mut self) -> Vec<JoinHandle<()>> {
        self.open.drain().map(|(_, link)| link.task).collect()
    }

    pub(super) fn len(&self) -> usize {
        self.open.len()
    }
}
