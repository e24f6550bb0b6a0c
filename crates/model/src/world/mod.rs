//! A cluster at one instant, and everything that can happen next in it.
//!
//! Each link is first in, first out, and nothing else is ordered. A node may hear a verdict before or after
//! any of the dead node's last messages, which is also how those come to be lost.

mod outages;

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::time::Duration;

use tenure_core::timing::PING_AFTER;
use tenure_core::{
    Effect, Ending, Event, Exit, Incarnation, Message, NodeConfig, OwnerId, ProcessId, Request, Time, ToHead,
};

use self::outages::Outage;
use crate::Scenario;
use crate::head::{self, DRIVER_SEAT, News};
use crate::process::{Move, Process};
use crate::snapshot::{Snapshot, Step};
use crate::thread::Phase;

const KILLED: Exit = Exit::Signal(9);

#[derive(Clone, PartialEq, Hash)]
pub struct World {
    scenario: &'static Scenario,
    pub machines: Vec<Machine>,
    /// Sorted by link, and within each link oldest first.
    pub in_flight: Vec<Batch>,
    pub news: Vec<News>,
    /// Each may yet happen once.
    troubles: Vec<Trouble>,
    pub slack: Slack,
    outage: Option<Outage>,
    /// Whether a lease's time has passed with no outage. No run may need that twice.
    has_waited: bool,
    /// The tasks whose files an attempt has emptied, and none has finished since.
    pub short_files: BTreeSet<char>,
    pub broken_assertion: Option<&'static str>,
}

#[derive(Clone, PartialEq, Hash)]
pub struct Machine {
    pub snapshot: &'static Snapshot,
    pub processes: Vec<Process>,
    /// How much of the news it has heard.
    heard: usize,
    kill_all_at: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Batch {
    link: (Incarnation, Incarnation),
    pub messages: &'static [Message],
}

/// The worst way in which the slack has run out so far, on any node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Slack {
    Unspent,
    /// Only once every message, verdict and handle had arrived, and every tick had come.
    Sufficed,
    TooShort,
}

/// The number is the index of a machine, or for `Deliver` of a batch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Deliver(usize),
    Hear(usize),
    Tick(usize),
    /// The slack runs out, at a calm moment.
    Leap(usize),
    Move(usize, ProcessId, Move),
    Exit(usize, ProcessId),
    Fault(usize, Fault),
    OutlastLeases,
    EndOutage,
    /// Time passes, since nothing else can happen.
    Wait,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    WorkerDies(ProcessId),
    Crashes,
    IsDeclaredDead,
    Suspects(Incarnation),
    LeapsEarly,
    IsCutOff,
    Stalls,
}

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Hash, clap::ValueEnum)]
pub enum Trouble {
    /// A worker dies.
    Worker,
    /// A node crashes, even the driver's.
    Crash,
    /// A live node other than the driver's is declared dead, and rejoins when it hears so.
    Silence,
    /// A node suspects one that is running its task.
    Suspicion,
    /// The slack runs out on a node while messages, verdicts or handles are still on their way.
    Haste,
    /// A node is cut off from all others, until it is suspected or until its leases have ended.
    Cut,
    /// The same, and its core does not run meanwhile, so only the kernel can kill its workers.
    Stall,
}

impl Fault {
    fn kind(self) -> Trouble {
        match self {
            Self::WorkerDies(_) => Trouble::Worker,
            Self::Crashes => Trouble::Crash,
            Self::IsDeclaredDead => Trouble::Silence,
            Self::Suspects(_) => Trouble::Suspicion,
            Self::LeapsEarly => Trouble::Haste,
            Self::IsCutOff => Trouble::Cut,
            Self::Stalls => Trouble::Stall,
        }
    }
}

