//! A real head and thousands of real cores, on a network with a fixed delay that counts what it carries.
//!
//! The simulator proper audits every result as it goes, which a fleet does not allow. To fit in memory, a node
//! that submits no tasks is shown only the roster's lines for drivers and for itself. The others are still counted.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::{
    ConnectionId, Effect, Event, Exit, FromHead, Head, HeadConfig, HeadEffect, HeadEvent, Member, Moment,
    Node, NodeConfig, NodeId, Origin, OwnerId, Peer, ProcessId, Profile, Reply, Request, Resources, Time,
    timing,
};

use crate::worker::{Program, Worker};

const DELAY: Duration = Duration::from_micros(250);
const FORK: Duration = Duration::from_millis(5);

enum Step {
    Node(NodeId, Event),
    Poll(NodeId),
    Head(HeadEvent),
    PollHead,
    Finish(OwnerId),
}

/// An event and the poll after it, or a poll that fell due.
pub type Turn = (Time, Option<Event>);

#[derive(Debug, Default)]
pub struct Tally {
    /// For each task that has started, how long after its submission.
    pub waits: Vec<Duration>,
    /// How many of those were each driver's.
    pub started: FxHashMap<NodeId, u64>,
    pub messages: u64,
    pub batches: u64,
    /// Each pair of nodes that has spoken, the lesser first.
    pub links: FxHashSet<(NodeId, NodeId)>,
    pub forks: u64,
    pub head_messages: u64,
    pub roster_lines: u64,
    pub verdicts: u64,
}

pub struct World<P> {
    pub now: Time,
    pub tally: Tally,
    /// How long a worker takes to start.
    pub fork: Duration,
    pub workers: FxHashMap<OwnerId, Worker<P>>,
    /// While it is present, this node is polled after every event, and its turns are recorded.
    pub recording: Option<(NodeId, Vec<Turn>)>,
    /// Each with the time of its next poll. A node that was killed is `None`.
    head: (Head, Time),
    cores: Vec<Option<(Node, Time)>>,
    has_driver: Vec<bool>,
    agenda: BTreeMap<Time, Vec<Step>>,
}

impl<P: Program> World<P> {
    pub fn new() -> Self {
        let (now, tally, cores, has_driver, workers, agenda) = Default::default();
        let head = Head::new(
            HeadConfig {
                origin: Origin::Founder,
                host: [127, 0, 0, 1].into(),
                remembrance: timing::REMEMBRANCE,
            },
            now,
        );
        Self {
            now,
            tally,
            fork: FORK,
            recording: None,
            head: (head, now),
            cores,
            has_driver,
            workers,
            agenda,
        }
    }

    /// A node with no CPUs has a driver.
    pub fn start(&mut self, cpus: u64) -> NodeId {
        self.start_with(Resources::cpus(cpus))
    }

    /// Nodes are numbered from 0.
    pub fn start_with(&mut self, resources: Resources) -> NodeId {
        let (id, has_driver) = (NodeId(self.cores.len() as u64), resources == Resources::cpus(0));
        let profile = Profile {
            hostname: String::new(),
            pid: 0,
            program: String::new(),
            started: Moment::default(),
            has_driver,
            resources,
            store_bytes: 1 << 30,
        };
        let config = NodeConfig {
            id,
            address: address(id),
            profile,
            recipe_budget_bytes: 128 << 20,
            neighbourhood: 16,
        };
        self.cores.push(Some((Node::new(config, self.now), self.now)));
        self.has_driver.push(has_driver);
        self.after(DELAY, Step::Node(id, Event::HeadConnected));
        id
    }

    /// It falls silent, so the head takes some seconds over its verdict.
    pub fn kill(&mut self, node: NodeId) {
        self.cores[node.0 as usize] = None;
        self.workers.retain(|id, _| id.node != node);
    }

    pub fn core(&self, node: NodeId) -> &Node {
        &self.cores[node.0 as usize].as_ref().expect("it lives").0
    }

    pub fn cores(&self) -> impl Iterator<Item = &Node> {
        self.cores.iter().flatten().map(|(core, _)| core)
    }

    pub fn request(&mut self, driver: NodeId, request: Request) {
        self.request_as(OwnerId { node: driver, process: ProcessId::DRIVER }, [request]);
    }

    pub fn request_as(&mut self, from: OwnerId, requests: impl IntoIterator<Item = Request>) {
        for request in requests {
            self.after(Duration::ZERO, Step::Node(from.node, Event::Request(from.process, request)));
        }
    }

    pub fn pass(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(due) = self.agenda.first_entry().filter(|due| *due.key() < end) {
            let steps;
            (self.now, steps) = due.remove_entry();
            // As in the shell, a core takes all the events that are at hand before it is polled.
            let mut stirred: Vec<_> = steps.into_iter().filter_map(|step| self.take(step)).collect();
            stirred.sort_unstable();
            stirred.dedup();
            for core in stirred {
                match core {
                    Some(node) => {
                        self.record(node, None);
                        self.poll(node)
                    }
                    None => self.poll_head(),
                }
            }
        }
        self.now = end;
    }

