//! A node's end of the network: it carries out the core's network effects, and yields their events.
//!
//! The first few control links are tasks on the runtime of the node's loop, so a message
//! passes between the core and the socket on one thread. Other links, strangers, tunnels and bulk bytes are kept
//! off that thread. No method here waits, so the loop must yield to its runtime for links to move.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tenure_core::{
    Download, DownloadError, Event, Extent, Incarnation, Inquiry, Message, NodeId, Peer, ToHead, TransferId,
    Unreachable,
};
use tenure_store::Arena;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tracing::{info, warn};

use crate::budget::Budget;
use crate::bulk::{Downloads, Grants, Uploader};
use crate::control::Links;
use crate::departed::Departed;
use crate::greeting::{Purpose, Rebuff};
use crate::heartbeats::ThreadState;
use crate::inbox::{self, Inbound, Inbox, Post};
use crate::listener::{Call, PortGuard};
use crate::present_head::PresentHead;
use crate::route::Router;
use crate::{
    BindError, Credentials, DialError, Follower, HeadError, Heads, Inquirer, Listener, Permit, Role,
    callback, delivery, head, inquiry, tunnel,
};

/// How long a stopping node waits for its goodbyes to go out.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

/// One loop cannot keep more of them busy.
const MOST_LINK_THREADS: usize = 3;

pub struct NetworkOptions {
    pub id: NodeId,
    /// What to listen on and advertise. `None` is the interface that reaches the head.
    pub host: Option<IpAddr>,
    /// 0 is any free one.
    pub port: u16,
    pub heads: Heads,
    pub credentials: Credentials,
    pub arena: Arena,
}

#[derive(Debug)]
pub enum Notice {
    Event(Event),
    /// A link looks for a way round a cut. Answer with [`Network::set_relays`].
    RelaysWanted,
    /// A peer asks this node to relay to this address.
    TunnelWanted(SocketAddr, Permit),
    Inquiry(Inquiry, Inquirer),
    /// See [`Network::check_reachability`].
    CalledBack(Result<(), Unreachable>),
    /// The head and this member, which has joined, no longer accept each other's keys.
    Distrust(String),
    /// This node cannot join: what is at the head's address has other keys or versions, is no head, or has revoked it.
    Fatal(HeadError),
}

pub struct Network {
    id: NodeId,
    address: SocketAddr,
    router: Arc<Router>,
    inbox: Inbox,
    dead: Departed,
    links: Links,
    downloads: Downloads,
    uploads: FxHashMap<TransferId, Grants>,
    head: HeadLine,
    background: Background,
    _spare_thread: oneshot::Sender<()>,
    port: PortGuard,
    _keys: Follower,
}

/// It has a thread and an inbox of its own, so that no inbound lag on the links makes either end seem silent.
struct HeadLine {
    inbox: Inbox,
    _thread: Background,
    sender: Option<mpsc::Sender<ToHead>>,
    socket: Weak<OwnedFd>,
    /// Whether the connection has been kept through a silence, and the head has not spoken since.
    is_on_last_chance: bool,
    is_late: watch::Sender<bool>,
    is_down: bool,
    trouble: Option<String>,
    ever_connected: bool,
    task: JoinHandle<()>,
    _stop: oneshot::Sender<()>,
}

