//! The cluster, its faults, and the phases of a run.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::*;

use crate::history::History;
use crate::shell::{Action, Machine, Transfer};

/// It stands for the head in routes and in troubles.
pub const HEAD: NodeId = NodeId(0);

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// No provisional error is shown this long after the last fault has ended.
const ERRORS_PASS_WITHIN: Duration = Duration::from_secs(3);
const HEARS_NOBODY_AFTER: Duration = Duration::from_secs(2);
const GOES_WITHIN: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Faults {
    /// Only pauses and cuts that end before any verdict. Nor do the programs kill anything.
    Short,
    Any,
}

#[derive(Debug)]
pub enum Trouble {
    /// Its workers run on.
    Paused(NodeId),
    /// These reach only each other.
    Apart(BTreeSet<NodeId>),
}

pub struct World {
    pub now: Time,
    pub rng: Rng,
    pub history: History,
    pub faults: Faults,
    pub is_working: bool,
    pub is_traced: bool,
    pub head: Head,
    pub head_due: Time,
    /// The head's disk.
    pub saved: Vec<RosterRecord>,
    pub machines: BTreeMap<NodeId, Machine>,
    /// The nodes that have crashed, each with whether its port refuses calls.
    pub crashed: BTreeMap<NodeId, bool>,
    pub crashed_as: Vec<tenure_core::Incarnation>,
    pub agenda: BTreeMap<(Time, u64), Action>,
    /// What is on its way from one place to another, in order.
    pub routes: BTreeMap<(NodeId, NodeId), VecDeque<Action>>,
    pub transfers: BTreeMap<TransferId, Transfer>,
    /// Numbers actions, nodes, connections and transfers.
    pub serial: u64,
    /// When the head, or a node with CPUs, last answered each node.
    pub answered_at: BTreeMap<NodeId, Time>,
    /// When each had last gone without such an answer for [`HEARS_NOBODY_AFTER`].
    heard_nobody_at: BTreeMap<NodeId, Time>,
    /// When the head last said that it gives no verdicts, as after it has heard too few members.
    pub verdicts_withheld_at: Option<Time>,
    troubles: Vec<(Trouble, Range<Time>)>,
}

impl World {
    pub fn new(seed: u64, faults: Faults) -> Self {
        let (now, history, machines, crashed, agenda, routes, transfers, troubles) = Default::default();
        let (origin, host) = (Origin::Founder, [127, 0, 0, 0].into());
        let mut world = Self {
            head: Head::new(
                HeadConfig { origin, term: TermId(1), host, remembrance: timing::REMEMBRANCE },
                now,
            ),
            rng: Rng::with_seed(seed),
            is_traced: std::env::var_os("ACTOR_TRACE").is_some(),
            is_working: true,
            head_due: now,
            saved: Vec::new(),
            serial: 0,
            now,
            history,
            faults,
            machines,
            crashed,
            crashed_as: Vec::new(),
            agenda,
            routes,
            transfers,
            answered_at: BTreeMap::new(),
            heard_nobody_at: BTreeMap::new(),
            verdicts_withheld_at: None,
            troubles,
        };
        let drivers_cpus = if world.rng.u8(..4) == 0 { 4 } else { 0 };
        for (cpus, has_driver) in [(4, false), (4, false), (4, false), (0, true), (drivers_cpus, true)] {
            world.start_node(cpus, has_driver);
        }
        world
    }

