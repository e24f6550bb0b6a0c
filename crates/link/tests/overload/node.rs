//! A simulated node: the link's real policy, with the simulated network in place of sockets.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::net::IpAddr;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tenure_core::{Incarnation, NodeId, Peer};
use tenure_link::policy::{Advice, Congestion, DialQueue, Path, Reason, Redials, Relay, Relays, Ticket};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::{JoinHandle, JoinSet, spawn_local};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::network::{Machine, Network, PACKET, Tcp};

pub const HEAD: Machine = 0;
/// How long a link rests between an answer and its next message, on average.
const REST: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rules {
    Real,
    /// Those of version 0.1, which show that the simulation can fail. A link dials whenever it stalls. Only dials that
    /// follow a fruitless one are limited, to 32 at once. A dial that is slow tries three nodes and the head.
    Unlimited,
}

pub struct Fleet {
    pub rules: Rules,
    pub network: Network,
    pub peers: Vec<Peer>,
    pub answers: Cell<u32>,
    pub dials: Cell<u32>,
    pub dials_to_head: Cell<u32>,
}

pub fn peer(machine: Machine, port: u16) -> Peer {
    let incarnation = Incarnation::unassigned(NodeId((machine as u64) << 16 | u64::from(port)));
    Peer { incarnation, address: ([10, 0, 0, machine as u8], port).into() }
}

pub fn machine(peer: Peer) -> Machine {
    (peer.incarnation.node.0 >> 16) as Machine
}

pub struct Node {
    fleet: Rc<Fleet>,
    machine: Machine,
    queue: RefCell<DialQueue<oneshot::Sender<()>>>,
    queue_changed: Notify,
    congestion: RefCell<Congestion>,
    relays: RefCell<Relays>,
    unlimited_redials: Arc<Semaphore>,
}

#[derive(Default)]
struct Permit {
    ticket: Option<(Rc<Node>, Ticket)>,
    _redial: Option<OwnedSemaphorePermit>,
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some((node, ticket)) = &self.ticket {
            node.queue.borrow_mut().remove(*ticket);
            node.queue_changed.notify_one();
        }
    }
}

/// The machines along a connection.
type Route = Vec<Machine>;

impl Node {
    pub fn start(fleet: Rc<Fleet>, us: Peer) -> Rc<Self> {
        let (queue, queue_changed, congestion) = Default::default();
        let (relays, machine) = (Relays::new(us.address.ip(), Instant::now()).into(), machine(us));
        let unlimited_redials = Arc::new(Semaphore::new(32));
        let node =
            Rc::new(Self { fleet, machine, queue, queue_changed, congestion, relays, unlimited_redials });
        spawn_local(node.clone().give_turns());
        node
    }

    /// For ever, sends the peer a message, waits for the answer, and rests.
    pub async fn run_link(self: Rc<Self>, peer: Peer) {
        let (redials, route) = (Redials::new(Instant::now()), vec![self.machine, machine(peer)]);
        let mut link =
            Link { node: self, peer, redials, route, tcp: Rc::default(), dial: None, has_dialled: false };
        link.redials.on_connected(Path::Direct, Instant::now());
        loop {
            sleep(REST.mul_f64(0.5 + fastrand::f64())).await;
            link.redials.on_sent(Instant::now());
            link.deliver().await;
            link.redials.on_acked(false, Instant::now());
            link.has_dialled = false;
            count(&link.node.fleet.answers);
        }
    }

    async fn give_turns(self: Rc<Self>) {
        loop {
            let is_congested = self.congestion.borrow().is_congested(Instant::now());
            while let Some(waiter) = self.queue.borrow_mut().pop(is_congested, Instant::now()) {
                let _ = waiter.send(());
            }
            let deadline = self.queue.borrow().deadline();
            tokio::select! {
                biased;
                () = self.queue_changed.notified() => {}
                () = until(deadline) => {}
            }
        }
    }

    async fn wait_for_turn(self: &Rc<Self>, host: IpAddr, reason: Reason, has_dialled: bool) -> Permit {
        match self.fleet.rules {
            Rules::Unlimited if has_dialled => {
                Permit { ticket: None, _redial: self.unlimited_redials.clone().acquire_owned().await.ok() }
            }
            Rules::Unlimited => Permit::default(),
            Rules::Real => {
                let (waiter, turn) = oneshot::channel();
                let ticket = self.queue.borrow_mut().push(host, reason.priority(), waiter, Instant::now());
                let permit = Permit { ticket: Some((self.clone(), ticket)), _redial: None };
                self.queue_changed.notify_one();
                turn.await.unwrap();
                permit
            }
        }
    }