impl Network {
    /// Starts to listen, and to dial the head. Call it within the runtime of the node's loop.
    pub fn bind(options: NetworkOptions) -> Result<Self, BindError> {
        let NetworkOptions { id, host, port, heads, credentials, arena } = options;
        let advertised = match host.filter(|host| !host.is_unspecified()) {
            Some(host) => host,
            None => {
                heads.facing_host().map_err(|error| BindError::NoRoute { heads: heads.clone(), error })?
            }
        };
        let cores = thread::available_parallelism().map_err(BindError::Threads)?.get();
        // The loop and the caller need a core each.
        let link_threads = (cores / 2).saturating_sub(1).min(MOST_LINK_THREADS);
        let background = Background::start("tenure-bulk", (cores / 4).clamp(2, 6))?;
        // A transfer that waits for the disk asks Tokio for another thread. If none can be started, Tokio panics unless
        // it already has one for blocking work.
        let (_spare_thread, released) = oneshot::channel();
        background.handle().spawn_blocking(move || released.blocking_recv());
        let listener = {
            let _within = background.handle().enter();
            // All the interfaces of IPv4 would not include the address that reaches a head on IPv6.
            let host = host.filter(|host| host.is_ipv6() || advertised.is_ipv4());
            Listener::bind(host.unwrap_or(advertised), port)?
        };
        let address = SocketAddr::new(advertised, listener.address().port());
        let port = listener.port_guard();

        let (post, inbox) = inbox::channel();
        let (uploader, calls) = (Uploader::new(arena.clone(), post.clone()), post.clone());
        let budget = Budget::for_node();
        let (shared, us) = (budget.clone(), credentials.clone());
        let present = PresentHead::default();
        let head = present.clone();
        let answer = move |call| {
            answer(call, id, head.clone(), uploader.clone(), calls.clone(), shared.clone(), us.clone())
        };
        background.handle().spawn(listener.serve(credentials.clone(), budget, answer, |_| async {}));

        let _keys = credentials.follow().map_err(BindError::Threads)?;
        let head = HeadLine::open(credentials.clone(), heads.clone(), present)?;
        let router = Arc::new(Router::new(advertised, credentials, heads, post));
        background.handle().spawn(router.clone().keep_time());
        Ok(Self {
            id,
            address,
            inbox,
            dead: Departed::default(),
            links: Links::new(address, router.clone(), link_threads),
            downloads: Downloads::new(background.handle().clone(), router.clone(), arena),
            uploads: FxHashMap::default(),
            head,
            router,
            background,
            _spare_thread,
            port,
            _keys,
        })
    }

    /// While another process has a copy of it, the port does not refuse after this one has been killed. So no head calls this
    /// node gone.
    pub fn listening_socket(&self) -> Arc<dyn AsFd + Send + Sync> {
        self.port.0.clone()
    }

    /// Where other nodes reach this one.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// From now on, checks every few seconds that the cluster can connect to this node.
    pub fn check_reachability(&self) {
        self.background.handle().spawn(callback::keep_checking(self.id, self.address, self.router.clone()));
    }

    pub fn send(&mut self, from: Incarnation, to: Peer, messages: Vec<Message>) {
        if !self.is_dead(from) && !self.is_dead(to.incarnation) {
            self.links.send(from, to, messages);
        }
    }

    pub fn forget(&mut self, dead: Incarnation) {
        self.dead.add(dead, Instant::now());
        let is_dead = |other: Incarnation| other.node == dead.node && other.number <= dead.number;
        self.links.forget(is_dead);
        self.downloads.forget(|source| is_dead(source) || dead.node == self.id);
    }

    pub fn to_head(&mut self, message: ToHead) {
        // A head that has read nothing for so long is better dialled again than given a gap.
        self.head.sender.take_if(|sender| sender.try_send(message).is_err());
    }

    pub fn seek_head(&mut self) {
        self.head.is_late.send_replace(true);
    }

    /// The head has been silent too long. Returns whether the connection is kept, in which case the core must be told
    /// that it is a new one. Otherwise the head is dialled again.
    ///
    /// If the kernel delivers, the head is slow or paused, and a whole fleet's handshakes would not help it. The other
    /// heads are being called meanwhile. A proxy may have lost the connection, so it is kept only once for each silence.
    pub fn keep_or_redial_head(&mut self) -> bool {
        let HeadLine { sender, socket, is_on_last_chance, is_down, .. } = &mut self.head;
        let is_delivering = sender.is_some() && socket.upgrade().is_some_and(delivery::is_delivering);
        *is_down = is_delivering;
        let is_kept = !std::mem::replace(is_on_last_chance, true) && is_delivering;
        if !is_kept {
            self.redial_head();
        }
        is_kept
    }

    pub fn redial_head(&mut self) {
        self.head.sender = None;
    }

    /// Whether the head is silent though its machine answers.
    pub fn is_head_down(&self) -> bool {
        self.head.is_down
    }

    /// Why the last dial to the head failed, unless one has succeeded since.
    pub fn head_trouble(&self) -> Option<String> {
        self.head.trouble.clone()
    }

    /// How long a peer's message may have been waiting in its socket. Call it on every turn.
    pub fn inbound_lag(&mut self, now: Instant) -> Duration {
        self.links.inbound_lag(now)
    }

