//! The queues by which the network's tasks reach the node's loop.
//!
//! What peers start is bounded: when the loop falls behind, tasks stop reading, and TCP slows the senders. News of
//! transfers is bounded by the core, which agreed to each. It has a queue of its own, and the two take turns, or a
//! node with thousands of downloads would serve nobody else until it had heard of them all.

use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Weak;

use tenure_core::{Event, Incarnation, Inquiry, Peer, ToHead, TransferId, Unreachable, Wanted};
use tokio::sync::mpsc;

use crate::bulk::Grants;
use crate::listener::Call;
use crate::{HeadError, Inquirer, Permit};

const CAPACITY: usize = 1024;

pub(crate) enum Inbound {
    Event(Event),
    RelaysWanted,
    CalledBack(Result<(), Unreachable>),
    TunnelWanted(SocketAddr, Permit),
    /// Only the loop knows which incarnations are dead, so it answers these calls.
    ControlCall {
        call: Box<Call>,
        from: Peer,
        to: Incarnation,
        generation: u64,
    },
    UploadWanted(TransferId, Wanted, Grants),
    /// The way to write travels with the news, so nothing meant for an older connection gets onto it.
    /// So does the socket, to ask the kernel about.
    HeadConnected(mpsc::Sender<ToHead>, Weak<OwnedFd>),
    HeadMissed {
        error: HeadError,
        /// The failure shows that a head's machine can be reached.
        is_machine_up: bool,
    },
    Inquiry(Inquiry, Inquirer),
}

#[derive(Clone)]
pub(crate) struct Post {
    calls: mpsc::Sender<Inbound>,
    transfers: mpsc::UnboundedSender<Event>,
}

pub(crate) struct Inbox {
    calls: mpsc::Receiver<Inbound>,
    transfers: mpsc::UnboundedReceiver<Event>,
    is_transfers_turn: bool,
}

pub(crate) fn channel() -> (Post, Inbox) {
    let (calls, transfers) = (mpsc::channel(CAPACITY), mpsc::unbounded_channel());
    let inbox = Inbox { calls: calls.1, transfers: transfers.1, is_transfers_turn: false };
    (Post { calls: calls.0, transfers: transfers.0 }, inbox)
}

/// Once the node is stopping nobody listens, and that is no error.
impl Post {
    pub(crate) async fn send(&self, inbound: Inbound) {
        let _ = self.calls.send(inbound).await;
    }

    pub(crate) async fn event(&self, event: Event) {
        self.send(Inbound::Event(event)).await;
    }

    /// Tells of the progress or the end of a transfer.
    pub(crate) fn report(&self, event: Event) {
        let _ = self.transfers.send(event);
    }
}

impl Inbox {
    /// `None` once every [`Post`] has gone. Nothing is lost if the wait is abandoned.
    pub(crate) async fn recv(&mut self) -> Option<Inbound> {
        tokio::select! {
            Some(inbound) = self.calls.recv() => Some(inbound),
            Some(event) = self.transfers.recv() => Some(Inbound::Event(event)),
            else => None,
        }
    }

    pub(crate) fn try_recv(&mut self) -> Option<Inbound> {
        self.take_turn().or_else(|| self.take_turn())
    }

    fn take_turn(&mut self) -> Option<Inbound> {
        self.is_transfers_turn ^= true;
        match self.is_transfers_turn {
            true => self.transfers.try_recv().ok().map(Inbound::Event),
            false => self.calls.try_recv().ok(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_of_finished_transfers_holds_up_no_peer() {
        const FLOOD: usize = 4 * CAPACITY;
        let (post, mut inbox) = channel();
        (0..FLOOD as u64).for_each(|number| post.report(Event::Downloaded(TransferId(number), Ok(()))));
        post.send(Inbound::RelaysWanted).await;
        let taken: Vec<_> = std::iter::from_fn(|| inbox.try_recv()).collect();
        assert!(taken[..2].iter().any(|inbound| matches!(inbound, Inbound::RelaysWanted)));
        assert_eq!(taken.len(), FLOOD + 1);
    }
}
