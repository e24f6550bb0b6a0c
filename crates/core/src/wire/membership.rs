//! What nodes and the head say to each other. A connection may break, and then starts again at `Hello`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Accounts, Advice, Backlog, CapUse, DemandReport, Exclusion, FromLedger, Incarnation, JobId, JobStanding,
    Moment, NodeId, OwnerId, Platform, ProcessId, Resources, TermId, ToLedger,
};

/// An incarnation, and how to reach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub incarnation: Incarnation,
    pub address: SocketAddr,
}

/// What a node says of itself when it joins.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Profile {
    pub hostname: String,
    pub pid: u32,
    /// The name of a driver's script.
    pub program: String,
    pub started: Moment,
    pub has_driver: bool,
    pub resources: Resources,
    pub store_bytes: u64,
    pub platform: Platform,
    /// The data centre or zone that it is in. It is empty if that has not been named.
    pub site: Arc<str>,
    /// Its machine may be taken away at any time, as `--spot` says.
    pub is_spot: bool,
}

impl Profile {
    /// Whether it has a driver and no CPUs. No worker then depends on a prompt verdict, so its silence is given a grace
    /// period.
    pub fn is_only_driver(&self) -> bool {
        self.has_driver && self.resources.cpu == 0
    }

    /// Whether this may be that node again. One that restarts has a new id.
    pub(crate) fn may_succeed(&self, earlier: &Self) -> bool {
        self.hostname == earlier.hostname
            && self.resources == earlier.resources
            && self.started >= earlier.started
    }
}

/// One line of the roster: the latest that is known of a node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub peer: Peer,
    /// `None` for a node that is known only because it has called.
    pub profile: Option<Arc<Profile>>,
    pub verdict: Option<Verdict>,
}

impl Member {
    pub(crate) fn recency(&self) -> Recency {
        Recency { number: self.peer.incarnation.number, is_dead: self.verdict.is_some() }
    }
}

/// Of two lines on one node, the later has the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Recency {
    pub number: u32,
    pub is_dead: bool,
}

/// Every incarnation with a number below a roster's horizon is dead, unless that roster has it alive.
/// So their verdicts need not be kept. New incarnations are numbered from the horizon up.
///
/// There is one number for the nodes of each term. With one for all, a folder or a member that is left from an earlier
/// cluster would condemn nodes that its head never had the chance to hear of.
///
/// Each is a round number, and only a node's first incarnation has one of those.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Horizon(pub BTreeMap<TermId, u32>);

impl Horizon {
    const STRIDE: u32 = 100;

    /// The lowest number that it does not cover, among the nodes of this term.
    pub(crate) fn of(&self, term: TermId) -> u32 {
        self.0.get(&term).copied().unwrap_or(0)
    }

    /// The next one for this incarnation's term that covers it.
    pub(crate) fn beyond(&self, dead: Incarnation) -> Self {
        let number = (dead.number.max(self.of(dead.term)) + 1).next_multiple_of(Self::STRIDE);
        Self([(dead.term, number)].into())
    }

    pub fn covers(&self, incarnation: Incarnation) -> bool {
        incarnation.number < self.of(incarnation.term)
    }

    /// Whether it covers all that the other does.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        other.0.iter().all(|(&term, &number)| number <= self.of(term))
    }

    /// Makes it cover all that the other does. Returns whether it has changed.
    pub fn raise(&mut self, other: &Self) -> bool {
        let higher: Vec<_> = other.0.iter().filter(|&(&term, &number)| number > self.of(term)).collect();
        self.0.extend(higher.iter().copied());
        !higher.is_empty()
    }
}

impl Incarnation {
    /// Whether no earlier one of this node was ever admitted.
    pub(crate) fn is_first(self) -> bool {
        self.number.is_multiple_of(Horizon::STRIDE)
    }
}

/// A digest of the head's roster. A member shows the last that it was sent, to say what it already knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RosterVersion(pub u64);

/// What brings a member's roster up to the head's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RosterUpdate {
    /// Without the profiles that the receiver has been sent before.
    pub lines: Vec<Member>,
    /// It applies after the lines. It is empty if the receiver has been sent it before.
    pub horizon: Horizon,
    pub version: RosterVersion,
    /// The head's. A node that has no term yet takes this one, and says `Hello` again.
    pub term: TermId,
}