    /// How long this node has kept a dial waiting for its turn. That time is not the peer's silence.
    pub fn dial_delay(&self) -> Duration {
        self.router.dial_delay()
    }

    pub fn download(&mut self, download: Download) {
        if self.is_dead(download.from.incarnation) {
            self.router.post.report(Event::Downloaded(download.transfer, Err(DownloadError::Broken)));
        } else {
            self.downloads.start(download);
        }
    }

    pub fn abort(&mut self, transfer: TransferId) {
        self.downloads.end(transfer);
    }

    pub fn upload(&mut self, transfer: TransferId, extent: Option<Extent>) {
        let grants = self.uploads.remove(&transfer).expect("each upload is asked for, and answered once");
        if grants.send((transfer, extent)).is_err() && extent.is_some() {
            self.router.post.report(Event::Uploaded(transfer));
        }
    }

    pub fn set_relays(&mut self, relays: Vec<Peer>) {
        self.router.relays.send_replace(relays);
    }

    /// The next notice. Nothing is lost if the wait is abandoned.
    pub async fn recv(&mut self) -> Notice {
        // Without it the node could never join again, and must not stay on as if it might.
        assert!(!self.head.task.is_finished(), "the task that calls the head has ended");
        loop {
            let inbound = tokio::select! {
                biased;
                Some(inbound) = self.head.inbox.recv() => inbound,
                inbound = self.inbox.recv() => inbound.expect("the router holds a sender"),
            };
            if let Some(notice) = self.sort(inbound) {
                return notice;
            }
        }
    }

    pub fn try_recv(&mut self) -> Option<Notice> {
        loop {
            let inbound = self.head.inbox.try_recv().or_else(|| self.inbox.try_recv())?;
            if let Some(notice) = self.sort(inbound) {
                return Some(notice);
            }
        }
    }

    /// Gives what has been sent a moment to go out, and then stops.
    pub async fn close(self) {
        let Self { mut links, inbox, head: HeadLine { inbox: from_head, task, sender, _stop, .. }, .. } =
            self;
        drop((inbox, from_head, sender, _stop));
        let mut tasks = links.close();
        tasks.push(task);
        let finishing = async {
            for task in &mut tasks {
                let _ = task.await;
            }
        };
        let _ = timeout(CLOSE_TIMEOUT, finishing).await;
        tasks.iter().for_each(JoinHandle::abort);
    }

    fn is_dead(&self, incarnation: Incarnation) -> bool {
        self.dead.contains(incarnation)
    }

    /// A node whose certificate has expired waits for the next, since its whole fleet's may have too.
    fn is_shut_out(&self, cause: &DialError) -> bool {
        let is_user = || self.router.credentials.identity().is_some_and(|it| it.principal.role == Role::User);
        match cause {
            DialError::StandsByBeside(cause) => self.is_shut_out(cause),
            DialError::Expired => is_user(),
            cause => matches!(cause, DialError::Rebuffed(Rebuff::Revoked)),
        }
    }

    fn sort(&mut self, inbound: Inbound) -> Option<Notice> {
        let event = match inbound {
            Inbound::Event(event) => event,
            Inbound::RelaysWanted => return Some(Notice::RelaysWanted),
            Inbound::CalledBack(result) => return Some(Notice::CalledBack(result)),
            Inbound::TunnelWanted(to, permit) => return Some(Notice::TunnelWanted(to, permit)),
            Inbound::Inquiry(inquiry, inquirer) => return Some(Notice::Inquiry(inquiry, inquirer)),
            Inbound::ControlCall { call, from, to, generation } => {
                if self.is_dead(from.incarnation) || self.is_dead(to) {
                    tokio::spawn(call.rebuff(Rebuff::Dead));
                } else {
                    self.links.answer(call, from, to, generation);
                }
                return None;
            }
            Inbound::UploadWanted(transfer, wanted, grants) => {
                self.uploads.insert(transfer, grants);
                Event::UploadWanted(transfer, wanted)
            }
            Inbound::HeadConnected(sender, socket) => self.head.connected(sender, socket),
            Inbound::HeadMissed { error, is_machine_up } => {
                self.head.is_down = is_machine_up;
                if self.is_shut_out(&error.cause) {
                    return Some(Notice::Fatal(error));
                }
                return self.head.missed(error);
            }
        };
        match event {
            Event::Downloaded(transfer, _) => self.downloads.end(transfer),
            Event::FromHead(_) => (self.head.is_on_last_chance, self.head.is_down) = (false, false),
            _ => {}
        }
        Some(Notice::Event(event))
    }
}

