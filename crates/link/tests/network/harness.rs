//! A node with no core: the test gives it effects, and reads its notices.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tenure_core::{AttemptId, Event, Extent, Incarnation, Message, NodeId, Peer};
use tenure_link::{Credentials, Heads, Network, NetworkOptions, Notice, PythonVersion, Secret};
use tenure_store::Arena;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

/// No test asserts on speed. This only turns a hang into a failure.
const PATIENCE: Duration = Duration::from_secs(60);
/// Nothing listens here.
pub const NOWHERE: ([u8; 4], u16) = ([127, 0, 0, 1], 1);

/// An arena takes terabytes of address space, so the nodes of all tests have a share of one.
pub static ARENA: LazyLock<Arena> =
    LazyLock::new(|| Arena::create(&tempfile::tempdir().unwrap().path().join("spill")).unwrap());
const SHARE_BYTES: u64 = 128 << 20;
static SHARES_TAKEN: AtomicU64 = AtomicU64::new(0);

type Effect = Box<dyn FnOnce(&mut Network) + Send>;

pub struct Node {
    pub peer: Peer,
    /// Whether it takes the address that it is asked to relay to for a member's.
    pub knows_every_address: Arc<AtomicBool>,
    share: u64,
    effects: mpsc::UnboundedSender<Effect>,
    notices: mpsc::UnboundedReceiver<Notice>,
}

pub fn credentials(token: &str, minor: u8) -> Credentials {
    Credentials::new(&Secret::new(token), PythonVersion { major: 3, minor })
}

pub fn member() -> Credentials {
    credentials("secret", 11)
}

pub fn numbered(number: u64) -> Vec<Message> {
    vec![Message::Settled(AttemptId(number))]
}

pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    timeout(PATIENCE, future).await.expect("it never happened")
}

pub async fn until(condition: impl Fn() -> bool) {
    soon(async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

impl Node {
    pub fn start() -> Self {
        Self::start_with(SocketAddr::from(NOWHERE).into(), member())
    }

    pub fn start_with(heads: Heads, credentials: Credentials) -> Self {
        let id = NodeId(fastrand::u64(..));
        let host = Some(Ipv4Addr::LOCALHOST.into());
        let options = NetworkOptions { id, host, port: 0, heads, credentials, arena: ARENA.clone() };
        let mut network = Network::bind(options).unwrap();
        let peer = Peer { incarnation: Incarnation::unassigned(id), address: network.address() };
        let (effects, mut wanted) = mpsc::unbounded_channel::<Effect>();
        let (noticed, notices) = mpsc::unbounded_channel();
        let knows_every_address = Arc::new(AtomicBool::new(true));
        let knows_all = knows_every_address.clone();
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    effect = wanted.recv() => match effect {
                        Some(effect) => effect(&mut network),
                        None => return network.close().await,
                    },
                    notice = network.recv() => match notice {
                        Notice::TunnelWanted(_, permit) => permit.decide(knows_all.load(Ordering::Relaxed)),
                        notice => drop(noticed.send(notice)),
                    },
                }
            }
        });
        Self {
            peer,
            knows_every_address,
            share: SHARES_TAKEN.fetch_add(1, Ordering::Relaxed),
            effects,
            notices,
        }
    }

    pub fn extent(&self, offset: u64, len: u64) -> Extent {
        Extent { offset: self.share * SHARE_BYTES + offset, len }
    }

    pub fn effect(&self, effect: impl FnOnce(&mut Network) + Send + 'static) {
        self.effects.send(Box::new(effect)).unwrap();
    }

    pub fn send(&self, to: Peer, messages: Vec<Message>) {
        let from = self.peer.incarnation;
        self.effect(move |network| network.send(from, to, messages));
    }

    pub async fn notice(&mut self) -> Notice {
        soon(self.notices.recv()).await.unwrap()
    }

    pub async fn event(&mut self) -> Event {
        loop {
            match self.notice().await {
                Notice::Event(event) => return event,
                Notice::RelaysWanted | Notice::TunnelWanted(..) | Notice::CalledBack(_) => {}
                Notice::Fatal(error) => panic!("{error}"),
                Notice::Inquiry(inquiry, _) => panic!("nobody asked {inquiry:?}"),
                Notice::Distrust(_) => {}
            }
        }
    }

    /// The next batch. Hints that a link broke may come at any time, and are skipped.
    pub async fn received(&mut self) -> Vec<Message> {
        loop {
            match self.event().await {
                Event::Received { messages, .. } => return messages,
                Event::LinkBroke(_) => {}
                other => panic!("{other:?}"),
            }
        }
    }
}