    async fn dial(self: Rc<Self>, peer: Peer, reason: Reason, _permit: Permit) -> Option<Route> {
        let mut direct = pin!(async {
            self.connect(machine(peer)).await?;
            Some(vec![self.machine, machine(peer)])
        });
        let mut detour = pin!(async {
            sleep(Relays::HEAD_START).await;
            let relay = match (reason, self.fleet.rules) {
                (Reason::LeaveTunnel, _) => None,
                (_, Rules::Real) => self.go_round(peer).await,
                (_, Rules::Unlimited) => {
                    timeout(Duration::from_secs(3), self.race_relays(peer)).await.ok()?
                }
            };
            Some(vec![self.machine, relay?, machine(peer)])
        });
        let route = tokio::select! {
            biased;
            route = &mut direct => if route.is_some() { route } else { detour.await },
            route = &mut detour => if route.is_some() { route } else { direct.await },
        }?;
        self.fleet.network.greet(&route).await.map(|()| route)
    }

    async fn connect(&self, to: Machine) -> Option<()> {
        count(if to == HEAD { &self.fleet.dials_to_head } else { &self.fleet.dials });
        let began = Instant::now();
        self.fleet.network.connect(self.machine, to).await?;
        self.congestion.borrow_mut().on_connected(began.elapsed(), Instant::now());
        Some(())
    }

    async fn open_tunnel(self: Rc<Self>, relay: Machine, peer: Peer) -> Option<Machine> {
        self.connect(relay).await?;
        self.fleet.network.greet(&[self.machine, relay]).await?;
        self.fleet.network.connect(relay, machine(peer)).await.map(|()| relay)
    }

    async fn go_round(self: &Rc<Self>, peer: Peer) -> Option<Machine> {
        let (host, began) = (peer.address.ip(), Instant::now());
        while began.elapsed() < Relays::SEARCH_TIMEOUT {
            let advice = self.relays.borrow().advise(host, &self.congestion.borrow(), Instant::now());
            let choice = match advice {
                Advice::Choose => self.relays.borrow_mut().choose(peer, &self.fleet.peers, Instant::now()),
                Advice::Wait => None,
                Advice::GiveUp => break,
            };
            let Some(relay) = choice else {
                sleep(Relays::WAIT).await;
                continue;
            };
            let via = if let Relay::Node(node) = relay { machine(node) } else { HEAD };
            let opened =
                timeout(Relays::TRY_TIMEOUT, self.clone().open_tunnel(via, peer)).await.ok().flatten();
            self.relays.borrow_mut().on_tried(host, relay, opened.is_some(), Instant::now());
            if opened.is_some() {
                return opened;
            }
        }
        None
    }

    async fn race_relays(self: &Rc<Self>, peer: Peer) -> Option<Machine> {
        let nodes = [(); 3].map(|()| machine(*fastrand::choice(&self.fleet.peers).unwrap()));
        let (mut waiting, mut running) = (nodes.into_iter().chain([HEAD]), JoinSet::new());
        loop {
            if let Some(relay) = waiting.next() {
                running.spawn_local(self.clone().open_tunnel(relay, peer));
            }
            match timeout(Duration::from_millis(250), running.join_next()).await {
                Ok(None) => return None,
                Ok(Some(Ok(Some(relay)))) => return Some(relay),
                _ => {}
            }
        }
    }
}

struct Link {
    node: Rc<Node>,
    peer: Peer,
    redials: Redials,
    route: Route,
    tcp: Rc<Tcp>,
    dial: Option<JoinHandle<Option<Route>>>,
    /// Since the last answer.
    has_dialled: bool,
}

impl Link {
    /// Sends the message again on each new connection.
    async fn deliver(&mut self) {
        loop {
            let (fleet, route, tcp) = (self.node.fleet.clone(), self.route.clone(), self.tcp.clone());
            tokio::select! {
                biased;
                () = self.reconnect() => {}
                () = fleet.network.exchange(&route, PACKET, &tcp) => return,
            }
        }
    }

    async fn reconnect(&mut self) {
        loop {
            if let Some(dial) = &mut self.dial {
                let route = dial.await.unwrap();
                (self.dial, self.has_dialled) = (None, true);
                self.redials.on_dial_ended(false, Instant::now());
                if let Some(route) = route {
                    let path = if route.len() == 2 { Path::Direct } else { Path::Tunnel };
                    self.redials.on_connected(path, Instant::now());
                    return (self.route, self.tcp) = (route, Rc::default());
                }
            }
            until(self.redials.deadline()).await;
            let asks_kernel = self.node.fleet.rules == Rules::Real && self.route.len() == 2;
            let is_delivering = || asks_kernel && self.tcp.timeouts_in_a_row.get() < 2;
            if let Some(reason) = self.redials.poll(is_delivering, Instant::now()) {
                let permit = self.node.wait_for_turn(self.peer.address.ip(), reason, self.has_dialled).await;
                self.dial = Some(spawn_local(self.node.clone().dial(self.peer, reason, permit)));
            }
        }
    }
}

async fn until(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => sleep_until(deadline).await,
        None => pending().await,
    }
}

fn count(counter: &Cell<u32>) {
    counter.set(counter.get() + 1);
}
