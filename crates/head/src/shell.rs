//! The head's loop for one term: events in, one poll of the core, effects out.
//!
//! It never waits for a connection. A node that lets its queue fill is hung up on, and starts again
//! at `Hello` when it is able.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::election::Deposed;
use tenure_core::timing::{HEAD_SILENCE, LONGEST_CUT, REMEMBRANCE};
use tenure_core::{
    ConnectionId, FromHead, Head, HeadConfig, HeadEffect, HeadEvent, Incarnation, Member, NodeId, Origin,
    Peer, RosterRecord, TermId, Time, Verdict,
};
use tenure_link::{Absence, Credentials, InboundLagGauge};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout};
use tracing::{error, info, warn};

use crate::lobby::Lobby;
use crate::policy::Policies;
use crate::term::Term;

const INBOX_EVENTS: usize = 4096;

/// Listing the addresses for tunnels visits every member. If that were done at each join, a fleet's start would take time as
/// the square of its size.
const LISTING_PAUSE_PER_MEMBER: Duration = Duration::from_micros(20);
const FEW_MEMBERS: usize = 256;

/// A head that has lost touch with a whole fleet must not dial all of it at once.
const PROBES_AT_ONCE: usize = 128;

const RIVAL_WARNINGS_EVERY: Duration = Duration::from_secs(60);

pub(crate) enum Inbound {
    /// The caller is kept waiting until `taken` is used.
    Opened {
        connection: ConnectionId,
        sender: mpsc::Sender<FromHead>,
        taken: oneshot::Sender<()>,
    },
    Event(HeadEvent),
    Farewells(Vec<NodeId>),
    Probed {
        node: Incarnation,
        absence: Option<Absence>,
    },
}

pub(crate) struct Shell {
    core: Head,
    started: Instant,
    term: Box<dyn Term>,
    term_id: TermId,
    /// Not at once, since after any takeover the members have another head for a moment.
    warns_of_rival_from: Instant,
    credentials: Credentials,
    connections: FxHashMap<ConnectionId, mpsc::Sender<FromHead>>,
    /// A paused node takes seconds not to answer, and one dial at a time is enough.
    probing: FxHashSet<Incarnation>,
    probe_permits: Arc<Semaphore>,
    post: mpsc::Sender<Inbound>,
    inbox: mpsc::Receiver<Inbound>,
}

impl Shell {
    pub(crate) fn new(origin: Origin, host: IpAddr, term: Box<dyn Term>, credentials: Credentials) -> Self {
        let (post, inbox) = mpsc::channel(INBOX_EVENTS);
        let config = HeadConfig { origin, term: TermId(fastrand::u32(1..)), host, remembrance: REMEMBRANCE };
        Self {
            term_id: config.term,
            warns_of_rival_from: Instant::now() + HEAD_SILENCE * 2,
            core: Head::new(config, Time::default()),
            started: Instant::now(),
            term,
            credentials,
            connections: FxHashMap::default(),
            probing: FxHashSet::default(),
            probe_permits: Arc::new(Semaphore::new(PROBES_AT_ONCE)),
            post,
            inbox,
        }
    }

    /// Leads for as long as the term lasts, and then hangs up on every node.
    pub(crate) async fn run(mut self, lobby: &Lobby, policies: &Policies) -> Result<Infallible, Deposed> {
        lobby.ledger.begin_term(self.term_id);
        lobby.open(self.post.clone());
        lobby.set_members(self.core.addresses());
        let (mut arrived, mut effects) = (Vec::new(), Vec::new());
        // A member that is waiting for its handshake is not silent either.
        let mut gauges = [Handle::current(), lobby.callers.clone()].map(InboundLagGauge::new);
        let mut in_force = Arc::default();
        let (mut is_listing_stale, mut listed) = (false, Instant::now());
        loop {
            let latest = policies.borrow().in_force.clone();
            if !Arc::ptr_eq(&in_force, &latest) {
                self.core.set_accounts(Arc::new(latest.accounts.clone()));
                in_force = latest;
            }
            for inbound in arrived.drain(..) {
                self.take(inbound);
                // A fleet's `Hello`s make a long turn, which must not look like a stuck one.
                self.go_on()?;
            }
            let [members, callers] = gauges.each_mut().map(|gauge| gauge.measure(Instant::now().into_std()));
            self.core.note_inbound_lag(self.now(), members.max(callers));
            let withheld_verdicts = self.core.withholds_verdicts();
            let next_poll = self.core.poll(self.now(), &mut effects);
            log_quorum(withheld_verdicts, &self.core);
            self.go_on()?;
            is_listing_stale |= effects.iter().any(|effect| matches!(effect, HeadEffect::Save(_)));
            if is_listing_stale && listed.elapsed() >= self.pause_between_listings() {
                lobby.set_members(self.core.addresses());
                (is_listing_stale, listed) = (false, Instant::now());
            }
            effects.drain(..).try_for_each(|effect| self.carry_out(effect, lobby))?;
            let until_poll = Duration::from_micros(next_poll.micros).saturating_sub(self.started.elapsed());
            let _ = timeout(until_poll, self.inbox.recv_many(&mut arrived, INBOX_EVENTS)).await;
        }
    }

