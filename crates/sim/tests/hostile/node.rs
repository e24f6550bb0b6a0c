//! A node under attack from its peers, its head, its workers, downloaders and inquirers.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::timing::{DORMANCY, HEARTBEAT, SLACK, TICK};
use tenure_core::{
    Cover, Effect, Event, FromHead, Member, Message, Moment, Node, NodeId, Peer, Request, RequestId, Time,
    TransferId, Verdict, Wanted,
};
use tenure_schema::Mutator;
use tenure_sim::NodeInput;

use crate::forger::Forger;
use crate::processes::Processes;
use crate::shell::Shell;
use crate::{Target, trace};

/// A node asks to be polled again at once only while it works through a large job.
const MOST_POLLS_AT_ONCE: usize = 10_000;

#[derive(Clone)]
pub struct NodeTarget {
    core: Node,
    now: Time,
    forger: Forger,
    shell: Shell,
    peers: BTreeMap<NodeId, Peer>,
    processes: Processes,
    /// In a branch, the core as it was in the recording.
    original: Option<Node>,
}

impl NodeTarget {
    pub fn new(core: Node, seed: u64) -> Self {
        let (now, shell, peers, processes, original) = Default::default();
        Self { core, now, forger: Forger(Mutator::new(seed)), shell, peers, processes, original }
    }

    fn handle(&mut self, event: Event) {
        if !self.shell.admit(&event) && self.original.is_some() {
            return;
        }
        self.processes.note(&event);
        trace(&event);
        match &event {
            Event::Received { from, messages, .. } => {
                self.peers.insert(from.incarnation.node, *from);
                self.forger.observe(&(*from, messages.clone()));
            }
            Event::FromHead(message) => self.forger.observe(message),
            Event::Request(_, request) => self.forger.observe(request),
            _ => {}
        }
        self.core.handle(self.now, event);
    }

    /// Returns when the next poll is due.
    fn poll(&mut self) -> Time {
        let mut effects = Vec::new();
        let due = self.core.poll(self.now, &mut effects);
        for effect in effects {
            trace(format_args!("    {effect:?}"));
            match &effect {
                Effect::Send { from, to, messages } => {
                    assert_ne!(from.node, to.incarnation.node, "a node sends to itself");
                    self.forger.observe(&(*from, *to, messages.clone()));
                    // Otherwise a hostile peer could have a correct node fenced.
                    messages.iter().for_each(|it| assert_eq!(it.check_limits(), Ok(()), "it sends {it:?}"));
                }
                Effect::ToHead(message) => self.forger.observe(message),
                Effect::Reply(_, reply) => self.forger.observe(reply),
                Effect::Download(download) => self.forger.observe(&download.upstream),
                _ => {}
            }
            if self.original.is_none() {
                self.processes.told_in_recording.note(&effect);
            }
            self.processes.start(&effect);
            self.shell.start(effect);
        }
        due
    }

    fn would_refuse(&self, event: Event) -> bool {
        let (mut core, mut effects) = (self.core.clone(), Vec::new());
        let sender = if let Event::Request(process, _) = event { Some(process) } else { None };
        trace(format_args!("    trying {event:?}"));
        core.handle(self.now, event);
        core.poll(self.now, &mut effects);
        effects.iter().any(|effect| match effect {
            Effect::Kill(process) => Some(*process) == sender,
            _ => matches!(effect, Effect::Fence(..)),
        })
    }

    fn answer_effects(&mut self, percent: u8) {
        let mut rng = self.rng().fork();
        for answer in [self.shell.answers(&mut rng), self.processes.answers(&mut rng)].concat() {
            if rng.u8(..100) < percent {
                self.handle(answer);
            }
        }
    }

    fn pass(&mut self, spans: &[Duration]) {
        for &span in spans {
            self.now = self.now + span;
            self.answer_effects(90);
            assert!((0..MOST_POLLS_AT_ONCE).any(|_| self.poll() > self.now), "the node spins");
        }
        self.core.validate();
    }

    /// A task's arguments may name any result, and its worker will hold that and read it.
    fn read_any_result(&mut self) -> Option<Event> {
        let process = self.processes.take_over_one(&mut self.forger.0.rng)?;
        let results = vec![self.forger.invent()?];
        let hold = Request::Hold { request: None, results: results.clone(), cover: Cover::Attempt };
        self.handle(Event::Request(process, hold));
        let request = RequestId(self.rng().u64(1 << 32..));
        Some(Event::Request(process, Request::Get { request, results }))
    }

