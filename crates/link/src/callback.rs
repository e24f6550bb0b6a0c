//! Both ends of a call-back, by which a driver finds out whether the cluster can connect to it.
//!
//! Only the reader dials for a download, so a driver that cannot be called can submit tasks but not give them its
//! values. It is enough that a head or a node on another machine gets through, since the rest can use that one as a
//! relay. A check that nobody answers says nothing, so an overloaded or absent head never fails one.
//!
//! A handshake fits in small packets, so each end also sends the other a large frame. Otherwise a path that loses
//! large packets (an MTU black hole) would pass.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tenure_core::{NodeId, Peer, Unreachable};
use tokio::time::{sleep, timeout};

use crate::address::is_this_machine;
use crate::dial::{self, DialError};
use crate::greeting::{Purpose, Rebuff};
use crate::inbox::Inbound;
use crate::listener::Call;
use crate::route::Router;
use crate::wire::{Gauge, Wire};
use crate::{Credentials, search, tunnel};

/// A firewall may be raised at any time.
const CHECK_EVERY: Duration = Duration::from_secs(10);
/// Between the first checks, while no head answers, and before a failure is confirmed.
const PAUSE: Duration = Duration::from_millis(200);
const NODES_ASKED: usize = 3;

/// It fills a jumbo frame.
const LARGE_BYTES: usize = 12 * 1024;
const GAUGE: Gauge = Gauge { frame_limit_bytes: LARGE_BYTES, buffer_bytes: LARGE_BYTES };
/// Long enough for the kernel to have sent a lost packet again, twice.
const LARGE_TIMEOUT: Duration = Duration::from_secs(2);

/// For ever, checks that `node` can be called at `address`, and tells the node's loop each result.
pub(crate) async fn keep_checking(node: NodeId, address: SocketAddr, router: Arc<Router>) {
    let mut pause = PAUSE;
    loop {
        if let Some(result) = check(node, address, &router).await {
            router.post.send(Inbound::CalledBack(result)).await;
            pause = CHECK_EVERY;
        }
        sleep(pause).await;
    }
}

/// `None` if no head answered.
async fn check(node: NodeId, us: SocketAddr, router: &Router) -> Option<Result<(), Unreachable>> {
    let Err(why) = ask_head(node, us, router).await? else { return Some(Ok(())) };
    sleep(PAUSE).await;
    // Only a failure to connect sends a dial through a relay, so no node can make up for lost packets.
    let asked = if why == Unreachable::Blocked(us) { NODES_ASKED } else { 0 };
    let elsewhere = router.name_relays().await.into_iter().filter(|peer| peer.address.ip() != us.ip());
    let calls = fastrand::choose_multiple(elsewhere, asked).into_iter().map(|peer| {
        let credentials = router.credentials.clone();
        async move { dial::direct(peer.address, Purpose::CallBack(node, us), &credentials).await }
    });
    let (by_head, by_node) = tokio::join!(ask_head(node, us, router), dial::first_of(calls));
    if by_node.is_ok() { Some(Ok(())) } else { by_head }
}

async fn ask_head(node: NodeId, us: SocketAddr, router: &Router) -> Option<Result<(), Unreachable>> {
    let is_lost =
        match search::dial_any(&router.heads, Purpose::CallBack(node, us), &router.credentials).await {
            Ok(wire) => is_large_frame_lost(wire).await,
            Err(DialError::Rebuffed(Rebuff::LargePacketsLost)) => true,
            Err(DialError::Rebuffed(Rebuff::NoWayThrough)) => return Some(Err(Unreachable::Blocked(us))),
            Err(_) => return None,
        };
    Some(if is_lost { Err(Unreachable::LargePacketsLost(us)) } else { Ok(()) })
}

/// Sends a large frame. The kernel says whether it was lost, so a receiver that is only slow does not count.
async fn is_large_frame_lost(wire: Wire) -> bool {
    let Ok(mut wire) = wire.settle(GAUGE) else { return false };
    wire.use_as_probe();
    wire.queue_bytes(&(), &[0; LARGE_BYTES]);
    timeout(LARGE_TIMEOUT, wire.expect_frame()).await.is_err() && !wire.is_delivering()
}

/// Closes once a large frame has come. It outwaits the sender, which takes any close for success.
pub(crate) async fn receive_large(wire: Wire) {
    let Ok(mut wire) = wire.settle(GAUGE) else { return };
    let _ = timeout(2 * LARGE_TIMEOUT, wire.expect_frame()).await;
    wire.close().await;
}

/// The helper's end. It passes on none of the caller's bytes, so it serves callers that have not joined yet.
pub(crate) async fn answer(call: Call, node: NodeId, address: SocketAddr, credentials: &Credentials) {
    // With no place to dial from, the caller is left without an answer rather than given a wrong one.
    let Ok(place) = tunnel::ONWARD_DIALS.try_acquire() else { return };
    if !tunnel::may_reach(call.caller().map(|caller| caller.ip()), address.ip()) {
        return call.rebuff(Rebuff::NoWayThrough).await;
    }
    let is_lost = match dial::direct(address, Purpose::LargeProbe(node), credentials).await {
        Ok(wire) => is_large_frame_lost(wire).await,
        Err(DialError::Silent | DialError::OutOfDescriptors(_)) => return,
        Err(_) => return call.rebuff(Rebuff::NoWayThrough).await,
    };
    drop(place);
    if is_lost { call.rebuff(Rebuff::LargePacketsLost).await } else { receive_large(call.accept()).await }
}

/// A head on the same machine can call a loopback address, but relays to it for no other machine.
pub fn check_loopback(address: SocketAddr, runners: impl Iterator<Item = Peer>) -> Result<(), Unreachable> {
    if !address.ip().is_loopback() {
        return Ok(());
    }
    match runners.map(|peer| peer.address).find(|node| !is_this_machine(node.ip())) {
        Some(node) => Err(Unreachable::Loopback { address, node }),
        None => Ok(()),
    }
}

/// Nodes fetch values from each other, so one that listens on loopback cannot work beside one on another machine.
/// Only those at addresses for which `is_checked` holds are reported.
pub fn check_loopback_nodes(
    runners: impl Iterator<Item = SocketAddr>,
    is_checked: impl Fn(SocketAddr) -> bool,
) -> Result<(), Unreachable> {
    let (local, others): (Vec<_>, Vec<_>) = runners.partition(|it| it.ip().is_loopback());
    let Some(address) = local.into_iter().find(|&address| is_checked(address)) else { return Ok(()) };
    match others.into_iter().find(|node| !is_this_machine(node.ip())) {
        Some(node) => Err(Unreachable::LoopbackNode { address, node }),
        None => Ok(()),
    }
}
