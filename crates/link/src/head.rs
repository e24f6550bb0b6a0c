//! Both ends of the connection between a node and the head.
//!
//! Nothing is numbered or resent here: when a connection breaks, the two cores start again at `Hello`.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tenure_core::{Event, FromHead, ToHead};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::debug;

use crate::dial::DialError;
use crate::greeting::{Purpose, Rebuff};
use crate::inbox::{Inbound, Post};
use crate::listener::Call;
use crate::search::Search;
use crate::wire::{Gauge, Turn, Wire};
use crate::{Credentials, Heads, Listener, frame, tunnel};

/// The largest frame is a whole roster.
pub(crate) const GAUGE: Gauge = Gauge { frame_limit_bytes: 64 << 20, buffer_bytes: 4096 };
/// A whole fleet calls at once when it loses its head, and one that is put out only calls again.
const PORCH_PLACES: usize = 8192;
const QUEUE_MESSAGES: usize = 256;
/// How often a connection that takes no more bytes looks whether it is still wanted.
const STUCK_RECHECK: Duration = Duration::from_millis(200);
const PAUSE_BEFORE_REDIAL: Duration = Duration::from_millis(10);

#[derive(Debug, thiserror::Error)]
#[error("cannot connect to the head at {heads}: {cause}")]
pub struct HeadError {
    pub heads: Heads,
    pub cause: DialError,
}

/// The node that calls the head.
pub(crate) struct Caller {
    pub(crate) credentials: Credentials,
    pub(crate) heads: Heads,
    pub(crate) post: Post,
}

/// Makes a connection whenever the node has none, until the sender of `stop` is dropped.
/// The node sets `is_late`, and any word from the head clears it.
pub(crate) async fn stay_connected(
    caller: Caller,
    is_late: watch::Sender<bool>,
    mut stop: oneshot::Receiver<()>,
) {
    // A silent head never answers a goodbye, so the search for the next does not wait for one.
    let mut goodbyes = JoinSet::new();
    let mut successor = None;
    loop {
        let wire = match successor.take() {
            Some(wire) => wire,
            None => tokio::select! {
                biased;
                _ = &mut stop => return drop(goodbyes.join_all().await),
                wire = find_leader(&caller) => wire,
            },
        };
        let (sender, outgoing) = mpsc::channel::<ToHead>(QUEUE_MESSAGES);
        is_late.send_replace(false);
        caller.post.send(Inbound::HeadConnected(sender)).await;
        while goodbyes.try_join_next().is_some() {}
        let deliver = |word| {
            is_late.send_if_modified(std::mem::take);
            caller.post.event(Event::FromHead(word))
        };
        let seeking = find_successor(wire.far_end(), is_late.subscribe(), &caller);
        tokio::select! {
            biased;
            ending = converse(wire, outgoing, deliver) => {
                match ending {
                    Ok(open) => goodbyes.extend(open.map(Wire::close)),
                    Err(error) => debug!("the connection to the head broke: {error}"),
                }
                sleep(PAUSE_BEFORE_REDIAL).await;
            }
            wire = seeking => successor = Some(wire),
        }
    }
}

async fn find_leader(Caller { credentials, heads, post, .. }: &Caller) -> Wire {
    let mut search = Search::begin(heads, credentials);
    loop {
        match search.next().await {
            Ok(wire) => return wire,
            Err(cause) => post.send(Inbound::HeadMissed(HeadError { heads: heads.clone(), cause })).await,
        }
    }
}

/// Calls the other heads whenever the present one is late, until one takes the call.
async fn find_successor(
    present: Option<SocketAddr>,
    mut is_late: watch::Receiver<bool>,
    caller: &Caller,
) -> Wire {
    loop {
        drop(is_late.wait_for(|&is_late| is_late).await);
        let mut search = Search::begin_except(present, &caller.heads, &caller.credentials);
        loop {
            tokio::select! {
                biased;
                _ = is_late.wait_for(|&is_late| !is_late) => break,
                found = search.next() => if let Ok(wire) = found {
                    return wire;
                },
            }
        }
    }
}

/// For ever, gives each connection to the head a task of its own, and relays to any address that `is_member`.
/// `browse` is given the callers that do not speak TLS, and has ten seconds for each.
pub async fn serve_as_head<Serving, Browsing>(
    listener: Listener,
    credentials: Credentials,
    serve: impl Fn(NodeCall) -> Serving + Clone + Send + 'static,
    is_member: impl Fn(SocketAddr) -> bool + Clone + Send + 'static,
    browse: impl Fn(TcpStream) -> Browsing + Clone + Send + 'static,
) where
    Browsing: Future<Output = ()> + Send + 'static,
    Serving: Future<Output = ()> + Send + 'static,
{
    let answer = move |call: Call| {
        let (serve, is_member) = (serve.clone(), is_member.clone());
        async move {
            match call.purpose {
                Purpose::Head => serve(NodeCall(call)).await,
                Purpose::Tunnel(to) => {
                    let is_member = is_member(to);
                    tunnel::relay(call, to, is_member).await
                }
                _ => call.rebuff(Rebuff::SomebodyElse).await,
            }
        }
    };
    listener.serve(credentials, PORCH_PLACES, answer, browse).await;
}

/// The head's end of a proven connection, whose caller waits to hear whether this head leads.
pub struct NodeCall(Call);

impl NodeCall {
    /// Returns when the caller has given up, or has found the leader elsewhere.
    pub async fn abandoned(&mut self) {
        self.0.abandoned().await;
    }

    /// Says that this head stands by.
    pub async fn decline(self) {
        self.0.rebuff(Rebuff::StandsBy).await;
    }

    /// Takes the call, and carries messages both ways, until the node closes or `outgoing` does.
    pub async fn converse<Delivery: Future<Output = ()>>(
        self,
        outgoing: mpsc::Receiver<FromHead>,
        deliver: impl Fn(ToHead) -> Delivery,
    ) -> io::Result<()> {
        if let Some(open) = converse(self.0.accept(), outgoing, deliver).await? {
            open.close().await;
        }
        Ok(())
    }
}

/// Returns the wire if it is for this end to close it.
async fn converse<In: DeserializeOwned, Delivery: Future<Output = ()>>(
    wire: Wire,
    mut outgoing: mpsc::Receiver<impl Serialize>,
    deliver: impl Fn(In) -> Delivery,
) -> io::Result<Option<Wire>> {
    let mut wire = wire.settle(GAUGE)?;
    loop {
        tokio::select! {
            biased;
            // A closed queue is emptied without regard to room, so that a stuck wire is let go.
            message = outgoing.recv(), if wire.has_room() || outgoing.is_closed() => match message {
                Some(message) => wire.queue(&message),
                None => return Ok(Some(wire)),
            },
            turn = wire.turn() => match turn? {
                Turn::Frame(body) => {
                    let delivery = deliver(frame::decode(&body)?.0);
                    delivery.await;
                }
                Turn::Drained => {}
                Turn::Closed => return Ok(None),
            },
            () = sleep(STUCK_RECHECK), if !wire.has_room() => {}
        }
    }
}
