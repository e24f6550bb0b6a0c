//! Both ends of a call-back, by which a driver finds out whether the cluster can connect to it.
//!
//! Only the reader dials for a download, so a driver that cannot be called can submit tasks but not give them its
//! values. It is enough that a head or a node on another machine gets through, since the rest can use that one as a
//! relay. A check that nobody answers says nothing, so an overloaded or absent head never fails one.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use tenure_core::{NodeId, Peer, Unreachable};
use tokio::time::sleep;

use crate::dial::{self, DialError};
use crate::greeting::{Purpose, Rebuff};
use crate::inbox::Inbound;
use crate::listener::Call;
use crate::route::Router;
use crate::{Credentials, search, tunnel};

/// A firewall may be raised at any time.
const CHECK_EVERY: Duration = Duration::from_secs(10);
/// Between the first checks, while no head answers, and before a failure is confirmed.
const PAUSE: Duration = Duration::from_millis(200);
const NODES_ASKED: usize = 3;

/// For ever, checks that `node` can be called at `address`, and tells the node's loop each result.
pub(crate) async fn keep_checking(node: NodeId, address: SocketAddr, router: Arc<Router>) {
    let (purpose, mut pause) = (Purpose::CallBack(node, address), PAUSE);
    loop {
        if let Some(is_reached) = check(purpose, address.ip(), &router).await {
            let result = if is_reached { Ok(()) } else { Err(Unreachable::Blocked(address)) };
            router.post.send(Inbound::CalledBack(result)).await;
            pause = CHECK_EVERY;
        }
        sleep(pause).await;
    }
}

/// `None` if no head answered.
async fn check(purpose: Purpose, us: IpAddr, router: &Router) -> Option<bool> {
    if ask_head(purpose, router).await? {
        return Some(true);
    }
    sleep(PAUSE).await;
    let elsewhere = router.name_relays().await.into_iter().filter(|peer| peer.address.ip() != us);
    let calls = fastrand::choose_multiple(elsewhere, NODES_ASKED).into_iter().map(|peer| {
        let credentials = router.credentials.clone();
        async move { dial::direct(peer.address, purpose, &credentials).await }
    });
    let (by_head, by_node) = tokio::join!(ask_head(purpose, router), dial::first_of(calls));
    if by_node.is_ok() { Some(true) } else { by_head }
}

async fn ask_head(purpose: Purpose, router: &Router) -> Option<bool> {
    match search::dial_any(&router.heads, purpose, &router.credentials).await {
        Ok(_) => Some(true),
        Err(DialError::Rebuffed(Rebuff::NoWayThrough)) => Some(false),
        Err(_) => None,
    }
}

/// The helper's end. It passes on none of the caller's bytes, so it serves callers that have not joined yet.
pub(crate) async fn answer(call: Call, node: NodeId, address: SocketAddr, credentials: &Credentials) {
    // With no place to dial from, the caller is left without an answer rather than given a wrong one.
    let Ok(_place) = tunnel::ONWARD_DIALS.try_acquire() else { return };
    if !tunnel::may_reach(call.caller().map(|caller| caller.ip()), address.ip()) {
        return call.rebuff(Rebuff::NoWayThrough).await;
    }
    match dial::direct(address, Purpose::Probe(node), credentials).await {
        Ok(_) => call.accept().close().await,
        Err(DialError::Silent | DialError::OutOfDescriptors(_)) => {}
        Err(_) => call.rebuff(Rebuff::NoWayThrough).await,
    }
}

/// A head on the same machine can call a loopback address, but relays to it for no other machine.
pub fn check_loopback(address: SocketAddr, runners: impl Iterator<Item = Peer>) -> Result<(), Unreachable> {
    if !address.ip().is_loopback() {
        return Ok(());
    }
    let is_another_machine = |host: IpAddr| {
        !host.is_loopback()
            && UdpSocket::bind((host, 0)).is_err_and(|it| it.kind() == std::io::ErrorKind::AddrNotAvailable)
    };
    match runners.map(|peer| peer.address).find(|node| is_another_machine(node.ip())) {
        Some(node) => Err(Unreachable::Loopback { address, node }),
        None => Ok(()),
    }
}
