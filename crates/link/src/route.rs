//! Finding a way to a node: a turn to dial, and then the direct path or a relay, as [`crate::policy`] decides.
//!
//! Only a failure to connect sends a dial round. A paused node's kernel still connects, so it is
//! dialled once and waited for, and no relay is troubled. A first refusal is reported at once, since the process is
//! probably gone. If the peer is still wanted after that, it has had no verdict, so a firewall may be what refuses.

use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tenure_core::Peer;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};
use tracing::info;

use crate::alarm::Alarm;
use crate::dial::{self, DialError};
use crate::greeting::Purpose;
use crate::inbox::{Inbound, Post};
use crate::policy::{Advice, Congestion, DialQueue, Priority, Relay, Relays, Ticket};
use crate::transport::Transport;
use crate::wire::Wire;
use crate::{Credentials, Heads, search, tunnel};

/// How long the node's loop is given to name relays, before the last ones that it named are used.
const NAMING_TIMEOUT: Duration = Duration::from_millis(200);

/// What all of a node's dials to other nodes share.
pub(crate) struct Router {
    pub(crate) credentials: Credentials,
    pub(crate) heads: Heads,
    pub(crate) relays: watch::Sender<Vec<Peer>>,
    pub(crate) post: Post,
    policy: Mutex<Policy>,
    deadline_moved: Notify,
}

struct Policy {
    queue: DialQueue<oneshot::Sender<()>>,
    congestion: Congestion,
    relays: Relays,
}

impl Policy {
    /// Starts the dials whose turn has come, and returns when to do so again.
    fn give_turns(&mut self) -> Option<Instant> {
        let now = Instant::now();
        while let Some(waiter) = self.queue.pop(self.congestion.is_congested(now), now) {
            // One that has given up is about to remove its ticket.
            let _ = waiter.send(());
        }
        self.queue.deadline()
    }
}

impl Router {
    pub(crate) fn new(us: IpAddr, credentials: Credentials, heads: Heads, post: Post) -> Self {
        let relays = Relays::new(us, Instant::now());
        let policy =
            Mutex::new(Policy { queue: DialQueue::default(), congestion: Congestion::default(), relays });
        Self {
            credentials,
            heads,
            post,
            relays: watch::Sender::default(),
            policy,
            deadline_moved: Notify::new(),
        }
    }

    /// For ever, gives turns to the dials that are waiting for a slot's time to run out.
    pub(crate) async fn keep_time(self: Arc<Self>) {
        let mut alarm = Alarm::new();
        loop {
            let deadline = self.policy().give_turns();
            tokio::select! {
                () = alarm.at(deadline) => {}
                () = self.deadline_moved.notified() => {}
            }
        }
    }

    pub(crate) async fn wait_for_turn(self: Arc<Self>, peer: Peer, priority: Priority) -> DialPermit {
        let (waiter, turn) = oneshot::channel();
        let ticket =
            self.change_queue(|queue| queue.push(peer.address.ip(), priority, waiter, Instant::now()));
        let permit = DialPermit { router: self, peer, priority, ticket };
        turn.await.expect("a waiter leaves the queue only with its turn, or its permit");
        permit
    }

    /// How long the oldest first dial has been waiting for its turn.
    pub(crate) fn dial_delay(&self) -> Duration {
        self.policy().queue.delayed_since().map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn policy(&self) -> MutexGuard<'_, Policy> {
        self.policy.lock().expect("nothing panics with the lock")
    }

    fn change_queue<T>(&self, change: impl FnOnce(&mut DialQueue<oneshot::Sender<()>>) -> T) -> T {
        let mut policy = self.policy();
        let outcome = change(&mut policy.queue);
        if policy.give_turns().is_some() {
            self.deadline_moved.notify_one();
        }
        outcome
    }

