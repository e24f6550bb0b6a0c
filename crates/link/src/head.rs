//! Both ends of the connection between a node and the head.
//!
//! Nothing is numbered or resent here: when a connection breaks, the two cores start again at `Hello`.

use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fmt, io};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tenure_core::{Event, FromHead, FromLedger, ToHead};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use crate::address::is_this_machine;
use crate::budget::{Budget, HeadCall};
use crate::dial::DialError;
use crate::greeting::{Purpose, Rebuff};
use crate::heartbeats::{self, ThreadState};
use crate::inbox::{Inbound, Post};
use crate::listener::Call;
use crate::policy::Backoff;
use crate::present_head::PresentHead;
use crate::search::{Search, is_silence};
use crate::throttle::Throttle;
use crate::wire::{Gauge, Turn, Wire, was_closed_by_kernel};
use crate::{Credentials, Heads, Identity, Listener, callback, frame, tunnel};

/// The largest frame is a whole roster.
pub(crate) const GAUGE: Gauge = Gauge { frame_limit_bytes: 64 << 20, buffer_bytes: 4096 };
const QUEUE_MESSAGES: usize = 256;
/// How often a connection that takes no more bytes looks whether it is still wanted.
const STUCK_RECHECK: Duration = Duration::from_millis(200);
const PAUSE_BEFORE_REDIAL: Duration = Duration::from_millis(10);
/// How long a caller for which there is no room has to ask its question.
const QUESTION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub struct HeadError {
    pub heads: Heads,
    pub cause: DialError,
}

impl fmt::Display for HeadError {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.cause {
            DialError::Denied(why) => f.write_str(why),
            cause => write!(f, "cannot connect to the head at {}: {cause}", self.heads),
        }
    }
}

/// The node that calls the head.
pub(crate) struct Caller {
    pub(crate) credentials: Credentials,
    pub(crate) heads: Heads,
    pub(crate) post: Post,
    pub(crate) node_loop: ThreadState,
    pub(crate) present: PresentHead,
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
    // A head that takes calls and then says nothing is full or overloaded.
    let mut backoff = Backoff::for_dials();
    // Whether a refusal shows that the head has died, and not that a firewall has come between.
    let mut trusts_refusals = false;
    loop {
        caller.present.forget();
        let wire = match successor.take() {
            Some(wire) => wire,
            None => tokio::select! {
                biased;
                _ = &mut stop => return drop(goodbyes.join_all().await),
                wire = find_leader(&caller, trusts_refusals) => wire,
            },
        };
        while goodbyes.try_join_next().is_some() {}
        is_late.send_replace(false);
        let has_spoken = AtomicBool::new(false);
        let on_word = || _ = is_late.send_if_modified(std::mem::take);
        trusts_refusals = wire.far_end().is_some_and(|head| is_this_machine(head.ip()));
        let seeking = find_successor(wire.far_end(), is_late.subscribe(), &caller);
        tokio::select! {
            biased;
            ending = talk_to_head(wire, &caller, &has_spoken, on_word) => {
                trusts_refusals |= ending.as_ref().map_or_else(was_closed_by_kernel, Option::is_none);
                match ending {
                    Ok(open) => goodbyes.extend(open.map(Wire::close)),
                    Err(error) => debug!("the connection to the head broke: {error}"),
                }
                if has_spoken.load(Ordering::Relaxed) { backoff.reset() } else { backoff.lengthen() }
                tokio::select! {
                    _ = &mut stop => return drop(goodbyes.join_all().await),
                    () = sleep(PAUSE_BEFORE_REDIAL + backoff.pause()) => {}
                }
            }
            wire = seeking => successor = Some(wire),
        }
    }
}

/// Returns the wire if it is for this end to close it.
async fn talk_to_head(
    wire: Wire,
    caller: &Caller,
    has_spoken: &AtomicBool,
    on_word: impl Fn(),
) -> io::Result<Option<Wire>> {
    let wire = settle(wire)?;
    let socket = Arc::new(wire.duplicate_socket()?);
    let ((sender, from_loop), (to_wire, outgoing)) =
        (mpsc::channel(QUEUE_MESSAGES), mpsc::channel(QUEUE_MESSAGES));
    caller.post.send(Inbound::HeadConnected(sender, Arc::downgrade(&socket))).await;
    let deliver = |word| {
        has_spoken.store(true, Ordering::Relaxed);
        on_word();
        caller.present.hear(&word);
        match &word {
            FromHead::Ledger(FromLedger::Access(access)) => caller.credentials.set_access(access.clone()),
            FromHead::Ledger(FromLedger::Denied(why)) => warn!("the head refuses: {why}"),
            _ => {}
        }
        caller.post.event(Event::FromHead(word))
    };
    let forwarding = async {
        heartbeats::forward(from_loop, to_wire, || caller.node_loop.is_busy()).await;
        pending().await
    };
    let ending = tokio::select! {
        biased;
        never = forwarding => never,
        ending = converse(wire, outgoing, deliver) => ending,
    };
    // The handshake got through a moment ago and the `Hello` does not, so it is probably too large for the path.
    if let Ok(Some(wire)) = &ending
        && !has_spoken.load(Ordering::Relaxed)
        && wire.is_retransmitting()
    {
        wire.note_black_hole();
    }
    ending
}