impl World {
    pub fn new(scenario: &'static Scenario, troubles: Vec<Trouble>) -> Self {
        let (machines, in_flight, news, outage, has_waited, short_files, broken_assertion) =
            Default::default();
        let slack = Slack::Unspent;
        let mut world = Self {
            scenario,
            machines,
            in_flight,
            news,
            troubles,
            slack,
            outage,
            has_waited,
            short_files,
            broken_assertion,
        };
        for (at, seat) in scenario.seats.chars().enumerate() {
            world.start(at, head::founder(seat));
        }
        world
    }

    /// All that can happen but faults. If there is nothing, the run is over.
    pub fn next_actions(&self) -> Vec<Action> {
        let mut actions: Vec<_> = self.progress().chain(self.ends_of_outage()).collect();
        if actions.is_empty() && !self.has_waited && !self.is_at_rest() {
            actions.push(Action::Wait);
        }
        actions
    }

    /// Whether every program has ended, and everything is freed.
    pub fn is_at_rest(&self) -> bool {
        self.all_processes().all(|process| process.threads.is_empty())
            && self.machines.iter().all(|machine| machine.snapshot.node.leftovers().is_empty())
    }

    /// A worker that has been killed counts until it has exited, and so does one on a node that has been declared dead.
    pub fn has_two_writers(&self) -> bool {
        let mut files = BTreeSet::new();
        !self.all_processes().filter_map(|process| process.writing).all(|file| files.insert(file))
    }

    pub fn all_processes(&self) -> impl Iterator<Item = &Process> {
        self.machines.iter().flat_map(|machine| &machine.processes)
    }

    fn progress(&self) -> impl Iterator<Item = Action> {
        let local = self.running_machines().flat_map(|(at, machine)| {
            let moves = machine.processes.iter().flat_map(move |process| {
                let id = process.id.process;
                let exit = process.is_doomed.then_some(Action::Exit(at, id));
                process.moves().map(move |step| Action::Move(at, id, step)).chain(exit)
            });
            moves.chain(machine.snapshot.leap().filter(|_| self.is_calm()).map(|_| Action::Leap(at)))
        });
        self.deliveries_and_ticks().chain(local)
    }

    pub fn faults(&self) -> Vec<Action> {
        let mut actions = Vec::new();
        if self.troubles.is_empty() {
            return actions;
        }
        for (at, machine) in self.running_machines().filter(|(_, machine)| self.is_alive(machine)) {
            let mut add = |fault: Fault| {
                actions.extend(self.troubles.contains(&fault.kind()).then_some(Action::Fault(at, fault)))
            };
            add(Fault::Crashes);
            // The slack runs out on one node at a time, after which the clocks disagree about leases.
            if self.outage.is_none() && self.slack == Slack::Unspent {
                [Fault::IsCutOff, Fault::Stalls].into_iter().for_each(&mut add);
            }
            if machine.snapshot.leap().is_some() && !self.is_calm() {
                add(Fault::LeapsEarly);
            }
            if head::seat(machine.id().node) != DRIVER_SEAT {
                add(Fault::IsDeclaredDead);
                let workers = machine.processes.iter().filter(|worker| !worker.is_doomed);
                workers.for_each(|worker| add(Fault::WorkerDies(worker.id.process)));
            }
            let peers = self.machines.iter().map(Machine::id).filter(|&peer| peer != machine.id());
            let suspects = peers.filter(|peer| self.scenario.may_suspect(machine.id().node, peer.node));
            suspects.for_each(|peer| add(Fault::Suspects(peer)));
        }
        actions
    }

    pub fn apply(&mut self, action: Action) {
        let mut next = Some(action);
        while let Some(action) = next.filter(|_| self.broken_assertion.is_none()) {
            self.perform(action);
            next = self.formality().or_else(|| self.hurried());
        }
    }

