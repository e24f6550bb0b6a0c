//! Stands in front of a port, and fails in the ways that a network does.

use std::env;
use std::future::pending;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use socket2::{SockFilter, SockRef};
use tenure_core::Peer;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// A classic BPF program of one instruction: return 0, which drops the packet.
const DROP_ALL: [SockFilter; 1] = [SockFilter::new(0x06, 0, 0, 0)];

/// Some kernels let only root filter a TCP socket. A test that must is then skipped, except in CI.
#[expect(clippy::explicit_write, reason = "a passing test does not show what `eprintln!` prints")]
pub fn can_drop_dials() -> bool {
    let probe = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    match SockRef::from(&probe).attach_filter(&DROP_ALL) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied && env::var_os("CI").is_none() => {
            writeln!(io::stderr(), "SKIPPED: needs root, to filter a socket").unwrap();
            false
        }
        _ => true,
    }
}

#[derive(Clone, Copy)]
pub enum Fault {
    Reset,
    Silence,
}

pub struct Proxy {
    pub address: SocketAddr,
    listener: Arc<TcpListener>,
    faults: watch::Sender<Fault>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    accepted: AtomicUsize,
    open: AtomicUsize,
}

impl Proxy {
    pub async fn to(target: SocketAddr) -> Self {
        let listener = Arc::new(TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (faults, counts) = (watch::Sender::new(Fault::Reset), Arc::<Counts>::default());
        tokio::spawn(accept(listener.clone(), target, faults.clone(), counts.clone()));
        Self { address: listener.local_addr().unwrap(), listener, faults, counts }
    }

    /// The same node, as reached through this proxy.
    pub fn fronting(&self, peer: Peer) -> Peer {
        Peer { address: self.address, ..peer }
    }

    /// Hits the connections that exist now. Later ones work.
    pub fn inflict(&self, fault: Fault) {
        self.faults.send_replace(fault);
    }

    /// Attempts to connect vanish without an answer, as they do across a cut.
    pub fn drop_dials(&self) {
        SockRef::from(&*self.listener).attach_filter(&DROP_ALL).unwrap();
    }

    pub fn take_dials(&self) {
        SockRef::from(&*self.listener).detach_filter().unwrap();
    }

    pub fn accepted(&self) -> usize {
        self.counts.accepted.load(SeqCst)
    }

    pub fn open(&self) -> usize {
        self.counts.open.load(SeqCst)
    }
}

async fn accept(
    listener: Arc<TcpListener>,
    target: SocketAddr,
    faults: watch::Sender<Fault>,
    counts: Arc<Counts>,
) {
    while let Ok((mut near, _)) = listener.accept().await {
        let (mut faults, counts) = (faults.subscribe(), counts.clone());
        counts.accepted.fetch_add(1, SeqCst);
        tokio::spawn(async move {
            let Ok(mut far) = TcpStream::connect(target).await else { return };
            near.set_nodelay(true).and(far.set_nodelay(true)).unwrap();
            counts.open.fetch_add(1, SeqCst);
            let silenced = tokio::select! {
                biased;
                _ = faults.changed() => matches!(*faults.borrow(), Fault::Silence),
                _ = copy_bidirectional(&mut near, &mut far) => false,
            };
            counts.open.fetch_sub(1, SeqCst);
            if silenced {
                pending::<()>().await;
            }
        });
    }
}
