//! A head and idle nodes, joined by a network that takes no time and carries nothing between nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_core::timing::REMEMBRANCE;
use tenure_core::*;

use crate::stepped::Stepped;

pub const FIRST_TERM: TermId = TermId(1);
const ASKER: ConnectionId = ConnectionId(u64::MAX);
const INTRUDER: ConnectionId = ConnectionId(u64::MAX - 1);

pub struct Machine {
    core: Node,
    pub is_paused: bool,
    connection: Option<ConnectionId>,
    /// The verdicts that it has acted on. One that it has forgotten may come again.
    pub buried: Vec<Incarnation>,
    /// The last incarnation that was admitted.
    pub joined: Option<Incarnation>,
    /// How many lines its last `Hello` had.
    pub lines: usize,
}

pub struct Cluster {
    now: Time,
    head: Option<Head>,
    pub folder: Vec<RosterRecord>,
    pub machines: BTreeMap<NodeId, Machine>,
    /// Every incarnation that the present head has told anybody is alive.
    pub told_alive: BTreeSet<Incarnation>,
    /// The head is cut off just after it has saved its next verdict.
    pub cuts_head_at_verdict: bool,
    pub is_head_cut_off: bool,
    /// What it has sent into the cut.
    held_up: Vec<(ConnectionId, FromHead)>,
    status: Option<Vec<Member>>,
    numbers: std::ops::RangeFrom<u64>,
}

impl Cluster {
    pub fn of<const COUNT: usize>() -> (Self, [Incarnation; COUNT]) {
        let now = Time::default();
        let head = Some(Head::new(
            HeadConfig {
                origin: Origin::Founder,
                term: FIRST_TERM,
                host: [127, 0, 0, 1].into(),
                remembrance: REMEMBRANCE,
            },
            now,
        ));
        let (folder, machines, told_alive, held_up) = Default::default();
        let mut cluster = Self {
            now,
            head,
            folder,
            machines,
            told_alive,
            cuts_head_at_verdict: false,
            is_head_cut_off: false,
            held_up,
            status: None,
            numbers: 1..,
        };
        let nodes = [(); COUNT].map(|()| cluster.join());
        cluster.pass(Duration::from_secs(7));
        (cluster, nodes)
    }

    pub fn join(&mut self) -> Incarnation {
        self.join_as(false)
    }

    pub fn join_as(&mut self, has_driver: bool) -> Incarnation {
        let id = NodeId(self.numbers.next().unwrap());
        let (hostname, resources) = Default::default();
        let profile = Profile {
            hostname,
            pid: 0,
            program: String::new(),
            started: Moment::default(),
            has_driver,
            platform: Default::default(),
            site: Default::default(),
            is_spot: false,
            resources,
            store_bytes: 1 << 20,
        };
        let config = NodeConfig {
            id,
            address: ([127, 0, 0, 1], 1).into(),
            profile,
            recipe_budget_bytes: 1,
            neighbourhood: 1,
            steps_per_poll: tenure_core::work::STEPS_PER_POLL,
        };
        let (core, buried) = (Node::new(config, self.now), Vec::new());
        self.machines
            .insert(id, Machine { core, is_paused: false, connection: None, buried, joined: None, lines: 0 });
        self.wait_until(|cluster| cluster.machines[&id].joined.is_some());
        self.machines[&id].joined.unwrap()
    }

    pub fn machine(&mut self, of: Incarnation) -> &mut Machine {
        self.machines.get_mut(&of.node).unwrap()
    }

    /// With no goodbye. A paused node's connection is dropped too, so that it hears nothing.
    pub fn pause(&mut self, node: Incarnation) {
        (self.machine(node).is_paused, self.machine(node).connection) = (true, None);
    }

    /// The same, but the head sees the connection close.
    pub fn hang_up(&mut self, node: Incarnation) {
        let connection = self.machine(node).connection.unwrap();
        self.pause(node);
        self.tell_head(HeadEvent::Closed(connection));
    }

    pub fn power_off(&mut self, node: Incarnation) {
        self.machines.remove(&node.node);
    }

    /// Its process ends, and the head finds that plain.
    pub fn kill(&mut self, node: Incarnation) {
        self.power_off(node);
        self.tell_head(HeadEvent::Gone(node));
    }

    pub fn tell_head(&mut self, event: HeadEvent) {
        self.head.as_mut().unwrap().handle(self.now, event);
    }

    pub fn withholds_verdicts(&self) -> bool {
        self.head.as_ref().unwrap().withholds_verdicts()
    }

    pub fn lose_head(&mut self) {
        self.head = None;
        self.machines.values_mut().for_each(|machine| machine.connection = None);
    }

    pub fn start_head(&mut self, folder: Vec<RosterRecord>) {
        self.lose_head();
        let config = HeadConfig {
            origin: Origin::Successor(folder.clone()),
            term: TermId(FIRST_TERM.0 + self.numbers.next().unwrap() as u32),
            host: [127, 0, 0, 1].into(),
            remembrance: REMEMBRANCE,
        };
        (self.head, self.folder) = (Some(Head::new(config, self.now)), folder);
        self.told_alive.clear();
    }