    /// What no living node can notice, and so happens at once, rather than at every possible moment: a
    /// message reaches a node that knows its sender to be dead, or the dead hears what all others know.
    fn formality(&self) -> Option<Action> {
        let knows_dead = |machine: &Machine, node| {
            let heard = &self.news[..machine.heard];
            heard.contains(&News::Crashed(node)) || heard.contains(&News::Silent(node))
        };
        let is_stale = |&Batch { link: (from, to), .. }: &Batch| {
            self.running_machines().any(|(_, machine)| machine.id() == to && knows_dead(machine, from))
        };
        let is_last_to_know = |dead: &Machine| {
            !self.is_alive(dead)
                && !self.is_out(dead.id())
                && self.machines.iter().all(|it| it.id() == dead.id() || knows_dead(it, dead.id()))
        };
        let stale = self.in_flight.iter().position(is_stale).map(Action::Deliver);
        stale.or_else(|| self.machines.iter().position(is_last_to_know).map(Action::Hear))
    }

    fn hurried(&self) -> Option<Action> {
        let is_ping = |it: &Message| matches!(it, Message::Ping | Message::Pong);
        self.deliveries_and_ticks().take_while(|_| self.scenario.is_hurried).find(|action| match *action {
            Action::Deliver(index) => self.in_flight[index].messages.iter().all(is_ping),
            action => matches!(action, Action::Tick(_)),
        })
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Deliver(index) => {
                let Batch { link: (from, to), messages } = self.in_flight.remove(index);
                let at = self.position(to).expect("what is sent to the dead is dropped");
                self.tell(at, Event::Received { from: head::peer(from), to, messages: messages.to_vec() });
            }
            Action::Hear(at) => {
                let members = self.news[self.machines[at].heard].members(self.scenario);
                self.machines[at].heard += 1;
                self.tell(at, head::update(members));
            }
            Action::Tick(at) => self.take(at, self.machines[at].snapshot.tick().expect("it is due")),
            Action::Leap(at) => self.leap(at, Slack::Sufficed),
            Action::Move(at, process, step) => self.make_move(at, process, step),
            Action::Exit(at, process) => self.exit(at, process, KILLED),
            Action::Fault(at, fault) => self.suffer(at, fault),
            Action::OutlastLeases => self.outlast_leases(),
            Action::Wait => self.wait(),
            Action::EndOutage => self.end_outage(),
        }
        let machines = &self.machines;
        self.in_flight.retain(|batch| machines.iter().any(|machine| machine.id() == batch.link.1));
    }

    fn make_move(&mut self, at: usize, id: ProcessId, step: Move) {
        let process = self.machines[at].process(id);
        if process.trips_filter(step) {
            return self.exit(at, id, Exit::SIGSYS);
        }
        let (was_writing, requests) = (process.writing, process.make(step, self.scenario));
        let has_returned = requests.iter().any(|it| matches!(it, Request::Done(Ending::Returned { .. })));
        self.short_files.retain(|&file| !has_returned || was_writing != Some(file));
        self.short_files.extend(process.writing);
        requests.into_iter().for_each(|request| self.tell(at, Event::Request(id, request)));
    }

    fn running_machines(&self) -> impl Iterator<Item = (usize, &Machine)> {
        self.machines.iter().enumerate().filter(|(_, machine)| !self.is_stalled(machine.id()))
    }

    /// Whether the head has given no verdict on it.
    pub fn is_alive(&self, machine: &Machine) -> bool {
        !self.news.contains(&News::Silent(machine.id()))
    }

    pub fn describe(&self, action: Action) -> String {
        let (at, what) = match action {
            Action::Deliver(index) => {
                let Batch { link: (from, to), messages } = self.in_flight[index];
                return format!("{:x} hears from {:x}: {messages:?}", to.node.0, from.node.0);
            }
            Action::OutlastLeases => return "the time of a lease passes".to_owned(),
            Action::Wait => return "time passes".to_owned(),
            Action::EndOutage => return "the outage ends".to_owned(),
            Action::Hear(at) => (at, format!(" hears {:?}", self.news[self.machines[at].heard])),
            Action::Tick(at) => (at, " ticks".to_owned()),
            Action::Leap(at) => (at, " lets the slack run out".to_owned()),
            Action::Move(at, id, step) => {
                (at, format!(".{} {}", id.0, self.machines[at].clone().process(id).describe(step)))
            }
            Action::Exit(at, id) => (at, format!(".{} exits", id.0)),
            Action::Fault(at, fault) => (at, format!(": {fault:?}")),
        };
        format!("{:x}{what}", self.machines[at].id().node.0)
    }

    fn deliveries_and_ticks(&self) -> impl Iterator<Item = Action> {
        let is_first =
            |&index: &usize| index == 0 || self.in_flight[index - 1].link != self.in_flight[index].link;
        let local = self.running_machines().flat_map(|(at, machine)| {
            let hear =
                (machine.heard < self.news.len() && !self.is_out(machine.id())).then_some(Action::Hear(at));
            hear.into_iter().chain(machine.snapshot.tick().map(|_| Action::Tick(at)))
        });
        let is_open = |&index: &usize| {
            let (from, to) = self.in_flight[index].link;
            !self.is_out(from) && !self.is_out(to)
        };
        (0..self.in_flight.len()).filter(is_first).filter(is_open).map(Action::Deliver).chain(local)
    }

    /// Whether all has happened that takes only a moment. A program may still be as slow as it likes.
    fn is_calm(&self) -> bool {
        let is_receiving = |process: &Process| {
            let is_unpacking =
                process.threads.iter().any(|thread| matches!(thread.phase, Phase::Unpacking(..)));
            is_unpacking || !process.assignments.is_empty()
        };
        self.outage.is_none()
            && self.deliveries_and_ticks().next().is_none()
            && !self.all_processes().any(is_receiving)
    }

    fn suffer(&mut self, at: usize, fault: Fault) {
        self.troubles
            .remove(self.troubles.iter().position(|&kind| kind == fault.kind()).expect("it is allowed"));
        let node = self.machines[at].id();
        match fault {
            Fault::WorkerDies(process) => self.exit(at, process, KILLED),
            Fault::Crashes => {
                self.machines.remove(at);
                self.news.push(News::Crashed(node));
                head::successor(node).into_iter().for_each(|successor| self.start(at, successor));
            }
            Fault::IsDeclaredDead => self.news.push(News::Silent(node)),
            Fault::Suspects(peer) => {
                self.suspect(at, peer);
                // It first waits to see whether the head calls the node gone.
                self.advance(at, PING_AFTER);
            }
            Fault::LeapsEarly => self.leap(at, Slack::TooShort),
            Fault::IsCutOff | Fault::Stalls => self.begin_outage(at, fault == Fault::Stalls),
        }
    }

    fn suspect(&mut self, at: usize, peer: Incarnation) {
        self.tell(at, Event::LinkBroke(peer));
        // A driver acts on a broken link only once the head has spoken.
        self.tell(at, head::update(Vec::new()));
    }

    fn leap(&mut self, at: usize, slack: Slack) {
        self.slack = self.slack.max(slack);
        self.take(at, self.machines[at].snapshot.leap().expect("it is due"));
    }

    /// Adds a node that has just joined, and so knows all the news.
    fn start(&mut self, at: usize, node: Incarnation) {
        let (scenario, seat) = (self.scenario, head::seat(node.node));
        let config = NodeConfig {
            id: node.node,
            address: head::peer(node).address,
            profile: scenario.profile(seat),
            recipe_budget_bytes: u64::MAX,
            neighbourhood: 16,
            steps_per_poll: tenure_core::work::STEPS_PER_POLL,
        };
        let driver = OwnerId { node: node.node, process: ProcessId::DRIVER };
        let processes =
            Vec::from_iter((seat == DRIVER_SEAT).then(|| Process::driver(driver, scenario.driver)));
        self.machines.insert(
            at,
            Machine { snapshot: Snapshot::new(config), processes, heard: self.news.len(), kill_all_at: None },
        );
        let founders = scenario.seats.chars().map(|seat| head::member(head::founder(seat), scenario));
        let roster = founders.chain(self.news.iter().flat_map(|news| news.members(scenario))).collect();
        self.tell(at, head::update(roster));
    }

    fn exit(&mut self, at: usize, process: ProcessId, exit: Exit) {
        let claimed = self.machines[at].process(process).turnstile;
        self.machines[at].processes.retain(|each| each.id.process != process);
        self.tell(at, Event::Exited { process, exit, claimed });
    }

    fn tell(&mut self, at: usize, event: Event) {
        self.take(at, self.machines[at].snapshot.handle(event));
    }

    /// Moves a node on and carries out its effects. Workers start, and turnstiles close, at once.
    fn take(&mut self, at: usize, step: &'static Step) {
        let (mut step, mut answers) = (step, VecDeque::new());
        loop {
            match step {
                Step::Panicked(why) => return self.broken_assertion = Some(why),
                Step::Taken { next, effects } => {
                    self.machines[at].snapshot = next;
                    answers.extend(effects.iter().filter_map(|effect| self.carry_out(at, effect)));
                }
            }
            let Some(answer) = answers.pop_front() else { return };
            step = self.machines[at].snapshot.handle(answer);
        }
    }

    fn carry_out(&mut self, at: usize, effect: &'static Effect) -> Option<Event> {
        let machine = &mut self.machines[at];
        match *effect {
            Effect::Send { from, to, ref messages } => {
                let link = (from, to.incarnation);
                let end = self.in_flight.partition_point(|batch| batch.link <= link);
                self.in_flight.insert(end, Batch { link, messages });
            }
            Effect::ToHead(ToHead::Applied | ToHead::Demand(_)) => {}
            Effect::ToHead(ToHead::Hello(ref hello)) => self.news.push(News::Back(hello.me.peer.incarnation)),
            Effect::Reply(process, ref reply) => machine.find(process)?.hear(reply.clone()),
            Effect::KillAllAt(time) => machine.kill_all_at = time,
            Effect::Kill(process) => machine.find(process)?.doom(),
            Effect::Spawn(process, _) => {
                machine.processes.push(Process::worker(OwnerId { node: machine.id().node, process }));
                return Some(Event::Spawned(process));
            }
            Effect::Revoke { process, turn } => {
                return Some(Event::Revoked { process, claimed: machine.find(process)?.revoke(turn) });
            }
            Effect::Joined(_) | Effect::Forget(_) => {}
            _ => unreachable!("{effect:?} has no stand-in"),
        }
        None
    }

    fn position(&self, node: Incarnation) -> Option<usize> {
        self.machines.iter().position(|machine| machine.id() == node)
    }
}

