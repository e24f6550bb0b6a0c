//! Both ends of a tunnel, by which two nodes that cannot reach each other talk through a third.
//!
//! The relay serves only callers that know the secret. It sees only the two nodes' own TLS stream, so
//! everything above works the same with or without it.

use std::net::SocketAddr;

use tokio::io::copy_bidirectional_with_sizes;
use tokio::sync::Semaphore;
use tracing::debug;

use crate::dial;
use crate::greeting::Rebuff;
use crate::listener::Call;
use crate::transport::Transport;
use crate::wire::Wire;

const BUFFER_BYTES: usize = 64 * 1024;

/// When a machine goes silent, all who were talking to it ask for a tunnel there, and in the end they all ask the head.
/// Each would hold two of its descriptors until the dial timed out, and leave none for heartbeats.
static ONWARD_DIALS: Semaphore = Semaphore::const_new(128);

/// The caller's end, from a call that a relay has accepted.
pub(crate) async fn enter(accepted: Wire) -> std::io::Result<Transport> {
    accepted.into_stream().await.map(Transport::Tunnel)
}

/// The relay's end. It lasts until either node closes.
pub(crate) async fn relay(call: Call, to: SocketAddr) {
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