    async fn connect(&self, address: SocketAddr) -> Result<Transport, DialError> {
        let began = Instant::now();
        let socket = dial::connect(address).await?;
        self.policy().congestion.on_connected(began.elapsed(), Instant::now());
        Ok(Transport::direct(socket))
    }

    async fn go_round(&self, peer: Peer) -> Option<Transport> {
        sleep(Relays::HEAD_START).await;
        let (host, began) = (peer.address.ip(), Instant::now());
        while began.elapsed() < Relays::SEARCH_TIMEOUT {
            let choice = match self.advise(host) {
                Advice::Choose => self.choose_relay(peer).await,
                Advice::Wait => None,
                Advice::GiveUp => break,
            };
            let Some(relay) = choice else {
                sleep(Relays::WAIT).await;
                continue;
            };
            let tunnel = timeout(Relays::TRY_TIMEOUT, self.open_tunnel(relay, peer)).await.ok().flatten();
            self.policy().relays.on_tried(host, relay, tunnel.is_some(), Instant::now());
            if tunnel.is_some() {
                info!(peer = %peer.address, "no direct path to a node; going round through a relay");
                return tunnel;
            }
        }
        None
    }

    fn advise(&self, host: IpAddr) -> Advice {
        let policy = self.policy();
        policy.relays.advise(host, &policy.congestion, Instant::now())
    }

    async fn choose_relay(&self, target: Peer) -> Option<Relay> {
        let nodes = self.name_relays().await;
        self.policy().relays.choose(target, &nodes, Instant::now())
    }

    pub(crate) async fn name_relays(&self) -> Vec<Peer> {
        let mut named = self.relays.subscribe();
        let naming = async {
            self.post.send(Inbound::RelaysWanted).await;
            named.changed().await
        };
        let _ = timeout(NAMING_TIMEOUT, naming).await;
        named.borrow().clone()
    }

    async fn open_tunnel(&self, relay: Relay, peer: Peer) -> Option<Transport> {
        let purpose = Purpose::Tunnel(peer.address);
        let accepted = match relay {
            Relay::Node(node) => {
                dial::greet(self.connect(node.address).await.ok()?, purpose, &self.credentials).await
            }
            Relay::Head => search::dial_any(&self.heads, purpose, &self.credentials).await,
        };
        tunnel::enter(accepted.ok()?).await.ok()
    }
}

/// The right to make one dial to a peer. Dropping it frees its place in the queue, or its slot.
pub(crate) struct DialPermit {
    router: Arc<Router>,
    peer: Peer,
    priority: Priority,
    ticket: Ticket,
}

impl DialPermit {
    pub(crate) async fn dial_directly(self, purpose: Purpose) -> Result<Wire, DialError> {
        dial::greet(self.router.connect(self.peer.address).await?, purpose, &self.router.credentials).await
    }

    /// Goes round a cut if need be.
    pub(crate) async fn dial(self, mut purpose: Purpose) -> Result<Wire, DialError> {
        let transport = {
            let mut direct = pin!(self.router.connect(self.peer.address));
            let mut detour = Box::pin(self.router.go_round(self.peer));
            tokio::select! {
                // After a pause of this process both are ready, and no relay is needed.
                biased;
                connected = &mut direct => match connected {
                    Err(error @ DialError::Unreachable(_)) => detour.await.ok_or(error)?,
                    Err(DialError::Refused) if self.priority == Priority::Retry => {
                        detour.await.ok_or(DialError::Refused)?
                    }
                    connected => connected?,
                },
                tunnel = &mut detour => match tunnel {
                    Some(tunnel) => tunnel,
                    None => direct.await?,
                },
            }
        };
        if let Purpose::Control { is_relayed, .. } = &mut purpose {
            *is_relayed = matches!(transport, Transport::Tunnel(_));
        }
        dial::greet(transport, purpose, &self.router.credentials).await
    }
}

impl Drop for DialPermit {
    fn drop(&mut self) {
        self.router.change_queue(|queue| queue.remove(self.ticket));
    }
}
