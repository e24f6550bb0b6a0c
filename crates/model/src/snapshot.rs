//! One state of one real node, and what each input turns it into.
//!
//! A cluster has far more states than any of its nodes. So equal snapshots are one object, which lasts as
//! long as the process, and the core runs once for each snapshot and input.
//!
//! The clock stands still, so that no two states differ only by when things happened. A tick needs no
//! time to pass, which it does only in a leap of the whole slack, or in the fixed steps of an outage.

use std::hash::{Hash, Hasher};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tenure_core::timing::SLACK;
use tenure_core::{Effect, Event, Message, Node, NodeConfig, Time};

use crate::fingerprint::fingerprint;

static SNAPSHOTS: LazyLock<Mutex<FxHashMap<u128, &'static Snapshot>>> = LazyLock::new(Mutex::default);

pub struct Snapshot {
    pub node: Node,
    pub now: Time,
    fingerprint: u128,
    after_events: RwLock<FxHashMap<(Duration, Option<Event>), &'static Step>>,
    after_tick: OnceLock<Option<&'static Step>>,
    after_leap: OnceLock<Option<&'static Step>>,
}

pub enum Step {
    Taken { next: &'static Snapshot, effects: Vec<Effect> },
    Panicked(String),
}

impl Snapshot {
    pub fn new(config: NodeConfig) -> &'static Self {
        Self::of(Node::new(config, Time::default()), Time::default())
    }

    pub fn handle(&self, event: Event) -> &'static Step {
        self.advance(Duration::ZERO, Some(event))
    }

    /// The clock moves on, and the event comes before the next poll.
    pub fn advance(&self, by: Duration, event: Option<Event>) -> &'static Step {
        let (input, now) = ((by, event), self.now + by);
        if let Some(step) = self.after_events.read().get(&input) {
            return step;
        }
        let step = self.step(now, |node| input.1.iter().for_each(|event| node.handle(now, event.clone())));
        self.after_events.write().entry(input).or_insert(step)
    }

    /// `None` if a tick would change nothing.
    pub fn tick(&self) -> Option<&'static Step> {
        *self.after_tick.get_or_init(|| match self.step(self.now, Node::tick) {
            Step::Taken { next, effects } if *next == self && effects.is_empty() => None,
            step => Some(step),
        })
    }

    /// The slack runs out. `None` if that would end no hold and kill no worker that a tick would not.
    pub fn leap(&self) -> Option<&'static Step> {
        let outcome = |now| {
            let mut node = self.node.clone();
            node.tick();
            let kills = settle(&mut node, now).iter().filter(|it| matches!(it, Effect::Kill(_))).count();
            (kills, node.leftovers())
        };
        *self.after_leap.get_or_init(|| {
            let is_idle = catch_unwind(AssertUnwindSafe(|| outcome(self.now + SLACK) == outcome(self.now)));
            (!is_idle.unwrap_or(false)).then(|| self.step(self.now + SLACK, |_| ()))
        })
    }

    fn step(&self, now: Time, input: impl FnOnce(&mut Node)) -> &'static Step {
        let taken = catch_unwind(AssertUnwindSafe(|| {
            let mut node = self.node.clone();
            input(&mut node);
            let effects = settle(&mut node, now);
            node.validate();
            Step::Taken { next: Self::of(node, now), effects }
        }));
        Box::leak(Box::new(taken.unwrap_or_else(|panic| {
            let fixed = panic.downcast_ref::<&str>().map(|&text| text.to_owned());
            Step::Panicked(fixed.or_else(|| panic.downcast_ref().cloned()).unwrap_or_default())
        })))
    }

    fn of(node: Node, now: Time) -> &'static Self {
        let fingerprint = fingerprint(&node);
        SNAPSHOTS.lock().entry(fingerprint).or_insert_with(|| {
            let (after_events, after_tick, after_leap) = Default::default();
            Box::leak(Box::new(Self { node, now, fingerprint, after_events, after_tick, after_leap }))
        })
    }
}

/// Polls until the node has no more to do at this time.
fn settle(node: &mut Node, now: Time) -> Vec<Effect> {
    let mut effects = Vec::new();
    while node.poll(now, &mut effects) <= now {}
    effects.retain_mut(|effect| {
        let Effect::Send { messages, .. } = effect else { return true };
        messages.retain(is_carried);
        !messages.is_empty()
    });
    effects
}

/// Reports of load only steer tasks to less busy nodes. Here each task's place is given, and never full.
fn is_carried(message: &Message) -> bool {
    let follows = matches!(message, Message::Run(attempt) if attempt.follows.is_some());
    assert!(!follows, "the fingerprint leaves out what a follower would read");
    !matches!(message, Message::Load { .. })
}

impl PartialEq for Snapshot {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
    }
}

impl Hash for Snapshot {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.fingerprint.hash(hasher);
    }
}
