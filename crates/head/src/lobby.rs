//! Where calls wait until this head leads. One that is stranded here is what stirs a standby.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use rustc_hash::FxHashSet;
use tenure_core::election::STRANDED_AFTER;
use tenure_core::{Access, ConnectionId, FromHead, FromLedger, HeadEvent, JobId, ToHead, ToLedger};
use tenure_insight::Ledger;
use tenure_link::{Credentials, NodeCall, was_closed_by_kernel};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};
use tracing::{debug, info, warn};

use crate::guard::Guard;
use crate::policy::Policies;
use crate::shell::Inbound;

/// Well within the time that a caller waits for an answer.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
const QUEUE_MESSAGES: usize = 4096;
/// A driver whose old certificate has been revoked has this long to show a new one.
const RENEWAL_PATIENCE: Duration = Duration::from_secs(5);

type Post = mpsc::Sender<Inbound>;

pub(crate) struct Lobby {
    /// The runtime that does handshakes, and all else that must not delay a heartbeat.
    pub(crate) callers: Handle,
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) guard: Guard,
    policies: Policies,
    /// The way to the latest term's loop. It is closed if that term is over.
    post: watch::Sender<Option<Post>>,
    /// How many have waited too long for it to be chance.
    stranded: watch::Sender<usize>,
    /// Those that wait, and those that have been taken.
    pub(crate) calls: watch::Sender<usize>,
    connections_made: AtomicU64,
    /// The addresses of the live members, as of the latest term. Tunnels go to no other.
    members: watch::Sender<FxHashSet<SocketAddr>>,
}

impl Lobby {
    pub(crate) fn new(callers: Handle, ledger: Arc<Ledger>, policies: Policies) -> Self {
        let (guard, post, stranded, calls, connections_made, members) = Default::default();
        Self { callers, ledger, guard, policies, post, stranded, calls, connections_made, members }
    }

    pub(crate) fn access(&self) -> Arc<Access> {
        self.policies.borrow().in_force.clone()
    }

    /// For a cluster with certificates: shuts out whom the policy revokes, and kills the jobs that it does not allow.
    pub(crate) async fn enforce_policy(self: Arc<Self>, credentials: Credentials) {
        let mut policies = self.policies.clone();
        loop {
            tokio::select! {
                Ok(()) = policies.changed() => {
                    // The jobs go first, so that their drivers hear why before they are cut off.
                    let (access, lobby) = (self.access(), self.clone());
                    self.kill_barred(&access, false).await;
                    credentials.set_access(access.clone());
                    tokio::spawn(async move {
                        sleep(RENEWAL_PATIENCE).await;
                        let latest = lobby.access();
                        lobby.kill_barred(&latest, latest.revoked.is_subset(&access.revoked)).await;
                    });
                }
                () = self.guard.new_account.notified() => self.kill_barred(&self.access(), false).await,
            }
        }
    }

    async fn kill_barred(&self, access: &Access, has_had_time: bool) {
        let Some(post) = self.post.borrow().clone().filter(|post| !post.is_closed()) else { return };
        for (driver, by) in self.guard.barred(access, has_had_time) {
            info!(job = %driver.node, "a job is killed by {by}");
            self.ledger.kill(JobId::of_driver(driver.node), by);
            drop(post.send(Inbound::Event(HeadEvent::Gone(driver))).await);
        }
    }

    /// Lets every call through, for as long as `post` is open.
    pub(crate) fn open(&self, post: Post) {
        self.post.send_replace(Some(post));
    }

    pub(crate) fn leads(&self) -> bool {
        self.post.borrow().as_ref().is_some_and(|post| !post.is_closed())
    }

    pub(crate) fn set_members(&self, addresses: impl Iterator<Item = SocketAddr>) {
        self.members.send_replace(addresses.collect());
    }

    pub(crate) fn has_member_at(&self, address: SocketAddr) -> bool {
        self.members.borrow().contains(&address)
    }

    /// Returns once somebody is here who has found no leader.
    pub(crate) async fn stranded(&self) {
        let _ = self.stranded.subscribe().wait_for(|&count| count > 0).await;
    }

    pub(crate) async fn serve(self: Arc<Self>, mut call: NodeCall) {
        let _counted = Counted::among(&self.calls);
        let post = tokio::select! {
            biased;
            post = timeout(LONGEST_WAIT, self.wait_to_lead()) => post,
            () = call.abandoned() => return,
            () = self.count_as_stranded() => unreachable!("it counts for as long as the wait lasts"),
        };
        let Ok(post) = post else { return call.decline().await };
        let connection = ConnectionId(self.connections_made.fetch_add(1, Ordering::Relaxed));
        converse(call, connection, post, &self).await;
    }

    async fn wait_to_lead(&self) -> Post {
        let mut posts = self.post.subscribe();
        let open = posts.wait_for(|post| post.as_ref().is_some_and(|post| !post.is_closed())).await;
        open.ok().and_then(|post| post.clone()).expect("the lobby holds the sender")
    }