impl HeadLine {
    fn open(credentials: Credentials, heads: Heads, present: PresentHead) -> Result<Self, BindError> {
        let (thread, (post, inbox)) = (Background::start("tenure-pulse", 1)?, inbox::channel());
        let ((_stop, stopped), is_late) = (oneshot::channel(), watch::Sender::default());
        let caller =
            head::Caller { credentials, heads, post, present, node_loop: ThreadState::of_this_thread() };
        let task = thread.handle().spawn(head::stay_connected(caller, is_late.clone(), stopped));
        Ok(Self {
            inbox,
            _thread: thread,
            sender: None,
            socket: Weak::new(),
            is_on_last_chance: false,
            is_late,
            is_down: false,
            trouble: None,
            ever_connected: false,
            task,
            _stop,
        })
    }

    fn connected(&mut self, sender: mpsc::Sender<ToHead>, socket: Weak<OwnedFd>) -> Event {
        if self.trouble.take().is_some() {
            info!("reached the head");
        }
        (self.sender, self.socket, self.is_on_last_chance) = (Some(sender), socket, false);
        self.ever_connected = true;
        Event::HeadConnected
    }

    /// Running jobs go on without a head, so a wrong one stops only a node that has never had the right one.
    fn missed(&mut self, error: HeadError) -> Option<Notice> {
        if error.cause.is_mismatch() && !self.ever_connected {
            return Some(Notice::Fatal(error));
        }
        let trouble = Some(error.to_string());
        if self.trouble != trouble {
            warn!("{error} (still trying)");
            self.trouble = trouble;
            return error.cause.is_about_proof().then(|| Notice::Distrust(error.to_string()));
        }
        None
    }
}

async fn answer(
    call: Call,
    us: NodeId,
    head: PresentHead,
    uploader: Uploader,
    post: Post,
    budget: Arc<Budget>,
    credentials: Credentials,
) {
    match call.purpose {
        Purpose::Control { from, to, generation, .. } if to.node == us => {
            post.send(Inbound::ControlCall { call: Box::new(call), from, to, generation }).await;
        }
        Purpose::Bulk(node) if node == us => uploader.serve(call.accept()).await,
        Purpose::Probe(node, term) if node == us && head.is_other_than(term) => {
            call.rebuff(Rebuff::HasAnotherHead).await
        }
        Purpose::Probe(node, _) if node == us => call.accept().close().await,
        Purpose::LargeProbe(node) if node == us => callback::receive_large(call.accept()).await,
        Purpose::Inquiry(node) if node == us => drop(inquiry::serve(call.accept(), post, &credentials).await),
        Purpose::Tunnel(to) => {
            let (permit, is_member) = oneshot::channel();
            post.send(Inbound::TunnelWanted(to, Permit(permit))).await;
            tunnel::relay(call, to, is_member.await.unwrap_or(false), &budget).await
        }
        Purpose::CallBack(node, address) => callback::answer(call, node, address, &credentials).await,
        Purpose::Head => call.rebuff(Rebuff::NotAHead).await,
        Purpose::Control { .. }
        | Purpose::Bulk(_)
        | Purpose::Probe(..)
        | Purpose::LargeProbe(_)
        | Purpose::Inquiry(_) => call.rebuff(Rebuff::SomebodyElse).await,
    }
}

/// The threads for all that must not delay the node's loop.
struct Background(Option<Runtime>);

impl Background {
    fn start(name: &str, threads: usize) -> Result<Self, BindError> {
        let runtime =
            Builder::new_multi_thread().worker_threads(threads).thread_name(name).enable_all().build();
        Ok(Self(Some(runtime.map_err(BindError::Threads)?)))
    }

    fn handle(&self) -> &Handle {
        self.0.as_ref().expect("it is taken only when dropped").handle()
    }
}

impl Drop for Background {
    /// Dropping a runtime blocks, which is not allowed within another.
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