/// No two relays have the same, even those of different heads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RelayId {
    pub term: TermId,
    pub number: u64,
}

/// An update that the members of a large fleet pass to each other, so that the head sends it only once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Relay {
    pub id: RelayId,
    pub update: Arc<RosterUpdate>,
    /// The members that the receiver is to get it to. Only the forwarders may be asked to pass it on.
    pub forwarders: Vec<NodeId>,
    pub leaves: Vec<NodeId>,
}

impl Relay {
    /// How many others each forwarder sends to.
    pub(crate) const FAN_OUT: usize = 8;

    /// Divides the members between a few of them. Neighbours in the lists stay together.
    pub fn split(self) -> Vec<(NodeId, Self)> {
        let part = |forwarders: &[_], leaves: &[_]| Self {
            id: self.id,
            update: self.update.clone(),
            forwarders: forwarders.into(),
            leaves: leaves.into(),
        };
        if self.forwarders.is_empty() {
            return self.leaves.iter().map(|&leaf| (leaf, part(&[], &[]))).collect();
        }
        let groups = self.forwarders.chunks(self.forwarders.len().div_ceil(Self::FAN_OUT));
        let mut leaves = self.leaves.chunks(self.leaves.len().div_ceil(groups.len()).max(1));
        groups.map(|group| (group[0], part(&group[1..], leaves.next().unwrap_or_default()))).collect()
    }
}

/// What a head saves for the next.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RosterRecord {
    Line(Member),
    Horizon(Horizon),
    /// It replaces any earlier record of this shared name.
    Name(crate::ActorName, Option<crate::NameEntry>),
}

/// The end of an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// It may only be paused or cut off, and so may be back.
    Silent,
    /// It left, or its process is plainly gone.
    Gone,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Usage {
    pub store_bytes: u64,
    pub store_objects: u64,
    pub disk_bytes: u64,
    pub spilled_bytes_total: u64,
    /// The copies that were found to have leaked, and freed. Any at all means a bug in tenure.
    pub repairs_total: u64,
    pub resources_in_use: Resources,
    /// The CPU that no attempt here is using, queued for or fetching inputs for.
    pub idle_cpu: u64,
    /// What each job's tasks hold, of those that have been running for a second or more.
    pub long_tasks: Vec<(JobId, Resources)>,
    /// The CPU that each job's tasks are using, apart from those that are starved.
    pub running: Vec<(JobId, u64)>,
    pub caps: Vec<CapUse>,
    /// Of a driver's job. Only the head fills it in, for a status.
    pub standing: Option<Box<JobStanding>>,
    pub workers: u32,
    pub attempts_queued: u32,
    /// The tasks that wait here for room, whether at their owners or in the runner's queue.
    pub backlogs: Vec<Backlog>,
    /// Of this node's owners: tasks that have ended, and tasks that were started again for a lost value.
    pub tasks_finished_total: u64,
    pub tasks_rebuilt_total: u64,
    /// Those of the finished that ended with no value.
    pub tasks_failed_total: u64,
    pub draining: Option<Remains>,
    /// To and from other nodes. One that lists many results counts once.
    pub messages_total: u64,
    /// The nodes that it has excluded, each with the time until it is tried again. That is zero while it is on probation.
    pub exclusions: Vec<(Exclusion, Duration)>,
    /// Its workers that have lately died with results. The head tells the members that cannot reach this node.
    pub dead_owners: Vec<ProcessId>,
    /// Set by the head, in a status: the node died without leaving by choice, and no new one has replaced it.
    pub is_missing: bool,
}

/// What a draining node has yet to be rid of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Remains {
    pub tasks: u64,
    pub copies: u64,
    /// Results that its workers own. They cannot move, so it stays until they are dropped.
    pub owned: u64,
    /// Tasks that its workers have submitted. They must run even if their handles have been dropped.
    pub submitted: u64,
}

/// A node's first word on a connection, from which a new head catches up.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hello {
    pub me: Member,
    /// Of its last update. `None` if it has had none, or if the head has asked for its whole roster.
    pub version: Option<RosterVersion>,
    /// What it knows beyond that version, with only the live drivers' profiles: each live node brings its own.
    pub known: Vec<Member>,
    pub horizon: Horizon,
    pub unheard: Unheard,
    /// The digest of the policy that it has.
    pub policy: u64,
}