    async fn count_as_stranded(&self) {
        sleep(STRANDED_AFTER).await;
        let _counted = Counted::among(&self.stranded);
        std::future::pending().await
    }
}

/// Adds one to a count, for as long as it lives.
struct Counted<'a>(&'a watch::Sender<usize>);

impl<'a> Counted<'a> {
    fn among(count: &'a watch::Sender<usize>) -> Self {
        count.send_modify(|count| *count += 1);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

/// It ends with the term at the latest, since that drops the queue's sender.
async fn converse(call: NodeCall, connection: ConnectionId, post: Post, lobby: &Lobby) {
    let tell = async |inbound| drop(post.send(inbound).await);
    let (sender, outgoing) = mpsc::channel(QUEUE_MESSAGES);
    let caller = sender.downgrade();
    let (taken, turn) = oneshot::channel();
    tell(Inbound::Opened { connection, sender, taken }).await;
    // A stuck loop must not take calls, or nodes would come back to it and never stir a standby.
    if turn.await.is_err() {
        return call.decline().await;
    }
    let reply = |word| _ = caller.upgrade().map(|it| it.try_send(FromHead::Ledger(word)).is_ok());
    let (identity, has_joined) = (call.identity(), AtomicBool::new(false));
    let vet = |message| {
        let Some(identity) = &identity else { return Some(message) };
        let access = lobby.access();
        let vetted = lobby.guard.vet(identity, message, &access).unwrap_or_else(|why| {
            warn!(caller = %identity.principal, "refused: {why}");
            reply(FromLedger::Denied(why));
            None
        });
        if matches!(vetted, Some(ToHead::Hello(_))) && !has_joined.swap(true, Ordering::Relaxed) {
            reply(FromLedger::Access(access));
        }
        vetted
    };
    let mut policies = lobby.policies.clone();
    let announcing = async {
        while identity.is_some() && policies.changed().await.is_ok() {
            // It waits for room, since a member that missed this would go on hearing those who are revoked.
            if let Some(member) = caller.upgrade().filter(|_| has_joined.load(Ordering::Relaxed)) {
                drop(member.send(FromHead::Ledger(FromLedger::Access(lobby.access()))).await);
            }
        }
        std::future::pending().await
    };
    let deliver = |message| {
        let event = match vet(message) {
            None => None,
            Some(ToHead::Ledger(ToLedger::HaveLeft(nodes))) => Some(Inbound::Farewells(nodes)),
            Some(ToHead::Ledger(message)) => {
                // The verdict is what ends the job on the nodes, so a kill works even if the driver is paused.
                let verdict = if let ToLedger::Kill { driver, .. } = message {
                    Some(Inbound::Event(HeadEvent::Gone(driver)))
                } else {
                    None
                };
                lobby.ledger.on_message(message, &caller);
                verdict
            }
            Some(message) => Some(Inbound::Event(HeadEvent::Received(connection, message))),
        };
        async move {
            if let Some(event) = event {
                tell(event).await;
            }
        }
    };
    let outcome = tokio::select! {
     biased;
     outcome = call.converse(outgoing, deliver) => outcome,
     never = announcing => never,
    };
    debug!(?connection, ?outcome, "a connection ended");
    let ending = match outcome {
        Err(error) if was_closed_by_kernel(&error) => HeadEvent::ClosedByKernel(connection),
        _ => HeadEvent::Closed(connection),
    };
    tell(Inbound::Event(ending)).await;
}

#[cfg(test)]
mod tests {
    use tenure_link::{Listener, PythonVersion, Secret, roster, serve_as_head};

    use super::*;

    #[tokio::test]
    async fn a_call_is_not_taken_by_a_head_whose_loop_is_stuck() {
        let credentials = Credentials::new(&Secret::new("secret"), PythonVersion { major: 3, minor: 11 });
        let (lobby, listener) = (
            Arc::new(Lobby::new(Handle::current(), Arc::default(), watch::channel(Default::default()).1)),
            Listener::bind([127, 0, 0, 1].into(), 0).unwrap(),
        );
        let (post, mut inbox) = mpsc::channel(8);
        lobby.open(post);
        let heads = listener.address().into();
        let serve = move |call| lobby.clone().serve(call);
        tokio::spawn(serve_as_head(listener, credentials.clone(), serve, |_| false, |_| async {}));
        tokio::spawn(async move { roster(&heads, &credentials).await });

        let Some(Inbound::Opened { taken, sender: _open, .. }) = inbox.recv().await else { panic!() };
        assert!(timeout(STRANDED_AFTER * 3, inbox.recv()).await.is_err(), "the caller was answered");
        taken.send(()).unwrap();
        assert!(matches!(inbox.recv().await, Some(Inbound::Event(HeadEvent::Received(..)))));
    }
}
