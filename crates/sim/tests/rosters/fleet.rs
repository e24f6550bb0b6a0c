//! A head and many idle nodes. The head's link carries only so many bytes a second, shared evenly between connections.

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;
use std::time::Duration;

use tenure_core::timing::REMEMBRANCE;
use tenure_core::*;

use crate::stepped::Stepped;

pub struct Machine {
    core: Node,
    pub is_paused: bool,
    pub is_deaf_to_peers: bool,
    pub bytes_from_head: usize,
    connection: Option<ConnectionId>,
    /// The last incarnation that was admitted.
    pub joined: Option<Incarnation>,
}

pub struct Fleet {
    now: Time,
    head: Head,
    pub folder: Vec<RosterRecord>,
    pub machines: Vec<Machine>,
    /// In each direction.
    pub bytes_per_second: usize,
    to_head: Direction<ToHead>,
    from_head: Direction<FromHead>,
    /// The machine at the far end of each connection that was ever made.
    dialled: Vec<usize>,
    pub verdicts: usize,
    /// The most roster updates that were ever on their way to one member.
    pub most_updates_waiting: usize,
}

/// What is on its way, with the bytes of each message that have yet to cross. A message arrives only when it is whole.
struct Direction<M> {
    queues: BTreeMap<ConnectionId, VecDeque<(M, usize)>>,
    bytes_sent: usize,
}

impl<M> Direction<M> {
    fn new() -> Self {
        Self { queues: BTreeMap::new(), bytes_sent: 0 }
    }

    fn send(&mut self, connection: ConnectionId, message: M, bytes: usize) {
        self.bytes_sent += bytes;
        self.queues.entry(connection).or_default().push_back((message, bytes));
    }

    fn carry(&mut self, mut budget: usize) -> Vec<(ConnectionId, M)> {
        let mut arrived = Vec::new();
        while let Some(share) = budget.checked_div(self.queues.len()).filter(|&share| share > 0) {
            self.queues.retain(|&connection, queue| {
                let (_, bytes) = queue.front_mut().expect("empty queues are removed");
                let carried = share.min(*bytes);
                (*bytes, budget) = (*bytes - carried, budget - carried);
                if *bytes == 0 {
                    arrived.extend(queue.pop_front().map(|(message, _)| (connection, message)));
                }
                !queue.is_empty()
            });
        }
        arrived
    }
}

impl Fleet {
    pub fn of(count: usize) -> Self {
        let now = Time::default();
        let mut fleet = Self {
            now,
            head: head(Origin::Founder, now),
            folder: Vec::new(),
            machines: (1..=count as u32).map(|number| Machine::new(number, now)).collect(),
            bytes_per_second: usize::MAX,
            to_head: Direction::new(),
            from_head: Direction::new(),
            dialled: Vec::new(),
            verdicts: 0,
            most_updates_waiting: 0,
        };
        fleet.wait_until(|fleet| fleet.machines.iter().all(|machine| machine.joined.is_some()));
        fleet.pass(Duration::from_secs(7));
        fleet
    }

    pub fn add(&mut self, count: usize) {
        let first = self.machines.len() as u32 + 1;
        self.machines.extend((first..).take(count).map(|number| Machine::new(number, self.now)));
    }

    /// Whether every running node has been admitted, and takes exactly the others for alive.
    pub fn agrees(&self) -> bool {
        let running = || self.machines.iter().filter(|machine| !machine.is_paused);
        let alive: std::collections::BTreeSet<_> =
            running().map(|machine| machine.core.incarnation()).collect();
        running().all(|Machine { core, joined, .. }| {
            let peers = core.relays();
            *joined == Some(core.incarnation())
                && peers.len() == alive.len() - 1
                && peers.iter().all(|it| alive.contains(&it.incarnation))
                && core.runners().count() == peers.len()
        })
    }

    pub fn restart_head(&mut self, folder: Vec<RosterRecord>) {
        (0..self.machines.len()).for_each(|index| self.hang_up(index));
        (self.head, self.folder) = (head(Origin::Successor(folder.clone()), self.now), folder);
    }

    fn hang_up(&mut self, index: usize) {
        if let Some(connection) = self.machines[index].connection.take() {
            self.to_head.queues.remove(&connection);
            self.from_head.queues.remove(&connection);
            self.head.handle(self.now, HeadEvent::Closed(connection));
        }
    }

    pub fn bytes_sent(&self) -> usize {
        self.to_head.bytes_sent + self.from_head.bytes_sent
    }

    pub fn connections_made(&self) -> usize {
        self.dialled.len()
    }

