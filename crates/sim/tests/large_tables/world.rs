//! A real head and a few real cores, with a shell that measures every call of a core.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use tenure_core::{
    Assignment, Blob, Checksum, ConnectionId, Digest, DiskOp, Effect, Ending, Event, Exit, Head, HeadConfig,
    HeadEffect, HeadEvent, Moment, Node, NodeConfig, NodeId, Origin, OwnerId, Payload, Peer, ProcessId,
    Profile, Reply, Request, Resources, Sealed, TermId, Time, timing, work,
};

const STEPS_PER_POLL: usize = 32;
const EVENTS_PER_POLL: usize = 8;

/// No event or poll may visit more entries than this.
pub const MOST_VISITS: u64 = 5_000;

/// The time that a node is charged for a poll which leaves it more to do.
const BUSY_POLL: Duration = Duration::from_micros(20);

/// What a task does. It is the task's only argument.
#[derive(Clone, Copy)]
pub enum Work {
    ReturnSmall,
    ReturnDoubted,
    /// Its outputs stay in the store of its node.
    ReturnStored,
    /// It never ends, and the test makes its worker's requests.
    Stay,
}

struct Machine {
    core: Node,
    inbox: VecDeque<Event>,
    due: Time,
    is_paused: bool,
}

#[derive(Default)]
struct Worker {
    returns: u32,
    claimed: u64,
    /// What it has been given behind a task that stays.
    line: Vec<Assignment>,
}

pub struct World {
    pub now: Time,
    /// The workers that run a task of [`Work::Stay`].
    pub staying: Vec<OwnerId>,
    /// The answers to reads.
    pub answers: Vec<Reply>,
    pub has_head: bool,
    head: Head,
    machines: Vec<Machine>,
    workers: BTreeMap<OwnerId, Worker>,
}

pub fn sealed(size: usize) -> Sealed {
    let payload = Payload::Bytes(Blob::from(vec![0; size]));
    Sealed {
        payload,
        checksum: Checksum(0),
        digest: Digest(0),
        opaque_type: None,
        doubt: None,
        inner: Vec::new(),
    }
}

fn address(node: NodeId) -> SocketAddr {
    ([127, 0, 0, 1 + node.0 as u8], 7000).into()
}

impl World {
    pub fn new() -> Self {
        let (now, staying, answers, machines, workers) = Default::default();
        let (origin, host) = (Origin::Founder, [127, 0, 0, 1].into());
        let head =
            Head::new(HeadConfig { origin, term: TermId(1), host, remembrance: timing::REMEMBRANCE }, now);
        Self { now, staying, answers, has_head: true, head, machines, workers }
    }

    /// A node with no CPUs has a driver.
    pub fn start(&mut self, cpus: u64, store_bytes: u64) -> NodeId {
        let id = NodeId(self.machines.len() as u64);
        let profile = Profile {
            hostname: String::new(),
            pid: 0,
            program: String::new(),
            started: Moment::default(),
            has_driver: cpus == 0,
            platform: Default::default(),
            site: Default::default(),
            is_spot: false,
            resources: Resources::cpus(cpus),
            store_bytes,
        };
        let config = NodeConfig {
            id,
            address: address(id),
            profile,
            recipe_budget_bytes: 1 << 30,
            neighbourhood: 16,
            steps_per_poll: STEPS_PER_POLL,
        };
        let (core, inbox) = (Node::new(config, self.now), [Event::HeadConnected].into());
        self.machines.push(Machine { core, inbox, due: self.now, is_paused: false });
        self.pass(Duration::from_secs(2));
        id
    }

    pub fn core(&self, node: NodeId) -> &Node {
        &self.machines[node.0 as usize].core
    }

    pub fn request(&mut self, from: OwnerId, request: Request) {
        self.tell(from.node, Event::Request(from.process, request));
    }

    pub fn set_paused(&mut self, node: NodeId, is_paused: bool) {
        self.machines[node.0 as usize].is_paused = is_paused;
    }

    /// The node's own last step is not measured, since nobody waits for it afterwards.
    pub fn leave(&mut self, node: NodeId) {
        let (core, mut effects) = (&mut self.machines[node.0 as usize].core, Vec::new());
        core.leave(self.now);
        core.poll(self.now, &mut effects);
        effects.into_iter().for_each(|effect| self.carry_out(node, effect));
        self.set_paused(node, true);
    }

    pub fn drain(&mut self, node: NodeId) {
        work::with_visit_limit(MOST_VISITS, || self.machines[node.0 as usize].core.drain(self.now));
    }

    /// The worker's task returns outputs of this size.
    pub fn finish(&mut self, id: OwnerId, size: usize) {
        self.finish_with(id, sealed(size));
    }

