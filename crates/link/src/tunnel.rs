//! Both ends of a tunnel, by which two nodes that cannot reach each other talk through a third.
//!
//! The relay serves only callers that have proven themselves, and connects them only to addresses that live members
//! advertise. It sees only the two nodes' own TLS stream, so everything above works the same with or without it.

use std::net::{IpAddr, SocketAddr};

use tokio::io::copy_bidirectional_with_sizes;
use tokio::sync::{Semaphore, oneshot};
use tracing::debug;

use crate::budget::Budget;
use crate::dial;
use crate::greeting::Rebuff;
use crate::listener::Call;
use crate::transport::Transport;
use crate::wire::Wire;

const BUFFER_BYTES: usize = 64 * 1024;

/// When a machine goes silent, all who were talking to it ask for a tunnel there, and in the end they all ask the head.
/// Each would hold two of its descriptors until the dial timed out, and leave none for heartbeats.
pub(crate) static ONWARD_DIALS: Semaphore = Semaphore::const_new(128);

/// The way to answer a caller that wants a tunnel. Dropping it refuses.
#[derive(Debug)]
pub struct Permit(pub(crate) oneshot::Sender<bool>);

impl Permit {
    pub fn decide(self, is_member: bool) {
        // The caller may have given up.
        let _ = self.0.send(is_member);
    }
}

/// The caller's end, from a call that a relay has accepted.
pub(crate) async fn enter(accepted: Wire) -> std::io::Result<Transport> {
    accepted.into_stream().await.map(Transport::Tunnel)
}

/// The relay's end. It lasts until either node closes.
pub(crate) async fn relay(call: Call, to: SocketAddr, is_member: bool, budget: &Budget) {
    if !is_member || !may_reach(call.caller().map(|caller| caller.ip()), to.ip()) {
        return call.rebuff(Rebuff::NotAMember).await;
    }
    let Some(_descriptors) = budget.take_tunnel() else { return call.rebuff(Rebuff::NoWayThrough).await };
    let dialling = async {
        let _place = ONWARD_DIALS.try_acquire().ok()?;
        dial::connect(to).await.ok()
    };
    let Some(mut onward) = dialling.await else { return call.rebuff(Rebuff::NoWayThrough).await };
    let relaying = async {
        let mut caller = call.accept().into_stream().await?;
        caller.get_mut().0.settle(BUFFER_BYTES)?;
        copy_bidirectional_with_sizes(&mut caller, &mut onward, BUFFER_BYTES, BUFFER_BYTES).await
    };
    let outcome = relaying.await;
    debug!(%to, ?outcome, "a tunnel ended");
}

/// A member may advertise any address. Even so, what listens on the relay's loopback is not for other machines.
pub(crate) fn may_reach(caller: Option<IpAddr>, to: IpAddr) -> bool {
    let is_local = |host: IpAddr| host.to_canonical().is_loopback() || host.to_canonical().is_unspecified();
    !is_local(to) || caller.is_some_and(is_local)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_local_caller_reaches_the_relays_loopback() {
        let host = |text: &str| text.parse().unwrap();
        for local in ["127.0.0.1", "127.9.9.9", "0.0.0.0", "::1", "::", "::ffff:127.0.0.1"].map(host) {
            assert!(!may_reach(Some(host("10.0.0.1")), local), "{local}");
            assert!(may_reach(Some(host("127.0.0.1")), local), "{local}");
        }
        assert!(may_reach(Some(host("10.0.0.1")), host("10.0.0.2")));
    }
}
