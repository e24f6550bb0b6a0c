//! A real head and thousands of real cores, on a network with a fixed delay that counts what it carries.
//!
//! The simulator proper audits every result as it goes, which a fleet does not allow. To fit in memory, a node
//! that submits no tasks is shown only the roster's lines for drivers, for itself, and for the sources of its
//! inputs. The others are still counted.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::{
    Accounts, ConnectionId, DiskOp, DownloadError, Effect, Event, Exit, Extent, FromHead, Head, HeadConfig,
    HeadEffect, HeadEvent, Incarnation, Input, Member, Message, Moment, Node, NodeConfig, NodeId, Origin,
    OwnerId, Peer, ProcessId, Profile, Reply, Request, Resources, RosterUpdate, TermId, Time, ToHead,
    TransferId, timing,
};

use crate::costs::{Costs, Network};
use crate::transfers::Transfers;
use crate::worker::{Program, Worker};

const STORE_BYTES: u64 = 64 << 30;
const DELAY: Duration = Duration::from_micros(250);

enum Step {
    Node(NodeId, Event),
    Poll(NodeId),
    Head(HeadEvent),
    PollHead,
    /// A task has run for its length.
    Ran(OwnerId),
    /// It has also written its output here, if it had to.
    Finish(OwnerId, Option<Extent>),
    Downloaded(NodeId, TransferId, Result<(), DownloadError>),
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
    pub moved_bytes: u64,
    /// Tasks that reached a worker only after it had run out, which leaves a real CPU idle for a round trip.
    pub late_assignments: u64,
    pub head_messages: u64,
    /// Those of them that report demand or give advice.
    pub allocation_messages: u64,
    pub roster_lines: u64,
    pub verdicts: u64,
}

pub struct World<P> {
    pub now: Time,
    pub tally: Tally,
    pub network: Network,
    /// The drivers whose `Wait` has been answered.
    pub answered: FxHashSet<NodeId>,
    pub workers: FxHashMap<OwnerId, Worker<P>>,
    /// While it is present, this node is polled after every event, and its turns are recorded.
    pub recording: Option<(NodeId, Vec<Turn>)>,
    /// Each with the time of its next poll. A node that was killed is `None`.
    head: (Head, Time),
    is_head_stopped: bool,
    cores: Vec<Option<(Node, Time)>>,
    has_driver: Vec<bool>,
    /// Each node, with each source of inputs that it has been shown.
    introduced: FxHashSet<(NodeId, NodeId)>,
    /// The head did not send those, so it must not hear the answers.
    introductions_unanswered: FxHashMap<NodeId, u32>,
    transfers: Transfers,
    agenda: BTreeMap<Time, Vec<Step>>,
}