/// Makes one connection to the head, with none of a node's threads, and carries messages until either end closes it.
pub async fn call_head<Delivery: Future<Output = ()>>(
    heads: &Heads,
    credentials: &Credentials,
    outgoing: mpsc::Receiver<ToHead>,
    deliver: impl Fn(FromHead) -> Delivery,
) -> Result<(), DialError> {
    let wire = settle(Search::begin(heads, credentials).next().await?).map_err(DialError::Broke)?;
    converse(wire, outgoing, deliver).await.map(drop).map_err(DialError::Broke)
}

async fn find_leader(Caller { credentials, heads, post, .. }: &Caller, trusts_refusals: bool) -> Wire {
    let mut search = Search::begin(heads, credentials);
    loop {
        let cause = match search.next().await {
            Ok(wire) => return wire,
            Err(cause) => cause,
        };
        let is_machine_up = match cause {
            DialError::Refused => trusts_refusals,
            _ => !is_silence(&cause),
        };
        post.send(Inbound::HeadMissed { error: HeadError { heads: heads.clone(), cause }, is_machine_up })
            .await;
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
    let budget = Budget::for_head();
    let (shared, us) = (budget.clone(), credentials.clone());
    let answer = move |call: Call| {
        let (serve, is_member, budget, us) = (serve.clone(), is_member.clone(), shared.clone(), us.clone());
        async move {
            match call.purpose {
                Purpose::Head => serve(NodeCall { call, descriptor: budget.count_head_call() }).await,
                Purpose::Tunnel(to) => {
                    let is_member = is_member(to);
                    tunnel::relay(call, to, is_member, &budget).await
                }
                Purpose::CallBack(node, address) => callback::answer(call, node, address, &us).await,
                _ => call.rebuff(Rebuff::SomebodyElse).await,
            }
        }
    };
    listener.serve(credentials, budget, answer, browse).await;
}

/// The head's end of a proven connection, whose caller waits to hear whether this head leads.
pub struct NodeCall {
    call: Call,
    descriptor: HeadCall,
}

impl NodeCall {
    /// `None` with a secret.
    pub fn identity(&self) -> Option<Arc<Identity>> {
        self.call.identity().cloned()
    }

    /// Returns when the caller has given up, or has found the leader elsewhere.
    pub async fn abandoned(&mut self) {
        self.call.abandoned().await;
    }

    /// Says that this head stands by.
    pub async fn decline(self) {
        self.call.rebuff(Rebuff::StandsBy).await;
    }

    /// Takes the call, and carries messages both ways, until the node closes or `outgoing` does.
    pub async fn converse<Delivery: Future<Output = ()>>(
        self,
        outgoing: mpsc::Receiver<FromHead>,
        deliver: impl Fn(ToHead) -> Delivery,
    ) -> io::Result<()> {
        let mut wire = settle(self.call.accept())?;
        if !self.descriptor.may_join {
            let question = expect_question(&mut wire).await?;
            deliver(question).await;
        }
        if let Some(open) = converse(wire, outgoing, deliver).await? {
            open.close().await;
        }
        Ok(())
    }
}

/// The first message of a caller for which there is no room, unless it wants to join.
async fn expect_question(wire: &mut Wire) -> io::Result<ToHead> {
    static WARNINGS: Throttle = Throttle::new();
    let (message, _) = frame::decode(&timeout(QUESTION_TIMEOUT, wire.expect_frame()).await??)?;
    if !matches!(message, ToHead::Hello(_)) {
        return Ok(message);
    }
    if WARNINGS.allows() {
        warn!(
            "turning new members away for want of file descriptors; \
             raise the hard limit (`ulimit -Hn`, or LimitNOFILE in a systemd unit)"
        );
    }
    Err(io::Error::other("there is no room for another member"))
}

fn settle(wire: Wire) -> io::Result<Wire> {
    let wire = wire.settle(GAUGE)?;
    wire.go_first()?;
    Ok(wire)
}

/// Returns the wire if it is for this end to close it.
async fn converse<In: DeserializeOwned, Delivery: Future<Output = ()>>(
    mut wire: Wire,
    mut outgoing: mpsc::Receiver<impl Serialize>,
    deliver: impl Fn(In) -> Delivery,
) -> io::Result<Option<Wire>> {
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