    fn invent_batch(&mut self) -> Option<Event> {
        let known = self.forger.0.rng.choice(self.peers.values()).copied();
        let from = known.filter(|_| self.rng().u8(..20) > 0).or_else(|| self.forger.invent())?;
        let messages = (0..self.rng().u8(1..4)).filter_map(|_| self.forger.invent::<Message>()).collect();
        Some(Event::Received { from, to: self.core.incarnation(), messages })
    }
}

impl Target for NodeTarget {
    type Input = NodeInput;

    fn step(&mut self, now: Time, input: Option<NodeInput>) {
        self.skip(now, input.clone());
        match input {
            Some(NodeInput::Event(event)) => {
                if self.original.is_none() || self.processes.could_repeat(&event) {
                    self.handle(event);
                }
            }
            Some(other) => other.give_to(&mut self.core, now),
            None if self.original.is_some() => {
                self.poll();
                self.answer_effects(10);
            }
            None => _ = self.poll(),
        }
    }

    fn branch_off(&mut self) {
        self.original = Some(self.core.clone());
    }

    fn skip(&mut self, now: Time, input: Option<NodeInput>) {
        self.now = now;
        let Some(original) = &mut self.original else { return };
        let mut effects = Vec::new();
        match input {
            Some(input) => input.give_to(original, now),
            None => _ = original.poll(now, &mut effects),
        }
        effects.iter().for_each(|effect| self.processes.told_in_recording.note(effect));
    }

    fn inject(&mut self, hostile: NodeInput) {
        let NodeInput::Event(event) = hostile else { unreachable!("only events are forged") };
        // A fenced peer or a killed worker is heard no more, so most inputs that would be refused are left out.
        if self.rng().u8(..10) == 0 || !self.would_refuse(event.clone()) {
            self.handle(event);
        }
    }

    fn mutate(&mut self, input: &NodeInput) -> Option<NodeInput> {
        let NodeInput::Event(event) = input else { return None };
        let mutant = match *event {
            Event::Received { from, to, ref messages } => {
                Some(Event::Received { from, to, messages: self.forger.mutate(messages)? })
            }
            Event::FromHead(ref message) => Some(Event::FromHead(self.forger.mutate(message)?)),
            Event::Request(process, ref request) if self.processes.corrupt(process) => {
                Some(Event::Request(process, self.forger.mutate(request)?))
            }
            _ => None,
        };
        mutant.map(NodeInput::Event)
    }

    fn invent(&mut self) -> Option<NodeInput> {
        Some(NodeInput::Event(match self.rng().u8(..28) {
            0 => Event::FromHead(self.forger.invent()?),
            1 => {
                let (copy, end, hops, upstream) = self.forger.invent()?;
                Event::UploadWanted(
                    TransferId(self.rng().u64(1 << 32..)),
                    Wanted { copy, end, hops, upstream },
                )
            }
            2 => {
                let question = self.forger.invent()?;
                trace(question);
                let report = self.core.answer(question, self.now, Moment(1 << 51));
                self.forger.observe(&report);
                return None;
            }
            3 => self.read_any_result()?,
            4 if self.rng().u8(..4) == 0 => Event::Unreadable(self.forger.invent()?),
            20.. => {
                let process = self.processes.corrupt_one(&mut self.forger.0.rng)?;
                Event::Request(process, self.forger.invent()?)
            }
            _ => self.invent_batch()?,
        }))
    }

    fn wind_down(&mut self) {
        self.processes.take_over_all();
        self.pass(&[TICK, TICK, HEARTBEAT, HEARTBEAT, HEARTBEAT, HEARTBEAT]);
        self.processes.kill_workers();
        self.pass(&[TICK, TICK, HEARTBEAT]);
        let dead =
            self.peers.values().map(|&peer| Member { peer, profile: None, verdict: Some(Verdict::Silent) });
        self.handle(Event::FromHead(FromHead::Update(tenure_core::RosterUpdate {
            lines: dead.collect(),
            ..Default::default()
        })));
        self.pass(&[TICK, SLACK, DORMANCY]);
        self.core.leave(self.now);
        self.poll();
    }

    fn rng(&mut self) -> &mut Rng {
        &mut self.forger.0.rng
    }
}
