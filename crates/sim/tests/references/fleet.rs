//! A thousand real cores, wired straight to each other, with workers that do only what this test needs.
//!
//! The simulator proper audits every result as it goes, which a table of millions does not allow.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_core::{
    Effect, Event, FromHead, Incarnation, Member, Moment, Node, NodeConfig, NodeId, OwnerId, Peer, ProcessId,
    Profile, Reply, Request, Resources, Time, UNIT, Verdict,
};

use crate::worker::Worker;

pub const NODES: u64 = 1000;
/// The driver's node. The others are numbered from 1.
pub const OWNER: NodeId = NodeId(0);
/// It joins after the others, so that what it holds need not grow with the table.
pub const LATECOMER: NodeId = NodeId(NODES);
const STEP: Duration = Duration::from_millis(1);

/// One call of the owner's core: an event and the poll after it, or a poll that fell due.
pub type Turn = (Time, Option<Event>);

pub struct Fleet {
    members: Vec<Member>,
    /// Each with the time of its next poll. A dead one is `None`.
    cores: Vec<Option<(Node, Time)>>,
    pub workers: FxHashMap<OwnerId, Worker>,
    events: VecDeque<(NodeId, Event)>,
    now: Time,
    /// Present while the owner's turns are being recorded.
    pub turns: Option<Vec<Turn>>,
}

impl Fleet {
    pub fn new() -> Self {
        let members: Vec<_> = (0..=NODES).map(|number| member(NodeId(number))).collect();
        let cores = members.iter().map(|member| Some((core(member), Time::default()))).collect();
        let (workers, events, now) = Default::default();
        let mut fleet = Self { members, cores, workers, events, now, turns: None };
        fleet.announce(FromHead::News(fleet.members[..NODES as usize].to_vec()));
        fleet
    }

    pub fn admit_latecomer(&mut self) {
        self.announce(FromHead::News(self.members[NODES as usize..].to_vec()));
    }

    pub fn owner(&self) -> &Node {
        &self.cores[0].as_ref().expect("the owner never dies").0
    }

    pub fn cores(&self) -> impl Iterator<Item = &Node> {
        self.cores.iter().flatten().map(|(core, _)| core)
    }

    pub fn request(&mut self, from: OwnerId, requests: impl IntoIterator<Item = Request>) {
        self.events.extend(requests.into_iter().map(|it| (from.node, Event::Request(from.process, it))));
    }

    pub fn kill(&mut self, node: NodeId) {
        self.cores[node.0 as usize] = None;
        self.workers.retain(|id, _| id.node != node);
        let dead = Member { verdict: Some(Verdict::Gone), ..self.members[node.0 as usize].clone() };
        self.announce(FromHead::News(vec![dead]));
    }

    /// Messages take no time, so everything that can happen in a step does.
    pub fn pass(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = self.now + STEP;
            (0..=NODES).for_each(|number| self.turn(NodeId(number), None));
            while let Some((node, event)) = self.events.pop_front() {
                self.turn(node, Some(event));
            }
        }
    }

    fn announce(&mut self, news: FromHead) {
        (0..=NODES).for_each(|number| self.turn(NodeId(number), Some(Event::FromHead(news.clone()))));
    }

    fn turn(&mut self, node: NodeId, event: Option<Event>) {
        let Some((core, due)) = &mut self.cores[node.0 as usize] else { return };
        if event.is_none() && *due > self.now {
            return;
        }
        if let Some(turns) = self.turns.as_mut().filter(|_| node == OWNER) {
            turns.push((self.now, event.clone()));
        }
        let mut effects = Vec::new();
        *due = take_turn(core, (self.now, event), &mut effects);
        effects.into_iter().for_each(|effect| self.carry_out(node, effect));
    }

    fn carry_out(&mut self, node: NodeId, effect: Effect) {
        match effect {
            Effect::Send { to: Peer { incarnation: to, .. }, messages, .. } => {
                let from = self.members[node.0 as usize].peer;
                self.events.push_back((to.node, Event::Received { from, to, messages }));
            }
            Effect::Spawn(process, _) => {
                self.workers.insert(OwnerId { node, process }, Worker::new(OwnerId { node, process }));
                self.events.push_back((node, Event::Spawned(process)));
            }
            Effect::Reply(ProcessId::DRIVER, reply) => panic!("the driver asks nothing, and hears {reply:?}"),
            Effect::Reply(process, Reply::Retire) => self.request(OwnerId { node, process }, [Request::Stay]),
            Effect::Reply(process, reply) => {
                let id = OwnerId { node, process };
                let requests = self.workers.get_mut(&id).expect("it was spawned").hear(reply);
                self.request(id, requests);
            }
            // A worker claims each assignment as it comes.
            Effect::Revoke { process, turn } => {
                self.events.push_back((node, Event::Revoked { process, claimed: turn }))
            }
            Effect::Joined(_) | Effect::Forget(_) | Effect::Write(..) | Effect::Trim(_) => {}
            effect => panic!("nothing here should lead to {effect:?}"),
        }
    }
}

/// Returns when the next turn is due.
pub fn take_turn(core: &mut Node, (now, event): Turn, effects: &mut Vec<Effect>) -> Time {
    event.into_iter().for_each(|event| core.handle(now, event));
    core.poll(now, effects)
}

/// What a task needs that only this node can run.
pub fn on(node: NodeId) -> Resources {
    let mut needs = Resources::cpus(1);
    needs.named.insert(node.to_string(), UNIT);
    needs
}

fn member(node: NodeId) -> Member {
    let has_driver = node == OWNER;
    let resources = if has_driver { Resources::default() } else { on(node) };
    let profile = Profile {
        hostname: String::new(),
        pid: 0,
        program: String::new(),
        started: Moment::default(),
        has_driver,
        resources,
        store_bytes: 1 << 30,
    };
    let address = SocketAddr::from(([127, 0, 0, 1], 7000 + node.0 as u16));
    let peer = Peer { incarnation: Incarnation { node, number: 0 }, address };
    Member { peer, profile: Some(Arc::new(profile)), verdict: None }
}

fn core(Member { peer, profile, .. }: &Member) -> Node {
    let profile = Profile::clone(profile.as_ref().expect("it was made with one"));
    let (id, address) = (peer.incarnation.node, peer.address);
    Node::new(NodeConfig { id, address, profile, recipe_budget_bytes: 128 << 20 }, Time::default())
}