    fn pause_between_listings(&self) -> Duration {
        LISTING_PAUSE_PER_MEMBER * self.connections.len().saturating_sub(FEW_MEMBERS) as u32
    }

    fn now(&self) -> Time {
        Time::default() + self.started.elapsed()
    }

    fn go_on(&mut self) -> Result<(), Deposed> {
        self.term.go_on(self.core.hears_most(self.now()))
    }

    fn take(&mut self, inbound: Inbound) {
        match inbound {
            Inbound::Opened { connection, sender, taken } => {
                self.connections.insert(connection, sender);
                let _ = taken.send(());
            }
            Inbound::Event(event) => {
                if let HeadEvent::Closed(connection) | HeadEvent::ClosedByKernel(connection) = event {
                    self.connections.remove(&connection);
                }
                self.core.handle(self.now(), event);
            }
            Inbound::Farewells(nodes) => nodes.into_iter().for_each(|node| self.core.note_farewell(node)),
            Inbound::Probed { node, absence } => {
                self.probing.remove(&node);
                match absence {
                    Some(Absence::Refused) => self.core.handle(self.now(), HeadEvent::Refused(node)),
                    Some(Absence::Certain) => self.core.handle(self.now(), HeadEvent::Gone(node)),
                    Some(Absence::HasAnotherHead) => self.on_rival(node),
                    None => {}
                }
            }
        }
    }

    fn on_rival(&mut self, member: Incarnation) {
        self.core.handle(self.now(), HeadEvent::HasAnotherHead(member));
        if Instant::now() >= self.warns_of_rival_from {
            self.warns_of_rival_from = Instant::now() + RIVAL_WARNINGS_EVERY;
            warn!(
                node = %member.node,
                "a node in this head's roster has another head, so it gets no verdict here; stop one of the two \
                 heads, or if this is a second cluster, start its head with an empty folder"
            );
        }
    }

    fn carry_out(&mut self, effect: HeadEffect, lobby: &Lobby) -> Result<(), Deposed> {
        match effect {
            HeadEffect::Save(members) => {
                self.term.append(&members.iter().cloned().map(RosterRecord::Line).collect::<Vec<_>>())?;
                members.iter().for_each(log);
                members.iter().for_each(|member| lobby.ledger.on_member(member));
                members.iter().for_each(|member| lobby.guard.on_member(member));
            }
            HeadEffect::SaveNames(records) => self.term.append(&records)?,
            HeadEffect::Replace(records) => self.term.replace(&records)?,
            HeadEffect::Send(connection, message) => {
                if self.connections.get(&connection).is_some_and(|sender| sender.try_send(message).is_err()) {
                    self.connections.remove(&connection);
                }
            }
            HeadEffect::Probe(peer) => self.probe(peer, &lobby.callers),
            HeadEffect::Close(connection, why) => {
                if self.connections.remove(&connection).is_some() {
                    error!("closing the connection to a caller that broke the protocol: {why}");
                }
            }
        }
        Ok(())
    }

    fn probe(&mut self, peer: Peer, runtime: &Handle) {
        if self.probing.insert(peer.incarnation) {
            let (post, credentials) = (self.post.clone(), self.credentials.clone());
            let (permits, term) = (self.probe_permits.clone(), self.term_id);
            runtime.spawn(async move {
                let _permit = permits.acquire().await;
                let absence = tenure_link::probe(peer, term, &credentials).await;
                let _ = post.send(Inbound::Probed { node: peer.incarnation, absence }).await;
            });
        }
    }
}

fn log_quorum(withheld_verdicts: bool, head: &Head) {
    match (withheld_verdicts, head.withholds_verdicts()) {
        (false, true) if head.is_fleet_overloaded() => warn!(
            "members on many machines are late but alive, so none is declared dead for silence for up to {} s; \
             the network or the machines are overloaded",
            LONGEST_CUT.as_secs()
        ),
        (false, true) => warn!(
            "this head hears too few members, so it declares none dead for silence for {} s; check its network",
            LONGEST_CUT.as_secs()
        ),
        (true, false) => info!("this head declares silent members dead again"),
        _ => {}
    }
}

fn log(Member { peer: Peer { incarnation, address }, verdict, profile }: &Member) {
    let Incarnation { node, number: incarnation, .. } = incarnation;
    match verdict {
        None => info!(%node, incarnation, %address, "a node is alive"),
        Some(Verdict::Gone) if profile.as_ref().is_some_and(|profile| profile.has_driver) => {
            info!(%node, incarnation, %address, "a driver has ended");
        }
        Some(verdict) => info!(%node, incarnation, %address, ?verdict, "a node is dead"),
    }
}