/// Who was already silent when a node came to a new head.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unheard {
    /// With how long, as the last head told it.
    pub by_head: Vec<(Incarnation, Duration)>,
    /// Its own suspects, with how long it has been waiting for each.
    pub by_node: Vec<(Incarnation, Duration)>,
    /// How long ago the last head told it.
    pub outage: Duration,
}

/// When the head asked for an indirect probe or checked its quorum, on its own clock. An answer proves life only as of
/// then, however long it was held up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProbeStamp(pub Duration);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToHead {
    Hello(Hello),
    /// `strangers` are nodes that the sender has business with, and that the head has not told it of.
    Heartbeat {
        /// The time since the sender's last heartbeat or `Hello`.
        span: Duration,
        usage: Box<Usage>,
        strangers: Vec<(NodeId, Option<Peer>)>,
        /// The peers that have left the sender's pings unanswered for some seconds.
        unreachable: Vec<NodeId>,
        /// The sender's loop is in one long step, and this is its last heartbeat again.
        is_repeat: bool,
    },
    /// Answers `Update`.
    Applied,
    /// Answers `Expect`, once that update has come.
    Relayed(RelayId),
    /// The member has answered the sender's `Probe`.
    Reached(Incarnation, ProbeStamp),
    Leave,
    /// As `Leave`, from a member that has not drained.
    Quit,
    /// Needs no `Hello`. Answered by `Status`.
    Status,
    /// The same, but these nodes are told to drain first.
    Drain(Vec<NodeId>),
    /// This peer broke the protocol, and the sender no longer hears it. A verdict makes it rejoin afresh.
    /// A driver's word brings none.
    Fence(Incarnation),
    Demand(DemandReport),
    /// [`Usage::caps`] has changed.
    Caps(Vec<CapUse>),
    /// Answers `CheckQuorum`.
    InTouch(ProbeStamp),
    /// This driver has told the sender that it is leaving. It counts as that driver's own `Leave`.
    Left(Incarnation),
    /// Needs no `Hello`.
    Ledger(ToLedger),
    Names(Vec<crate::ToRegister>),
    /// From an operator, who vouches that the name's actor has ended. Needs no `Hello`. Answered by `NameReleased`.
    ReleaseName(crate::ActorName),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FromHead {
    /// The next is sent only once this one is answered. The first after a `Hello` has the sender's own line, if the
    /// sender has a term.
    Update(RosterUpdate),
    /// In a large fleet, this answers a `Hello` with no term in place of an `Update`. It has the first number that is not dead.
    Term(TermId, u32),
    /// The next update will come from a peer. If it is not answered soon, the head sends one itself.
    Expect(RelayId),
    Relay(Box<Relay>),
    /// The receiver is to add its own roster to this update, and pass it on to members that have none.
    Sponsor(Box<Relay>),
    /// The head cannot tell what the member knows. Answered by a `Hello` with its whole roster.
    RosterRequest,
    /// Answers a heartbeat.
    Ack {
        /// If not, the head is behind, in a minority or in an overload, and members act as if there were none.
        gives_verdicts: bool,
        /// Members on many machines keep being late, but are alive.
        is_overloaded: bool,
        /// Those of its `unreachable` peers on which the head would give a verdict in time, if they died.
        vouched: Vec<NodeId>,
        /// The workers that those `unreachable` peers have reported dead.
        dead_owners: Vec<OwnerId>,
        /// The drivers that would have had their verdict by now, but for their grace period. `None` if there are
        /// many, and they are the same as in the last answer on this connection.
        silent_drivers: Option<Vec<Incarnation>>,
        /// For the next head: who has been silent, and how long. Only a few nodes are given it.
        quiet: Vec<(Incarnation, Duration)>,
    },
    /// The head cannot hear this member, and asks whether the receiver can. Only success is reported.
    Probe(Incarnation, ProbeStamp),
    Status(Vec<(Member, Usage)>),
    Drain,
    Advice(Advice),
    /// It replaces the member's own. A new member has it before it is admitted.
    Policy(Arc<Accounts>),
    /// A verdict is due, and the head gives it only if most members answer this.
    CheckQuorum(ProbeStamp),
    Ledger(FromLedger),
    Names(Vec<crate::FromRegister>),
    NameReleased(crate::NameRelease),
}
