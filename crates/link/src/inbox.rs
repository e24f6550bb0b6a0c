//! The one queue by which the network's tasks reach the node's loop.
//!
//! It is bounded: when the loop falls behind, tasks stop reading, and TCP slows the senders.

use tenure_core::{Event, Incarnation, Inquiry, Peer, ToHead, TransferId, Wanted};
use tokio::sync::mpsc;

use crate::bulk::Grants;
use crate::listener::Call;
use crate::{HeadError, Inquirer};

const CAPACITY: usize = 1024;

pub(crate) enum Inbound {
    Event(Event),
    RelaysWanted,
    /// Only the loop knows which incarnations are dead, so it answers these calls.
    ControlCall {
        call: Box<Call>,
        from: Peer,
        to: Incarnation,
        generation: u64,
    },
    UploadWanted(TransferId, Wanted, Grants),
    /// The way to write travels with the news, so nothing meant for an older connection gets onto it.
    HeadConnected(mpsc::Sender<ToHead>),
    HeadMissed(HeadError),
    Inquiry(Inquiry, Inquirer),
}

#[derive(Clone)]
pub(crate) struct Post(mpsc::Sender<Inbound>);

pub(crate) fn channel() -> (Post, mpsc::Receiver<Inbound>) {
    let (sender, receiver) = mpsc::channel(CAPACITY);
    (Post(sender), receiver)
}

impl Post {
    /// Once the node is stopping nobody listens, and that is no error.
    pub(crate) async fn send(&self, inbound: Inbound) {
        let _ = self.0.send(inbound).await;
    }

    pub(crate) async fn event(&self, event: Event) {
        self.send(Inbound::Event(event)).await;
    }
}
