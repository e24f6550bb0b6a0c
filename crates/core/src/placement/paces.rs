//! How long tasks take, and which nodes take far longer over them than the rest do.
//!
//! One long task says nothing against its node, since tasks vary. A run of them does, if each was long for
//! its kind while other nodes finished that kind on time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Map, NodeId, TemplateId, Time};

const ESTIMATES_LIMIT: usize = 4096;

/// An attempt is late if it takes this many times the mean, and the noise of a busy machine besides.
const LATE_FACTOR: u64 = 3;
const NOISE_US: u64 = 10_000;

/// A late attempt adds one to its node's score, and any other takes one off.
const SLOW_SCORE: u8 = 4;
const SCORE_LIMIT: u8 = 12;

/// A slow node gets little work with which to clear its name, so its score lapses.
const SCORE_LASTS: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default)]
pub(super) struct Paces {
    /// Of a lane that begins with each template.
    lane_us: Estimates<u64>,
    attempts: Estimates<Usual>,
    /// Only those above zero, each with when it last changed.
    scores: BTreeMap<NodeId, (u8, Time)>,
}

#[derive(Clone, Copy, Debug)]
struct Usual {
    mean_us: u64,
    last_on_time: (NodeId, Time),
}

impl Paces {
    pub fn lane_us(&self, template: TemplateId) -> Option<u64> {
        self.lane_us.0.get(&template).copied()
    }

    /// A first lane that happens to be short must not open the window wide, so the mean starts high.
    pub fn on_lane(&mut self, template: TemplateId, ran_us: u64, at_first_us: u64) {
        let mean = self.lane_us.of(template, ran_us.max(at_first_us));
        *mean = (7 * *mean + ran_us) / 8;
    }

    /// Returns whether the node is slow.
    pub fn on_attempt(&mut self, node: NodeId, template: TemplateId, took_us: u64, now: Time) -> bool {
        let usual = self.attempts.of(template, Usual { mean_us: took_us, last_on_time: (node, now) });
        let limit_us = LATE_FACTOR * usual.mean_us + NOISE_US;
        usual.mean_us = (31 * usual.mean_us + took_us.min(limit_us)) / 32;
        if took_us <= limit_us {
            usual.last_on_time = (node, now);
        }
        let (other, when) = usual.last_on_time;
        let is_late = other != node && now - when <= Duration::from_micros(took_us);
        let score = self.scores.get(&node).map_or(0, |(score, _)| *score);
        match if is_late { SCORE_LIMIT.min(score + 1) } else { score.saturating_sub(1) } {
            0 if score == 0 => false,
            0 => self.scores.remove(&node).is_none(),
            score => {
                self.scores.insert(node, (score, now));
                score >= SLOW_SCORE
            }
        }
    }

    pub fn slow(&self) -> impl Iterator<Item = NodeId> {
        self.scores.iter().filter(|(_, (score, _))| *score >= SLOW_SCORE).map(|(&node, _)| node)
    }

    /// Returns the nodes whose scores have lapsed.
    pub fn lapse(&mut self, now: Time) -> Vec<NodeId> {
        let lapsed = self.scores.iter().filter(|(_, (_, since))| now - *since >= SCORE_LASTS);
        let lapsed: Vec<_> = lapsed.map(|(&node, _)| node).collect();
        lapsed.iter().for_each(|&node| self.forget(node));
        lapsed
    }

    pub fn forget(&mut self, node: NodeId) {
        self.scores.remove(&node);
    }
}

/// One for each template. They start again when there are too many.
#[derive(Clone, Debug)]
struct Estimates<T>(Map<TemplateId, T>);

impl<T> Default for Estimates<T> {
    fn default() -> Self {
        Self(Map::default())
    }
}

impl<T> Estimates<T> {
    fn of(&mut self, template: TemplateId, at_first: T) -> &mut T {
        if self.0.len() >= ESTIMATES_LIMIT {
            self.0.clear();
        }
        self.0.entry(template).or_insert(at_first)
    }
}