    /// Whether every node has been admitted, and knows that every other has.
    pub fn is_whole(&self) -> bool {
        let is_admitted = |machine: &Machine| machine.joined == Some(machine.core.incarnation());
        let knows_all = |machine: &Machine| machine.core.relays().len() == self.machines.len() - 1;
        self.machines.iter().all(is_admitted) && self.machines.iter().all(knows_all)
    }

    fn poll_node(&mut self, index: usize) {
        let (machine, mut effects) = (&mut self.machines[index], Vec::new());
        let connection = *machine.connection.get_or_insert_with(|| {
            self.dialled.push(index);
            machine.core.handle(self.now, Event::HeadConnected);
            ConnectionId(self.dialled.len() as u64 - 1)
        });
        machine.core.poll(self.now, &mut effects);
        for effect in effects {
            match effect {
                Effect::Joined(incarnation) => self.machines[index].joined = Some(incarnation),
                Effect::RedialHead => self.hang_up(index),
                Effect::ToHead(message) => {
                    let bytes = postcard::to_stdvec(&message).unwrap().len();
                    self.to_head.send(connection, message, bytes);
                }
                Effect::Send { from, to, messages } => {
                    let sink = (!0 - to.incarnation.node.0) as usize - 1;
                    let from = Peer { incarnation: from, address: address(index as u32 + 1) };
                    if !self.machines[sink].is_paused && !self.machines[sink].is_deaf_to_peers {
                        self.machines[sink]
                            .core
                            .handle(self.now, Event::Received { from, to: to.incarnation, messages });
                    }
                }
                _ => {}
            }
        }
    }

    fn poll_head(&mut self) {
        let mut effects = Vec::new();
        self.head.poll(self.now, &mut effects);
        for effect in effects {
            match effect {
                HeadEffect::SaveNames(_) => unreachable!("no actor has a name here"),
                HeadEffect::Save(lines) => {
                    self.verdicts += lines.iter().filter(|line| line.verdict.is_some()).count();
                    self.folder.extend(lines.into_iter().map(RosterRecord::Line));
                }
                HeadEffect::Replace(records) => self.folder = records,
                HeadEffect::Send(connection, message) => {
                    let bytes = postcard::to_stdvec(&message).unwrap().len();
                    self.machines[self.dialled[connection.0 as usize]].bytes_from_head += bytes;
                    self.from_head.send(connection, message, bytes);
                    let waiting = self.from_head.queues[&connection].iter();
                    let updates = waiting.filter(|(message, _)| matches!(message, FromHead::Update(_)));
                    self.most_updates_waiting = self.most_updates_waiting.max(updates.count());
                }
                HeadEffect::Probe(_) => {}
                HeadEffect::Close(_, why) => panic!("the head refuses a correct message: {why}"),
            }
        }
    }
}

impl Stepped for Fleet {
    const STEP: Duration = Duration::from_millis(25);

    fn step(&mut self) {
        self.now = self.now + Self::STEP;
        let budget = self.bytes_per_second / 1000 * Self::STEP.as_millis() as usize;
        for (connection, message) in self.from_head.carry(budget) {
            let machine = &mut self.machines[self.dialled[connection.0 as usize]];
            if machine.connection == Some(connection) {
                machine.core.handle(self.now, Event::FromHead(message));
            }
        }
        for index in 0..self.machines.len() {
            if self.machines[index].is_paused { self.hang_up(index) } else { self.poll_node(index) }
        }
        for (connection, message) in self.to_head.carry(budget) {
            self.head.handle(self.now, HeadEvent::Received(connection, message));
        }
        self.poll_head();
    }
}

fn address(number: u32) -> std::net::SocketAddr {
    (Ipv4Addr::from_bits(number), 7411).into()
}

fn head(origin: Origin, now: Time) -> Head {
    let term = TermId(1 + now.micros as u32);
    Head::new(HeadConfig { origin, term, host: Ipv4Addr::LOCALHOST.into(), remembrance: REMEMBRANCE }, now)
}

impl Machine {
    fn new(number: u32, now: Time) -> Self {
        let profile = Profile {
            hostname: format!("node-{number}.example.org"),
            pid: number,
            program: String::new(),
            started: Moment::default(),
            has_driver: false,
            platform: Default::default(),
            site: Default::default(),
            is_spot: false,
            resources: Resources::cpus(8),
            store_bytes: 1 << 30,
        };
        let config = NodeConfig {
            // As long on the wire as a random one.
            id: NodeId(!0 - u64::from(number)),
            address: address(number),
            profile,
            recipe_budget_bytes: 1,
            neighbourhood: 1,
            steps_per_poll: tenure_core::work::STEPS_PER_POLL,
        };
        Self {
            core: Node::new(config, now),
            is_paused: false,
            is_deaf_to_peers: false,
            bytes_from_head: 0,
            connection: None,
            joined: None,
        }
    }
}
