//! Which peers have been silent while something was expected of them.
//!
//! A suspect's work is run elsewhere and its copies are passed over, which costs only time if the guess
//! is wrong. Any message clears it. A node with no business with a peer sends it nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::timing::{PING_AFTER, SUSPECT_AFTER, VERDICT_AFTER};
use crate::{NodeId, Time};

#[derive(Clone, Debug, Default)]
pub(crate) struct Suspicion {
    watches: BTreeMap<NodeId, Watch>,
    /// Until then, an answer may be waiting unread, so a peer has as long as the head would give it.
    lenient_until: Time,
}

#[derive(Clone, Debug)]
struct Watch {
    since: Time,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Waiting,
    Pinged,
    Suspected,
}

/// The peers whose silence has just grown long enough for something to be done.
#[derive(Debug, Default)]
pub(crate) struct Overdue {
    pub to_ping: Vec<NodeId>,
    pub suspected: Vec<NodeId>,
}

impl Suspicion {
    pub fn expect(&mut self, node: NodeId, now: Time) {
        self.watches.entry(node).or_insert(Watch { since: now, stage: Stage::Waiting });
    }

    /// Stops watching, because the node has spoken or died. Returns whether it was a suspect.
    pub fn clear(&mut self, node: NodeId) -> bool {
        self.watches.remove(&node).is_some_and(|watch| watch.stage == Stage::Suspected)
    }

    /// Stops watching a node that has shown life in some other way, unless a ping is already on its way.
    pub fn reassure(&mut self, node: NodeId) {
        if self.watches.get(&node).is_some_and(|watch| watch.stage == Stage::Waiting) {
            self.watches.remove(&node);
        }
    }

    /// Suspects it without waiting. Returns whether that is new.
    pub fn suspect(&mut self, node: NodeId, now: Time) -> bool {
        let watch = self.watches.entry(node).or_insert(Watch { since: now, stage: Stage::Waiting });
        std::mem::replace(&mut watch.stage, Stage::Suspected) != Stage::Suspected
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.watches.get(&node).is_some_and(|watch| watch.stage == Stage::Suspected)
    }

    pub fn suspects(&self) -> impl Iterator<Item = NodeId> {
        self.watches.iter().filter(|(_, watch)| watch.stage == Stage::Suspected).map(|(&node, _)| node)
    }

    /// How long the node has been silent while something was expected of it.
    pub fn silence(&self, node: NodeId, now: Time) -> Duration {
        self.watches.get(&node).map_or(Duration::ZERO, |watch| now - watch.since)
    }

    pub fn silent_for(&self, span: Duration, now: Time) -> impl Iterator<Item = NodeId> {
        self.watches.iter().filter(move |(_, watch)| now - watch.since >= span).map(|(&node, _)| node)
    }

    /// This node was not listening for a while, so that time counts against nobody.
    pub fn excuse(&mut self, pause: Duration, now: Time) {
        for watch in self.watches.values_mut() {
            watch.since = now.min(watch.since + pause);
        }
    }

    pub fn on_backlog(&mut self, now: Time) {
        self.lenient_until = now + SUSPECT_AFTER;
    }

    pub fn tick(&mut self, now: Time) -> Overdue {
        let patience = if now < self.lenient_until { VERDICT_AFTER } else { SUSPECT_AFTER };
        let mut overdue = Overdue::default();
        for (&node, watch) in &mut self.watches {
            match watch.stage {
                Stage::Waiting if now - watch.since >= PING_AFTER => {
                    // However late the ping is, it gets its full time to be answered.
                    watch.since = watch.since + (now - watch.since - PING_AFTER);
                    watch.stage = Stage::Pinged;
                    overdue.to_ping.push(node);
                }
                Stage::Pinged if now - watch.since >= patience => {
                    watch.stage = Stage::Suspected;
                    overdue.suspected.push(node);
                }
                _ => {}
            }
        }
        overdue
    }

    pub fn is_watching(&self) -> bool {
        !self.watches.is_empty()
    }
}