    fn finish_with(&mut self, id: OwnerId, output: Sealed) {
        let worker = &self.workers[&id];
        let outputs = vec![output; worker.returns as usize];
        self.request(
            id,
            Request::Done(Ending::Returned {
                outputs,
                loaded_names: false,
                variation: Default::default(),
                ran_us: 100,
                build_us: 0,
            }),
        );
        if self.staying.contains(&id) {
            self.staying.retain(|&it| it != id);
            let line = std::mem::take(&mut self.workers.get_mut(&id).expect("it lives").line);
            line.into_iter().for_each(|assignment| self.tell_worker(id, Reply::Run(assignment)));
        }
    }

    pub fn end_worker(&mut self, id: OwnerId, exit: Exit) {
        if let Some(Worker { claimed, .. }) = self.workers.remove(&id) {
            self.tell(id.node, Event::Exited { process: id.process, exit, claimed });
        }
    }

    pub fn pass(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.turn();
        }
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(self.now - start < Duration::from_secs(60), "it never happened");
            self.turn();
        }
        self.now - start
    }

    /// Waits until every running node has taken all its events.
    pub fn settle(&mut self) {
        self.wait_until(|world| world.machines.iter().all(|it| it.is_paused || it.inbox.is_empty()));
    }

    fn turn(&mut self) {
        let now = self.now;
        for node in (0..self.machines.len() as u64).map(NodeId) {
            let Machine { core, inbox, due, is_paused } = &mut self.machines[node.0 as usize];
            if *is_paused || (inbox.is_empty() && *due > now) {
                continue;
            }
            for event in inbox.drain(..inbox.len().min(EVENTS_PER_POLL)) {
                work::with_visit_limit(MOST_VISITS, || core.handle(now, event));
            }
            let mut effects = Vec::new();
            *due = work::with_visit_limit(MOST_VISITS, || core.poll(now, &mut effects));
            effects.into_iter().for_each(|effect| self.carry_out(node, effect));
        }
        let mut effects = Vec::new();
        let head_due = self.head.poll(now, &mut effects);
        for effect in effects {
            if let HeadEffect::Send(ConnectionId(to), word) = effect
                && self.has_head
            {
                self.tell(NodeId(to), Event::FromHead(word));
            }
        }
        let running = self.machines.iter().filter(|machine| !machine.is_paused);
        let next = running.map(|it| if it.inbox.is_empty() { it.due } else { now }).fold(head_due, Time::min);
        self.now = next.max(now + BUSY_POLL);
    }

    fn tell(&mut self, node: NodeId, event: Event) {
        self.machines[node.0 as usize].inbox.push_back(event);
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
                self.workers.insert(OwnerId { node, process }, Worker::default());
                self.tell(node, Event::Spawned(process));
            }
            Effect::Kill(process) => self.end_worker(OwnerId { node, process }, Exit::Signal(9)),
            Effect::Revoke { process, turn } => {
                if let Some(worker) = self.workers.get_mut(&OwnerId { node, process }) {
                    worker.line.clear();
                    let claimed = std::mem::replace(&mut worker.claimed, turn);
                    self.tell(node, Event::Revoked { process, claimed });
                }
            }
            Effect::Reply(_, answer @ (Reply::Got { .. } | Reply::Waited { .. })) => {
                self.answers.push(answer)
            }
            Effect::Reply(ProcessId::DRIVER, _) => {}
            Effect::Reply(process, reply) => self.tell_worker(OwnerId { node, process }, reply),
            Effect::Download(download) => self.tell(node, Event::Downloaded(download.transfer, Ok(()))),
            Effect::Disk(DiskOp::Trim(_)) => {}
            Effect::Disk(_) => self.tell(node, Event::DiskDone(Ok(()))),
            Effect::Fence(_, why) | Effect::RefuseHead(why) => {
                panic!("{node:?} refuses a correct message: {why}")
            }
            _ => {}
        }
    }

    fn tell_worker(&mut self, id: OwnerId, reply: Reply) {
        let Some(worker) = self.workers.get_mut(&id) else { return };
        match reply {
            Reply::Define(template) => worker.returns = template.returns,
            Reply::Run(assignment) if self.staying.contains(&id) => worker.line.push(assignment),
            Reply::Run(assignment) if assignment.turn == worker.claimed => {
                worker.claimed += 1;
                let work = assignment.args[0];
                if work == Work::Stay as u8 {
                    return self.staying.push(id);
                }
                let doubt = (work == Work::ReturnDoubted as u8).then(|| "a type".into());
                self.finish_with(
                    id,
                    Sealed { doubt, ..sealed(if work == Work::ReturnSmall as u8 { 8 } else { 1024 }) },
                );
            }
            Reply::Retire | Reply::Finish => self.end_worker(id, Exit::Code(0)),
            _ => {}
        }
    }
}
