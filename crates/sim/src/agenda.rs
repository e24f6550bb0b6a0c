//! Virtual time: everything that is going to happen, in order.
//!
//! An action that serves a channel takes whatever is at the channel's front. So actions may be delayed and
//! postponed freely, and each channel still delivers in order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use tenure_core::{ConnectionId, Event, Incarnation, NodeId, OwnerId, Peer, TaskId, Time};

use crate::plan::{Fault, Folder, Harm, Slot};
use crate::process::{Death, ThreadId};
use crate::troubles::Site;

#[derive(Debug)]
pub enum Action {
    Poll(NodeId),
    /// An event that is in no order with any other.
    Tell(NodeId, Event),
    /// The events that a shell has for its core as soon as it has started an effect.
    Answers(NodeId),
    Disk(NodeId),
    /// The shell looks at whether its disk hangs.
    WatchDisk(NodeId),
    ReadMemory(NodeId),
    Stop(NodeId),
    /// The kernel looks at the node's timer, which it does even while the node is paused.
    KillTimer(NodeId),

    Deliver {
        from: Incarnation,
        to: Incarnation,
    },
    /// A swamped process comes to some more of its connections.
    ReadInbox(Site),
    Transfer(usize),
    AbortTransfer(usize),

    Dial(NodeId),
    ToHead(NodeId, ConnectionId),
    FromHead(NodeId, ConnectionId),
    PollHead,
    Probe(Peer),

    Boot(OwnerId),
    ToNode(OwnerId),
    /// A node reads the ends of inner steps that a worker has left in its ring.
    ReadRing(OwnerId),
    ToProcess(OwnerId),
    Wake(OwnerId, ThreadId),
    Leak(OwnerId),
    Die(OwnerId, Death),

    /// The fault lies in wait.
    Arm(Fault),
    /// The faults that lie in wait strike.
    Strike,
    BringDown(NodeId, TaskId, Harm),
    StartNode(Slot),
    StartHead(Folder),
}

impl Action {
    /// Where it comes from, and who must be awake for it. A worker runs on while its node is paused.
    pub fn route(&self) -> Option<(Site, Site)> {
        let at = |node: NodeId| Some((Site::Node(node), Site::Node(node)));
        match *self {
            Self::Poll(node) | Self::Tell(node, _) | Self::Answers(node) | Self::Disk(node) => at(node),
            Self::WatchDisk(node) | Self::ReadMemory(node) | Self::Stop(node) | Self::Dial(node) => at(node),
            Self::ToNode(process) | Self::ReadRing(process) => at(process.node),
            Self::ToProcess(process) | Self::Wake(process, _) if crate::is_driver(process) => {
                at(process.node)
            }
            Self::Deliver { from, to } => Some((Site::Node(from.node), Site::Node(to.node))),
            Self::ReadInbox(site) => Some((site, site)),
            Self::ToHead(node, _) => Some((Site::Node(node), Site::Head)),
            Self::FromHead(node, _) => Some((Site::Head, Site::Node(node))),
            Self::PollHead | Self::Probe(_) => Some((Site::Head, Site::Head)),
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct Agenda {
    now: Time,
    /// The time, a number that breaks ties, and the action's place in `actions`.
    due: BinaryHeap<Reverse<(Time, u32, u32)>>,
    actions: slab::Slab<Action>,
    added: u32,
}

impl Agenda {
    pub fn now(&self) -> Time {
        self.now
    }

    pub fn added(&self) -> u32 {
        self.added
    }

    pub fn at(&mut self, time: Time, action: Action) {
        self.added += 1;
        let place = self.actions.insert(action) as u32;
        self.due.push(Reverse((time.max(self.now), self.added, place)));
    }

    pub fn after(&mut self, span: Duration, action: Action) {
        self.at(self.now + span, action);
    }

    /// Moves the clock to the next action, or to `limit` if that comes first.
    pub fn advance(&mut self, limit: Time) -> Option<Action> {
        match self.due.peek() {
            Some(&Reverse((time, _, place))) if time <= limit => {
                self.due.pop();
                self.now = time;
                Some(self.actions.remove(place as usize))
            }
            _ => {
                self.now = limit;
                None
            }
        }
    }
}

/// When a core wants to be polled. It is never polled without a reason, so a forgotten timer shows.
#[derive(Default)]
pub struct Alarm {
    wanted: Time,
    /// The times of the polls on the agenda, latest first.
    booked: Vec<Time>,
}

impl Alarm {
    /// Asks for a poll no later than `time`.
    pub fn hasten(&mut self, time: Time, agenda: &mut Agenda, poll: Action) {
        self.set(time.min(self.wanted), agenda, poll);
    }

    pub fn set(&mut self, time: Time, agenda: &mut Agenda, poll: Action) {
        self.wanted = time;
        if self.booked.last().is_none_or(|&next| time < next) {
            self.booked.push(time);
            agenda.at(time, poll);
        }
    }

    /// A booked poll has come up. If it is too early, books another.
    pub fn rings(&mut self, agenda: &mut Agenda, poll: Action) -> bool {
        self.booked.pop();
        let is_due = agenda.now() >= self.wanted;
        if !is_due {
            self.set(self.wanted, agenda, poll);
        }
        is_due
    }
}
