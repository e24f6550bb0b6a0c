//! Finding a way to a node: straight there, else through a few other nodes, else through the head.
//!
//! Only a failure to connect sends a dial round. A paused node's kernel still connects, so it is
//! dialled once and waited for, and no relay is troubled.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tenure_core::Peer;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::dial::{self, DialError};
use crate::greeting::Purpose;
use crate::inbox::{Inbound, Post};
use crate::transport::Transport;
use crate::wire::Wire;
use crate::{Credentials, Heads, search, tunnel};

/// How long the direct path is tried alone.
const HEAD_START: Duration = Duration::from_millis(300);
const RELAYS_TRIED: usize = 3;
/// How long the node's loop is given to name relays, before the last ones that it named are used.
const NAMING_TIMEOUT: Duration = Duration::from_millis(200);
const DETOUR_TIMEOUT: Duration = Duration::from_secs(3);

/// A dial that goes round makes five connections. If every link of a machine whose network is clogged kept trying,
/// the tries alone would keep it clogged.
const REDIALS_AT_ONCE: usize = 32;

pub(crate) struct Router {
    pub(crate) credentials: Credentials,
    pub(crate) heads: Heads,
    pub(crate) relays: watch::Sender<Vec<Peer>>,
    pub(crate) post: Post,
    redials: Semaphore,
}

impl Router {
    pub(crate) fn new(credentials: Credentials, heads: Heads, post: Post) -> Self {
        Self {
            credentials,
            heads,
            post,
            relays: watch::Sender::default(),
            redials: Semaphore::new(REDIALS_AT_ONCE),
        }
    }

    /// For a peer that the last dial did not reach. These take turns, and a first dial waits for none of them.
    pub(crate) async fn reach_again(
        self: Arc<Self>,
        peer: Peer,
        purpose: Purpose,
    ) -> Result<Wire, DialError> {
        let _turn = self.redials.acquire().await.expect("it is never closed");
        self.clone().reach(peer, purpose).await
    }

    pub(crate) async fn reach(self: Arc<Self>, peer: Peer, purpose: Purpose) -> Result<Wire, DialError> {
        let mut detour = pin!(async {
            sleep(HEAD_START).await;
            timeout(DETOUR_TIMEOUT, Box::pin(self.go_round(peer))).await.ok().flatten()
        });
        let mut direct = pin!(dial::connect(peer.address));
        let transport = tokio::select! {
            connected = &mut direct => match connected {
                Err(error @ DialError::Unreachable(_)) => detour.await.ok_or(error)?,
                connected => Transport::direct(connected?),
            },
            tunnel = &mut detour => match tunnel {
                Some(tunnel) => tunnel,
                None => Transport::direct(direct.await?),
            },
        };
        dial::greet(transport, purpose, &self.credentials).await
    }

    async fn go_round(self: &Arc<Self>, peer: Peer) -> Option<Transport> {
        let purpose = Purpose::Tunnel(peer.address);
        let relays = self.choose_relays(peer).await.into_iter().map(Some);
        let dials = relays.chain([None]).map(|relay| {
            let router = self.clone();
            async move {
                match relay {
                    Some(relay) => dial::direct(relay.address, purpose, &router.credentials).await,
                    None => search::dial_any(&router.heads, purpose, &router.credentials).await,
                }
            }
        });
        let tunnel = tunnel::enter(dial::first_of(dials.collect::<Vec<_>>()).await.ok()?).await.ok()?;
        info!(peer = %peer.address, "no direct path to a node; going round through a relay");
        Some(tunnel)
    }

    /// A random few, so that the load spreads and the next dial tries others.
    async fn choose_relays(&self, target: Peer) -> Vec<Peer> {
        let mut named = self.relays.subscribe();
        let naming = async {
            self.post.send(Inbound::RelaysWanted).await;
            named.changed().await
        };
        let _ = timeout(NAMING_TIMEOUT, naming).await;
        let relays = named.borrow();
        let others = relays.iter().filter(|relay| relay.incarnation.node != target.incarnation.node);
        fastrand::choose_multiple(others.copied(), RELAYS_TRIED)
    }
}