    /// Gives the node a peer's call.
    pub fn call(&mut self, from: Incarnation, to: Incarnation) -> Vec<Effect> {
        let from = Peer { incarnation: from, address: ([127, 0, 0, 1], 1).into() };
        self.tell(to, Event::Received { from, to, messages: vec![Message::Ping] })
    }

    pub fn tell(&mut self, node: Incarnation, event: Event) -> Vec<Effect> {
        let (now, mut effects) = (self.now, Vec::new());
        let core = &mut self.machine(node).core;
        core.handle(now, event);
        core.poll(now, &mut effects);
        effects
    }

    /// Speaks to the head as a caller that is none of the nodes.
    pub fn say_and_hang_up(&mut self, message: ToHead) {
        self.head.as_mut().unwrap().handle(self.now, HeadEvent::Received(INTRUDER, message));
        self.step();
        self.head.as_mut().unwrap().handle(self.now, HeadEvent::Closed(INTRUDER));
    }

    pub fn ask_for_status(&mut self) {
        self.head.as_mut().unwrap().handle(self.now, HeadEvent::Received(ASKER, ToHead::Status));
    }

    /// The live incarnations in the answer, and how many dead.
    pub fn wait_for_status(&mut self) -> (Vec<Incarnation>, usize) {
        self.wait_until(|cluster| cluster.status.is_some());
        let (alive, dead): (Vec<_>, _) =
            self.status.take().unwrap().into_iter().partition(|it| it.verdict.is_none());
        (alive.iter().map(|member| member.peer.incarnation).collect(), dead.len())
    }

    pub fn status(&mut self) -> (Vec<Incarnation>, usize) {
        self.ask_for_status();
        self.wait_for_status()
    }

    /// As `pass`, with a head whose messages have been waiting for `inbound_lag`.
    pub fn pass_behind(&mut self, span: Duration, inbound_lag: Duration) {
        for _ in 0..span.as_millis() / Self::STEP.as_millis() {
            self.head.as_mut().expect("a head is running").note_inbound_lag(self.now, inbound_lag);
            self.step();
        }
    }

    /// Lets through what the head has sent this member into the cut.
    pub fn deliver_held_up(&mut self, to: Incarnation) {
        for (connection, message) in std::mem::take(&mut self.held_up) {
            if self.machine(to).connection == Some(connection) {
                self.deliver(connection, message);
            }
        }
        self.step();
    }

    fn deliver(&mut self, connection: ConnectionId, message: FromHead) {
        match &message {
            FromHead::Status(lines) => self.status = Some(lines.iter().map(|line| line.0.clone()).collect()),
            FromHead::Update(RosterUpdate { lines, .. }) => {
                let alive = lines.iter().filter(|line| line.verdict.is_none());
                self.told_alive.extend(alive.map(|line| line.peer.incarnation));
            }
            _ => {}
        }
        if let Some(machine) = self.machines.values_mut().find(|it| it.connection == Some(connection)) {
            machine.core.handle(self.now, Event::FromHead(message));
        }
    }
}

impl Stepped for Cluster {
    const STEP: Duration = Duration::from_millis(50);

    fn step(&mut self) {
        self.now = self.now + Self::STEP;
        for machine in self.machines.values_mut().filter(|machine| !machine.is_paused) {
            let head = self.head.as_mut().filter(|_| !self.is_head_cut_off);
            if machine.connection.is_none() && head.is_some() {
                machine.connection = self.numbers.next().map(ConnectionId);
                machine.core.handle(self.now, Event::HeadConnected);
            }
            machine.poll(self.now, head);
        }
        let mut effects = Vec::new();
        self.head.as_mut().map(|head| head.poll(self.now, &mut effects));
        for effect in effects {
            match effect {
                HeadEffect::SaveNames(_) => unreachable!("no actor has a name here"),
                HeadEffect::Save(lines) => {
                    if lines.iter().any(|line| line.verdict.is_some()) {
                        self.is_head_cut_off |= std::mem::take(&mut self.cuts_head_at_verdict);
                    }
                    self.folder.extend(lines.into_iter().map(RosterRecord::Line));
                }
                HeadEffect::Send(to, message) if self.is_head_cut_off => self.held_up.push((to, message)),
                HeadEffect::Replace(records) => self.folder = records,
                HeadEffect::Send(connection, message) => self.deliver(connection, message),
                HeadEffect::Probe(_) | HeadEffect::Close(INTRUDER, _) => {}
                HeadEffect::Close(_, why) => panic!("the head refuses a correct message: {why}"),
            }
        }
    }
}

impl Machine {
    fn poll(&mut self, now: Time, mut head: Option<&mut Head>) {
        let mut effects = Vec::new();
        self.core.poll(now, &mut effects);
        for effect in effects {
            match effect {
                Effect::Forget(dead) if !self.buried.contains(&dead) => self.buried.push(dead),
                Effect::Joined(incarnation) => self.joined = Some(incarnation),
                Effect::RedialHead => self.connection = None,
                Effect::ToHead(message) => {
                    if let ToHead::Hello(hello) = &message {
                        self.lines = hello.known.len();
                    }
                    if let Some((head, connection)) = head.as_mut().zip(self.connection) {
                        head.handle(now, HeadEvent::Received(connection, message));
                    }
                }
                _ => {}
            }
        }
    }
}