    pub fn work_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            let least_ms = if self.faults == Faults::Short { 8_000 } else { 1_000 };
            let calm_ms = self.rng.u64(least_ms..20_000);
            self.pass(Duration::from_millis(calm_ms));
            self.strike();
        }
    }

    /// Once the faults are over, every call must end. The programs then drop their handles, and nothing may be left.
    pub fn finish(&mut self) {
        self.is_working = false;
        let healed = self.troubles.iter().map(|(_, during)| during.end).max().unwrap_or_default();
        self.pass(healed - self.now);
        let is_idle = |it: &Machine| it.processes.values().all(|process| process.is_idle());
        self.within(Duration::from_secs(400), "the programs to end", |world| {
            world.machines.values().all(is_idle)
        });
        self.within(GOES_WITHIN, "the actors to go", |it| {
            it.history.actors.values().all(|it| it.process.is_none())
        });
        // What a silent driver may want again is kept for an hour.
        if self.history.condemned.is_empty() {
            let is_tidy = |it: &Machine| it.core.leftovers().is_empty();
            self.within(GOES_WITHIN * 2, "the tables to empty", |world| world.machines.values().all(is_tidy));
        }
    }

    fn within(&mut self, limit: Duration, what: &str, has_happened: impl Fn(&Self) -> bool) {
        let end = self.now + limit;
        while !has_happened(self) {
            if self.now >= end {
                let left: Vec<_> = self.machines.iter().map(|(id, it)| (id, it.core.leftovers())).collect();
                panic!("waited in vain for {what}: {:?}, {left:?}", self.history.unanswered);
            }
            self.pass(CHECK_EVERY);
        }
    }

    fn pass(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            let next_check = end.min(self.now + CHECK_EVERY);
            while let Some(entry) = self.agenda.first_entry().filter(|it| it.key().0 <= next_check) {
                let ((time, _), action) = entry.remove_entry();
                self.now = time;
                self.act(action);
            }
            self.now = next_check;
            self.note_who_hears_nobody();
            self.check();
        }
        self.machines.values().for_each(|it| it.core.validate());
    }

    fn note_who_hears_nobody(&mut self) {
        let unanswered = self.answered_at.iter().filter(|&(_, &at)| self.now - at >= HEARS_NOBODY_AFTER);
        self.heard_nobody_at.extend(unanswered.map(|(&node, _)| (node, self.now)));
    }

    /// A crash ends as a fault with its verdict, and not with one on an earlier incarnation.
    fn check_errors_have_passed(&self) {
        let crashes = self.crashed_as.iter().map(|dead| {
            let mut verdicts = self.history.verdicts.iter();
            let verdict = verdicts.rfind(|(it, _)| it.node == dead.node && it.number >= dead.number);
            verdict.map_or(self.now, |(_, &at)| at)
        });
        let healed =
            self.troubles.iter().map(|(_, during)| during.end).chain(crashes).max().unwrap_or_default();
        let shown = self.history.provisional_error_at;
        assert!(
            shown.is_none_or(|at| at <= healed + ERRORS_PASS_WITHIN),
            "an error at {shown:?} outlives {healed:?}"
        );
    }

    fn check(&self) {
        self.check_errors_have_passed();
        self.history.check_waits(self.now, |caller, owner, lender, since| {
            let driver = self.machines[&caller.node].processes[&caller.process].job.id.driver();
            // A job waits for its own driver.
            let other = if owner == driver { driver } else { caller.node };
            let is_out_of_reach = |other| {
                self.crashed.contains_key(&other)
                    || (other != caller.node && self.history.expelled.contains(&caller))
                    || self
                        .troubles
                        .iter()
                        .any(|(it, during)| during.end > since && it.parts(caller.node, other))
            };
            // No result is ready until the owners of the handles inside have listed its own.
            let is_known_dead = |node| {
                let mut verdicts = self.history.verdicts.iter().filter(|(it, _)| it.node == node);
                self.crashed.contains_key(&node)
                    && verdicts.next_back().is_some_and(|(_, &at)| at < since)
                    && !is_out_of_reach(HEAD)
            };
            // Only a verdict or the end of a lease ends a worker's call, and a driver that hears nobody waits.
            let must_wait = if caller.process == ProcessId::DRIVER {
                self.heard_nobody_at.get(&caller.node).is_some_and(|&at| at > since)
            } else {
                let mut troubles = self.troubles.iter();
                self.verdicts_withheld_at.is_some_and(|at| at > since)
                    || troubles.any(|(it, during)| during.end > since && it.parts(caller.node, HEAD))
            };
            must_wait
                || is_out_of_reach(other)
                || lender.is_some_and(|it| is_out_of_reach(it) && !is_known_dead(it))
        });
    }

    /// When the way between two places will next be clear, unless it is now.
    pub fn blocked_until(&self, from: NodeId, to: NodeId) -> Option<Time> {
        let current =
            self.troubles.iter().filter(|(it, during)| during.contains(&self.now) && it.parts(from, to));
        current.map(|(_, during)| during.end).max()
    }

    fn strike(&mut self) {
        let places: Vec<_> = self.machines.keys().copied().chain([HEAD]).collect();
        let node = places[self.rng.usize(..places.len() - 1)];
        let is_short = self.faults == Faults::Short;
        let longest_ms = if is_short || self.rng.u8(..3) == 0 { 4_000 } else { 40_000 };
        let during = self.now..self.now + Duration::from_millis(self.rng.u64(..longest_ms));
        if !is_short && self.rng.u8(..5) == 0 {
            self.add_trouble(Trouble::Paused(HEAD), self.now..self.now + Duration::from_secs(45));
        }
        if !is_short && self.rng.u8(..8) == 0 {
            self.restart_head();
        }
        match self.rng.u8(..if is_short { 4 } else { 8 }) {
            0..2 => self.add_trouble(Trouble::Paused(node), during),
            2..4 => {
                let side = [node].into_iter().chain(self.rng.choice(places).filter(|_| self.rng.bool()));
                let side = side.collect();
                self.add_trouble(Trouble::Apart(side), during);
            }
            4..6 => {
                let workers = self.machines[&node].workers();
                for process in workers.into_iter().filter(|_| self.rng.bool()).collect::<Vec<_>>() {
                    self.end_process(OwnerId { node, process }, Exit::Signal(11));
                }
            }
            _ => {
                let is_plain = self.rng.bool();
                self.crash_node(node, is_plain);
            }
        }
    }

    /// The nodes find that their connections are silent, and dial again.
    fn restart_head(&mut self) {
        self.add_trouble(Trouble::Paused(HEAD), self.now..self.now + Duration::from_secs(1));
        let (origin, term) = (Origin::Successor(self.saved.clone()), TermId(self.serial as u32));
        let (host, remembrance) = ([127, 0, 0, 0].into(), timing::REMEMBRANCE);
        self.head = Head::new(HeadConfig { origin, term, host, remembrance }, self.now);
        self.history.count("head restarted");
    }

    fn add_trouble(&mut self, trouble: Trouble, during: Range<Time>) {
        self.trace(HEAD, format_args!("FAULT {trouble:?} until {:?}", during.end));
        self.troubles.push((trouble, during));
    }

    pub fn trace(&self, place: NodeId, what: std::fmt::Arguments) {
        if self.is_traced {
            println!("{:10.6} {} {what}", self.now.micros as f64 / 1e6, place.0);
        }
    }
}

impl Trouble {
    fn parts(&self, one: NodeId, other: NodeId) -> bool {
        match self {
            Self::Paused(node) => [one, other].contains(node),
            Self::Apart(side) => side.contains(&one) != side.contains(&other),
        }
    }
}