    /// Returns the node that should be polled for it, if any. The head is `Some(None)`.
    fn take(&mut self, step: Step) -> Option<Option<NodeId>> {
        match step {
            Step::Node(node, event) => {
                let is_recorded = self.record(node, Some(&event));
                let (core, _) = self.cores[node.0 as usize].as_mut()?;
                if let Event::Spawned(process) = event {
                    self.workers.insert(OwnerId { node, process }, Worker::new(OwnerId { node, process }));
                }
                core.handle(self.now, event);
                if is_recorded {
                    self.poll(node);
                    return None;
                }
                Some(Some(node))
            }
            Step::Poll(node) => (self.cores[node.0 as usize].as_ref()?.1 == self.now).then_some(Some(node)),
            Step::Head(event) => {
                self.tally.head_messages += 1;
                self.head.0.handle(self.now, event);
                Some(None)
            }
            Step::PollHead => (self.head.1 == self.now).then_some(None),
            Step::Finish(id) => {
                let done = self.workers.get_mut(&id)?.finish();
                self.start_task(id);
                self.take(Step::Node(id.node, Event::Request(id.process, done)))
            }
        }
    }

    /// Returns whether this node is the one being recorded.
    fn record(&mut self, node: NodeId, event: Option<&Event>) -> bool {
        let turns = self.recording.as_mut().filter(|(recorded, _)| *recorded == node);
        turns.map(|(_, turns)| turns.push((self.now, event.cloned()))).is_some()
    }

    fn poll(&mut self, node: NodeId) {
        let (mut effects, (core, due)) =
            (Vec::new(), self.cores[node.0 as usize].as_mut().expect("it was stirred"));
        let next = core.poll(self.now, &mut effects).max(self.now);
        if std::mem::replace(due, next) != next || next == self.now {
            self.after(next - self.now, Step::Poll(node));
        }
        effects.into_iter().for_each(|effect| self.carry_out(node, effect));
    }

    fn poll_head(&mut self) {
        let mut effects = Vec::new();
        let next = self.head.0.poll(self.now, &mut effects).max(self.now);
        if std::mem::replace(&mut self.head.1, next) != next {
            self.after(next - self.now, Step::PollHead);
        }
        for effect in effects {
            match effect {
                HeadEffect::Send(ConnectionId(to), word) => self.tell(NodeId(to), word),
                HeadEffect::Save(lines) => {
                    self.tally.verdicts += lines.iter().filter(|line| line.verdict.is_some()).count() as u64
                }
                HeadEffect::Replace(_) | HeadEffect::Probe(_) => {}
                HeadEffect::Close(_, why) => panic!("the head refuses a correct message: {why}"),
            }
        }
    }

    fn tell(&mut self, node: NodeId, mut word: FromHead) {
        self.tally.head_messages += 1;
        if let FromHead::Update(tenure_core::RosterUpdate { lines, .. }) = &mut word {
            self.tally.roster_lines += lines.len() as u64;
            let is_shown = |Member { peer, .. }: &Member| {
                let of = peer.incarnation.node;
                let submits = P::CALLS_TASKS || self.has_driver[node.0 as usize];
                of == node || submits || self.has_driver[of.0 as usize]
            };
            *lines = lines.iter().filter(|line| is_shown(line)).cloned().collect();
        }
        self.after(DELAY, Step::Node(node, Event::FromHead(word)));
    }

    fn carry_out(&mut self, node: NodeId, effect: Effect) {
        match effect {
            Effect::Send { from, to, messages } => {
                let (from, to) = (Peer { incarnation: from, address: address(node) }, to.incarnation);
                self.tally.messages += messages.len() as u64;
                self.tally.batches += 1;
                self.tally.links.insert((node.min(to.node), node.max(to.node)));
                self.after(DELAY, Step::Node(to.node, Event::Received { from, to, messages }));
            }
            Effect::ToHead(word) => {
                self.after(DELAY, Step::Head(HeadEvent::Received(ConnectionId(node.0), word)))
            }
            Effect::Spawn(process, _) => {
                self.tally.forks += 1;
                self.after(self.fork, Step::Node(node, Event::Spawned(process)));
            }
            Effect::Reply(ProcessId::DRIVER, reply) => panic!("a driver asks nothing, and hears {reply:?}"),
            Effect::Reply(process, Reply::Run(assignment)) => {
                self.worker(node, process).assign(assignment);
                self.start_task(OwnerId { node, process });
            }
            Effect::Reply(process, Reply::Retire) if P::CALLS_TASKS => {
                self.request_as(OwnerId { node, process }, [Request::Stay])
            }
            Effect::Reply(process, Reply::Retire) => {
                let claimed = self.workers.remove(&OwnerId { node, process }).expect("it lives").claimed();
                self.after(DELAY, Step::Node(node, Event::Exited { process, exit: Exit::Code(0), claimed }));
            }
            Effect::Revoke { process, turn } => {
                let claimed = self.worker(node, process).revoke(turn);
                self.after(Duration::ZERO, Step::Node(node, Event::Revoked { process, claimed }));
            }
            Effect::Reply(..)
            | Effect::Joined(_)
            | Effect::Forget(_)
            | Effect::Write(..)
            | Effect::Trim(_) => {}
            effect => panic!("nothing here should lead to {effect:?}"),
        }
    }

    fn start_task(&mut self, id: OwnerId) {
        if let Some((driver, run)) = self.worker(id.node, id.process).claim() {
            self.tally.waits.extend(run.submitted.map(|submitted| self.now - submitted));
            *self.tally.started.entry(driver).or_default() += 1;
            self.request_as(id, run.requests);
            self.after(run.length, Step::Finish(id));
        }
    }

    fn worker(&mut self, node: NodeId, process: ProcessId) -> &mut Worker<P> {
        self.workers.get_mut(&OwnerId { node, process }).expect("it was spawned")
    }

    fn after(&mut self, delay: Duration, step: Step) {
        self.agenda.entry(self.now + delay).or_default().push(step);
    }
}

fn address(node: NodeId) -> SocketAddr {
    SocketAddr::from((Ipv4Addr::from_bits(node.0 as u32), 7411))
}