impl Machine {
    pub fn id(&self) -> Incarnation {
        self.snapshot.node.incarnation()
    }

    /// Returns whether the kernel has killed every worker, when this much time has passed since the core last ran.
    fn run_kill_timer(&mut self, passed: Duration) -> bool {
        let has_fired = self.kill_all_at.is_some_and(|time| time <= self.snapshot.now + passed);
        for worker in self.processes.iter_mut().filter(|it| has_fired && it.id.process != ProcessId::DRIVER) {
            worker.doom();
            worker.writing = None;
        }
        has_fired
    }

    fn find(&mut self, id: ProcessId) -> Option<&mut Process> {
        self.processes.iter_mut().find(|process| process.id.process == id)
    }

    fn process(&mut self, id: ProcessId) -> &mut Process {
        self.find(id).expect("it has not exited")
    }
}

impl fmt::Debug for World {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "slack: {:?}, broken assertion: {:?}", self.slack, self.broken_assertion)?;
        for machine in &self.machines {
            writeln!(f, "{:x} has {:?}", machine.id().node.0, machine.snapshot.node.leftovers())?;
            for process in &machine.processes {
                process
                    .threads
                    .iter()
                    .try_for_each(|thread| writeln!(f, "  {}: {thread:?}", process.id.process.0))?;
            }
        }
        Ok(())
    }
}