impl<P: Program> World<P> {
    pub fn new() -> Self {
        let (now, tally, cores, has_driver, workers, agenda) = Default::default();
        let head = Head::new(
            HeadConfig {
                origin: Origin::Founder,
                term: TermId(1),
                host: [127, 0, 0, 1].into(),
                remembrance: timing::REMEMBRANCE,
            },
            now,
        );
        Self {
            now,
            tally,
            network: Network::new(Costs::NEGLIGIBLE),
            answered: FxHashSet::default(),
            introduced: FxHashSet::default(),
            introductions_unanswered: FxHashMap::default(),
            transfers: Transfers::default(),
            recording: None,
            head: (head, now),
            is_head_stopped: false,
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
            platform: Default::default(),
            site: Default::default(),
            resources,
            store_bytes: STORE_BYTES,
        };
        let config = NodeConfig {
            id,
            address: self.address(id),
            profile,
            recipe_budget_bytes: 64 << 30,
            neighbourhood: 16,
            steps_per_poll: tenure_core::work::STEPS_PER_POLL,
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

    pub fn set_accounts(&mut self, accounts: Accounts) {
        self.head.0.set_accounts(accounts.into());
        self.poll_head();
    }

    /// It falls silent for good.
    pub fn stop_head(&mut self) {
        self.is_head_stopped = true;
    }

    /// How many tasks of each driver are running, apart from those that have been told to yield.
    pub fn running_by_driver(&self) -> FxHashMap<NodeId, u64> {
        let mut running = FxHashMap::default();
        let busy = self.workers.values().filter(|worker| !worker.is_idle() && !worker.is_yielding);
        busy.for_each(|worker| *running.entry(worker.submitter).or_default() += 1);
        running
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
            Step::Head(_) | Step::PollHead if self.is_head_stopped => None,
            Step::Head(event) => {
                self.tally.head_messages += 1;
                let is_demand = matches!(event, HeadEvent::Received(_, ToHead::Demand(_)));
                self.tally.allocation_messages += u64::from(is_demand);
                self.head.0.handle(self.now, event);
                Some(None)
            }
            Step::PollHead => (self.head.1 == self.now).then_some(None),
            Step::Ran(id) => match self.workers.get(&id)?.request_for_room() {
                Some(request) => self.take(Step::Node(id.node, Event::Request(id.process, request))),
                None => self.take(Step::Finish(id, None)),
            },
            Step::Finish(id, written) => {
                let requests = self.workers.get_mut(&id)?.finish(written);
                self.start_task(id);
                let steps = requests.map(|request| Step::Node(id.node, Event::Request(id.process, request)));
                steps.fold(None, |_, step| self.take(step))
            }
            Step::Downloaded(node, download, result) => {
                self.transfers.end(node, download).then_some(())?;
                self.take(Step::Node(node, Event::Downloaded(download, result)))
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
        self.tally.allocation_messages += u64::from(matches!(word, FromHead::Advice(_)));
        if let FromHead::Update(RosterUpdate { lines, .. }) = &mut word {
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
                let (from, to) = (Peer { incarnation: from, address: self.address(node) }, to.incarnation);
                self.tally.messages += messages.len() as u64;
                self.tally.batches += 1;
                self.introduce_sources(to.node, &messages);
                let delay = self.connect(node, to.node);
                self.after(delay, Step::Node(to.node, Event::Received { from, to, messages }));
            }
            Effect::Download(download) => {
                let source = download.from.incarnation.node;
                let (delay, wanted) = (self.connect(node, source), self.transfers.begin(node, download));
                download.upstream.inspect(|upstream| self.introduce(source, upstream.source));
                self.after(delay, Step::Node(source, wanted));
            }
            Effect::Upload(upload, extent) => self.upload(node, upload, extent),
            Effect::Abort(download) => {
                self.after(DELAY, Step::Downloaded(node, download, Err(DownloadError::Broken)))
            }
            Effect::ToHead(ToHead::Applied) if self.introductions_unanswered.get(&node) > Some(&0) => {
                self.introductions_unanswered.entry(node).and_modify(|count| *count -= 1);
            }
            Effect::ToHead(word) => {
                self.after(DELAY, Step::Head(HeadEvent::Received(ConnectionId(node.0), word)))
            }
            Effect::Spawn(process, _) => {
                self.tally.forks += 1;
                self.after(self.network.costs.fork, Step::Node(node, Event::Spawned(process)));
            }
            Effect::Reply(ProcessId::DRIVER, Reply::Waited { .. }) => _ = self.answered.insert(node),
            Effect::Reply(ProcessId::DRIVER, reply) => panic!("a driver only waits, and hears {reply:?}"),
            Effect::Reply(process, Reply::Created { extent, .. }) => {
                let extent = extent.expect("it never expires").expect("the store is large");
                self.after(Duration::ZERO, Step::Finish(OwnerId { node, process }, Some(extent)));
            }
            Effect::Reply(process, Reply::Run(assignment)) => {
                self.tally.late_assignments += u64::from(self.worker(node, process).is_idle());
                self.worker(node, process).assign(assignment);
                self.start_task(OwnerId { node, process });
            }
            Effect::Reply(process, Reply::Retire) if P::CALLS_TASKS => {
                self.request_as(OwnerId { node, process }, [Request::Stay])
            }
            Effect::Reply(process, Reply::Retire | Reply::Finish) => {
                let claimed = self.workers.remove(&OwnerId { node, process }).expect("it lives").claimed();
                self.after(DELAY, Step::Node(node, Event::Exited { process, exit: Exit::Code(0), claimed }));
            }
            Effect::Revoke { process, turn } => {
                let claimed = self.worker(node, process).revoke(turn);
                self.after(Duration::ZERO, Step::Node(node, Event::Revoked { process, claimed }));
            }
            Effect::SetYielding(process, yields) => self.worker(node, process).is_yielding = yields,
            Effect::SeekHead | Effect::RedialHead if self.is_head_stopped => {}
            // Only an archived replica may go to disk.
            Effect::Disk(DiskOp::Spill { from, .. }) => {
                let (core, _) = self.cores[node.0 as usize].as_ref().expect("it was polled");
                assert!(core.usage().store_bytes < STORE_BYTES / 2, "{node:?} spills for lack of room");
                assert!(core.is_archived(from), "{node:?} spills a copy that is in use");
                self.after(DELAY, Step::Node(node, Event::DiskDone(Ok(()))));
            }
            Effect::Reply(..)
            | Effect::Disk(DiskOp::Trim(_))
            | Effect::KillAllAt(_)
            | Effect::Joined(_)
            | Effect::Forget(_)
            | Effect::Write(..)
            | Effect::Commit(_)
            | Effect::Trim(_) => {}
            effect => panic!("nothing here should lead to {effect:?}"),
        }
    }

    /// How long something that one node sends the other now will take.
    fn connect(&mut self, one: NodeId, other: NodeId) -> Duration {
        self.tally.links.insert((one.min(other), one.max(other)));
        DELAY + self.network.connect(one, other, self.now)
    }

    fn upload(&mut self, source: NodeId, upload: TransferId, extent: Option<Extent>) {
        let mut takes = DELAY;
        if let Some((reader, download)) = self.transfers.reader_of(upload) {
            let bytes = extent.map_or(0, |extent| extent.len);
            self.tally.moved_bytes += bytes;
            takes += self.network.transfer(source, reader, bytes, self.now);
            self.after(
                takes,
                Step::Downloaded(reader, download, extent.map(drop).ok_or(DownloadError::Missing)),
            );
        }
        if extent.is_some() {
            self.after(takes, Step::Node(source, Event::Uploaded(upload)));
        }
    }

    fn introduce_sources(&mut self, node: NodeId, messages: &[Message]) {
        for message in messages {
            let Message::Run(attempt) = message else { continue };
            for input in &attempt.inputs {
                let Input::Stored(location) = input else { continue };
                location.sources.iter().for_each(|&source| self.introduce(node, source));
            }
        }
    }

    fn introduce(&mut self, node: NodeId, other: NodeId) {
        if node != other && self.introduced.insert((node, other)) {
            let peer = Peer {
                incarnation: Incarnation { node: other, number: 0, term: TermId(1) },
                address: self.address(other),
            };
            let lines = vec![Member { peer, profile: None, verdict: None }];
            let news = FromHead::Update(RosterUpdate { lines, ..RosterUpdate::default() });
            *self.introductions_unanswered.entry(node).or_default() += 1;
            self.after(Duration::ZERO, Step::Node(node, Event::FromHead(news)));
        }
    }

    fn address(&self, node: NodeId) -> SocketAddr {
        let (machine, port) = (node.0 / self.network.costs.nodes_per_machine, node.0 as u16);
        SocketAddr::from((Ipv4Addr::from_bits(machine as u32), port))
    }

    fn start_task(&mut self, id: OwnerId) {
        if let Some((driver, run)) = self.worker(id.node, id.process).claim() {
            self.tally.waits.extend(run.submitted.map(|submitted| self.now - submitted));
            *self.tally.started.entry(driver).or_default() += 1;
            self.request_as(id, run.requests);
            let length = run.length + self.network.take_cpu_owed(id.node);
            self.after(length, Step::Ran(id));
        }
    }

    fn worker(&mut self, node: NodeId, process: ProcessId) -> &mut Worker<P> {
        self.workers.get_mut(&OwnerId { node, process }).expect("it was spawned")
    }

    fn after(&mut self, delay: Duration, step: Step) {
        self.agenda.entry(self.now + delay).or_default().push(step);
    }
}
