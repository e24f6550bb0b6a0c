//! A real head and a few real cores, with links that take time, and the faults that strike them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::{
    ConnectionId, DiskOp, Download, DownloadError, Effect, Event, Exit, Extent, Head, HeadConfig, HeadEffect,
    HeadEvent, Moment, Node, NodeConfig, NodeId, Origin, OwnerId, Peer, ProcessId, Profile, Reply, Request,
    RequestId, Resources, Site, StreamReply, TaskId, TermId, Time, TransferId, View, Wanted, timing,
};

use crate::generator::{Attempt, Generator, Worker};

pub const DRIVER: OwnerId = OwnerId { node: NodeId(0), process: ProcessId::DRIVER };

const NEVER: Time = Time { micros: u64::MAX };

struct Machine {
    core: Node,
    /// By when each event is due, and then in order.
    inbox: BTreeMap<(Time, u64), Event>,
    /// How long messages take to reach it.
    latency: Duration,
    due: Time,
    /// It is paused until then. A dead machine never wakes.
    wakes_at: Time,
    is_draining: bool,
    /// The value that was last written to each extent.
    contents: BTreeMap<Extent, u64>,
    downloads: Vec<(Time, Download)>,
    workers: BTreeMap<ProcessId, Worker>,
}

pub struct World {
    pub now: Time,
    pub to_driver: Vec<Reply>,
    /// Each with how many of its items have been consumed.
    pub generators: BTreeMap<TaskId, (Generator, u32)>,
    head: Head,
    machines: Vec<Machine>,
    /// The download that each upload serves.
    uploads: BTreeMap<TransferId, (NodeId, TransferId, Extent)>,
    last_number: u64,
}

fn address(node: NodeId) -> SocketAddr {
    ([127, 0, 0, 1 + node.0 as u8], 7000).into()
}

impl World {
    pub fn new(rng: &mut Rng) -> Self {
        let (now, to_driver, generators, machines, uploads, last_number) = Default::default();
        let (origin, host) = (Origin::Founder, [127, 0, 0, 1].into());
        let head =
            Head::new(HeadConfig { origin, term: TermId(1), host, remembrance: timing::REMEMBRANCE }, now);
        let mut world = Self { now, to_driver, generators, head, machines, uploads, last_number };
        (0..5).for_each(|_| world.start_node(rng));
        while world.now < now + Duration::from_secs(2) {
            world.turn(None);
        }
        world.ask(Request::Site(Site { file: String::new(), line: 0, task: None }.into()));
        world
    }

    pub fn ask(&mut self, request: Request) {
        self.tell(DRIVER.node, Event::Request(DRIVER.process, request));
    }

    pub fn new_request(&mut self) -> RequestId {
        self.last_number += 1;
        RequestId(self.last_number)
    }

    pub fn decode(bytes: &[u8]) -> u64 {
        u64::from_le_bytes(*bytes.first_chunk().unwrap())
    }

    /// Ends the view's pin.
    pub fn read(&mut self, view: &View) -> u64 {
        if let View::Inline(bytes) = view {
            return Self::decode(bytes);
        }
        self.ask(Request::Unpin(view.extent().into_iter().collect()));
        self.machines[0].contents[&view.extent().unwrap()]
    }

    pub fn leftovers(&self) -> Vec<(&'static str, usize)> {
        self.machines.iter().filter(|it| it.wakes_at != NEVER).flat_map(|it| it.core.leftovers()).collect()
    }

    /// At most two nodes are lost in a run, since a task that meets more is taken to have brought them down.
    pub fn strike(&mut self, rng: &mut Rng) {
        let is_up = |it: &Machine| it.wakes_at <= self.now && !it.is_draining;
        let used = (0..).zip(&self.machines).filter(|(_, it)| is_up(it) && !it.workers.is_empty());
        let Some(node) = rng.choice(used.map(|(id, _)| NodeId(id)).collect::<Vec<_>>()) else { return };
        let pause_ends = self.now + Duration::from_millis(rng.u64(0..25_000) >> rng.u32(0..4));
        let may_lose = self.machines[1..].iter().filter(|it| it.wakes_at > Time::default()).count() < 2
            && self.machine(node).wakes_at == Time::default();
        match rng.u8(0..8) {
            0 if may_lose => {
                self.machine(node).wakes_at = NEVER;
                self.start_node(rng);
            }
            1 if may_lose => self.machine(node).wakes_at = pause_ends,
            2 => self.machines[0].wakes_at = self.machines[0].wakes_at.max(pause_ends),
            3 => {
                self.machines[node.0 as usize].core.drain(self.now);
                self.machine(node).is_draining = true;
                self.start_node(rng);
            }
            _ => {
                let process = *rng.choice(self.machine(node).workers.keys()).unwrap();
                self.end_worker(node, process, Exit::Signal(9));
            }
        }
    }

    /// Does all that is due, and moves the clock on, but not beyond `limit`.
    pub fn turn(&mut self, limit: Option<Time>) {
        let now = self.now;
        for node in (0..self.machines.len() as u64).map(NodeId) {
            if self.machine(node).wakes_at <= now {
                self.run_workers(node);
                self.start_downloads(node);
                self.run_core(node);
            }
        }
        let mut effects = Vec::new();
        let head_due = self.head.poll(now, &mut effects);
        for effect in effects {
            if let HeadEffect::Send(ConnectionId(to), word) = effect {
                self.tell(NodeId(to), Event::FromHead(word));
            }
        }
        let due = self.machines.iter().map(|it| {
            let workers = it.workers.values().filter_map(|worker| match &worker.running {
                Some(attempt) => attempt.wakes_at,
                None => worker.line.front().map(|_| now),
            });
            let events =
                it.inbox.keys().map(|key| key.0).take(1).chain(it.downloads.iter().map(|each| each.0));
            workers.chain(events).fold(it.due, Time::min).max(it.wakes_at)
        });
        let limit = if self.to_driver.is_empty() { limit } else { Some(now) };
        self.now = due.chain(limit).fold(head_due, Time::min).max(now + Duration::from_micros(20));
    }

    fn machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node.0 as usize]
    }

    fn start_node(&mut self, rng: &mut Rng) {
        let id = NodeId(self.machines.len() as u64);
        let profile = Profile {
            hostname: id.to_string(),
            pid: 0,
            program: String::new(),
            started: Moment::default(),
            has_driver: id == DRIVER.node,
            platform: Default::default(),
            site: Default::default(),
            is_spot: false,
            resources: Resources::cpus(if id == DRIVER.node { 0 } else { rng.u64(1..3) }),
            store_bytes: 1 << 24,
        };
        let (address, steps_per_poll) = (address(id), rng.choice([1, 3, 2048]).unwrap());
        let config = NodeConfig {
            id,
            address,
            profile,
            recipe_budget_bytes: 1 << 30,
            neighbourhood: 16,
            steps_per_poll,
        };
        let (core, latency) = (Node::new(config, self.now), Duration::from_micros(50 << rng.u32(0..10)));
        let (inbox, wakes_at, is_draining, contents, downloads, workers) = Default::default();
        self.machines.push(Machine {
            core,
            inbox,
            latency,
            due: self.now,
            wakes_at,
            is_draining,
            contents,
            downloads,
            workers,
        });
        self.tell(id, Event::HeadConnected);
    }

    fn tell(&mut self, node: NodeId, event: Event) {
        let is_remote = matches!(event, Event::Received { .. });
        let key = (self.now + self.machine(node).latency * is_remote.into(), self.new_request().0);
        self.machine(node).inbox.insert(key, event);
    }

    fn run_core(&mut self, node: NodeId) {
        let (now, mut effects) = (self.now, Vec::new());
        let machine = self.machine(node);
        while let Some(event) = machine.inbox.first_entry().filter(|it| it.key().0 <= now) {
            machine.core.handle(now, event.remove());
            machine.due = now;
        }
        if machine.due <= now {
            machine.due = machine.core.poll(now, &mut effects);
            machine.core.validate();
        }
        if machine.core.is_drained() {
            machine.core.leave(now);
            machine.core.poll(now, &mut effects);
            machine.wakes_at = NEVER;
        }
        effects.into_iter().for_each(|effect| self.carry_out(node, effect));
    }

    fn start_downloads(&mut self, node: NodeId) {
        for (due, download) in std::mem::take(&mut self.machine(node).downloads) {
            if due > self.now {
                self.machine(node).downloads.push((due, download));
                continue;
            }
            let Download { transfer, from, copy, into, hops, upstream, .. } = download;
            let (upload, wanted) =
                (TransferId(self.new_request().0), Wanted { copy, end: into.len, hops, upstream });
            self.uploads.insert(upload, (node, transfer, into));
            self.tell(from.incarnation.node, Event::UploadWanted(upload, wanted));
        }
    }

    fn run_workers(&mut self, node: NodeId) {
        for process in self.machine(node).workers.keys().copied().collect::<Vec<_>>() {
            let (now, id) = (self.now, self.new_request());
            let worker = self.machines[node.0 as usize].workers.get_mut(&process).unwrap();
            if worker.running.is_none()
                && let Some(next) = worker.line.pop_front().filter(|it| it.turn == worker.claimed)
            {
                worker.claimed += 1;
                worker.running =
                    Some(Attempt::new(next.task, self.generators[&next.task].0, id.0 as u32, now));
            }
            let is_due = |it: &&mut Attempt| it.wakes_at.is_some_and(|at| at <= now);
            let Some(attempt) = worker.running.as_mut().filter(is_due) else { continue };
            let (request, (generator, consumed)) =
                (attempt.next_request(id, now), self.generators[&attempt.task]);
            let is_within = generator.backpressure.is_none_or(|ahead| attempt.sent <= consumed + ahead.get());
            assert!(is_within, "a generator is too far ahead");
            worker.running.take_if(|_| matches!(request, Request::Done(_)));
            self.tell(node, Event::Request(process, request));
        }
    }

    fn end_worker(&mut self, node: NodeId, process: ProcessId, exit: Exit) {
        if let Some(Worker { claimed, .. }) = self.machine(node).workers.remove(&process) {
            self.tell(node, Event::Exited { process, exit, claimed });
        }
    }

    fn carry_out(&mut self, node: NodeId, effect: Effect) {
        match effect {
            Effect::Send { from, to, messages } => {
                let (from, to) = (Peer { incarnation: from, address: address(node) }, to.incarnation);
                self.tell(to.node, Event::Received { from, to, messages });
            }
            Effect::ToHead(word) => {
                self.head.handle(self.now, HeadEvent::Received(ConnectionId(node.0), word))
            }
            Effect::RedialHead => self.tell(node, Event::HeadConnected),
            Effect::Spawn(process, _) => {
                self.machine(node).workers.insert(process, Worker::default());
                self.tell(node, Event::Spawned(process));
            }
            Effect::Kill(process) => self.end_worker(node, process, Exit::Signal(9)),
            Effect::Revoke { process, turn } => {
                if let Some(worker) = self.machine(node).workers.get_mut(&process) {
                    let claimed = std::mem::replace(&mut worker.claimed, turn);
                    self.tell(node, Event::Revoked { process, claimed });
                }
            }
            Effect::Reply(ProcessId::DRIVER, reply) => self.to_driver.push(reply),
            Effect::Reply(process, reply) => self.tell_worker(node, process, reply),
            Effect::Download(download) => {
                let due = self.now + 4 * self.machine(node).latency;
                self.machine(node).downloads.push((due, download));
            }
            Effect::Abort(transfer) => {
                let downloads = &mut self.machine(node).downloads;
                let unsent = downloads.extract_if(.., |(_, it)| it.transfer == transfer).count();
                let upload =
                    self.uploads.iter().find(|(_, it)| (it.0, it.1) == (node, transfer)).map(|(id, _)| *id);
                if unsent > 0 || upload.and_then(|id| self.uploads.remove(&id)).is_some() {
                    self.tell(node, Event::Downloaded(transfer, Err(DownloadError::Broken)));
                }
            }
            Effect::Upload(upload, extent) => {
                if let Some((reader, transfer, into)) = self.uploads.remove(&upload) {
                    let value = extent.map(|from| self.machine(node).contents[&from]);
                    self.machine(reader).contents.extend(value.map(|value| (into, value)));
                    self.tell(
                        reader,
                        Event::Downloaded(transfer, extent.map(drop).ok_or(DownloadError::Missing)),
                    );
                }
                extent.into_iter().for_each(|_| self.tell(node, Event::Uploaded(upload)));
            }
            Effect::Write(extent, bytes) => {
                _ = self.machine(node).contents.insert(extent, Self::decode(&bytes))
            }
            Effect::Disk(DiskOp::Spill { from, to, .. } | DiskOp::Restore { from, to, .. }) => {
                let value = self.machine(node).contents[&from];
                self.machine(node).contents.insert(to, value);
                self.tell(node, Event::DiskDone(Ok(())));
            }
            Effect::Disk(DiskOp::Trim(_)) => {}
            Effect::Disk(_) => self.tell(node, Event::DiskDone(Ok(()))),
            Effect::Fence(_, why) | Effect::RefuseHead(why) => {
                panic!("{node:?} refuses a correct message: {why}")
            }
            _ => {}
        }
    }

    fn tell_worker(&mut self, node: NodeId, process: ProcessId, reply: Reply) {
        let now = self.now;
        let Some(worker) = self.machine(node).workers.get_mut(&process) else { return };
        match (reply, &mut worker.running) {
            (Reply::Run(assignment), _) => worker.line.push_back(assignment),
            (Reply::Stream(_, StreamReply::Credit(credit)), Some(it)) => {
                (it.credit, it.wakes_at) = (credit, Some(now))
            }
            (Reply::Waited { .. }, Some(attempt)) => attempt.wakes_at = Some(now),
            (Reply::Retire | Reply::Finish, _) => self.end_worker(node, process, Exit::Code(0)),
            _ => {}
        }
    }
}
