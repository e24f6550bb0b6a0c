//! How long tasks take, and which nodes take far longer over them than the rest do.
//!
//! One long task says nothing against its node, since tasks vary. A run of them does, if each was long for
//! its kind, and twice as long as any that other nodes have lately run, while they finished that kind on time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::timing::{FAR_SLOWER, HICCUP};
use crate::{Map, NodeId, TemplateId, Time};

const ESTIMATES_LIMIT: usize = 4096;

/// An attempt is late if it takes this many times the mean, and the noise of a busy machine besides.
const LATE_FACTOR: u64 = 3;
const NOISE_US: u64 = 10_000;

/// What a late attempt adds to its node's score. One that is on time takes one off.
const LATE_SCORE: u8 = 2;
const VERY_LATE_SCORE: u8 = 4;
const SLOW_SCORE: u8 = 8;
const SCORE_LIMIT: u8 = 16;

/// A slow node gets little work with which to clear its name, so its score lapses.
pub(super) const SCORE_LASTS: Duration = Duration::from_secs(20);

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
    /// The last attempt that was on time: its node, its end and how long it took.
    last_on_time: (NodeId, Time, Duration),
    /// The node of the last attempt that was not on time.
    last_over: Option<NodeId>,
    /// The longest runs of late, on two different nodes, the longer first. They fade with every attempt.
    peaks: [(NodeId, u64); 2],
}

impl Paces {
    pub fn lane_us(&self, template: TemplateId) -> Option<u64> {
        self.lane_us.get(template).copied()
    }

    /// A first lane that happens to be short must not open the window wide, so the mean starts high.
    pub fn on_lane(&mut self, template: TemplateId, ran_us: u64, at_first_us: u64) {
        let mean = self.lane_us.of(template, ran_us.max(at_first_us));
        *mean = (7 * *mean + ran_us) / 8;
    }

    /// Returns whether the node is slow. `others_are_idle` is asked only about an attempt that is very late.
    pub fn on_attempt(
        &mut self,
        node: NodeId,
        template: TemplateId,
        ran_us: u64,
        took_us: u64,
        now: Time,
        others_are_idle: impl FnOnce() -> bool,
    ) -> bool {
        let at_first = Usual {
            mean_us: took_us,
            last_on_time: (node, now, Duration::ZERO),
            last_over: None,
            peaks: [(node, 0); 2],
        };
        let usual = self.attempts.of(template, at_first);
        let penalty = usual.judge(node, took_us, now, others_are_idle);
        let score = self.scores.get(&node).map_or(0, |(score, _)| *score);
        // Two slow nodes must not excuse each other.
        if score < SLOW_SCORE / 2 {
            usual.note_run(node, ran_us);
        }
        match penalty.map_or(score.saturating_sub(1), |penalty| SCORE_LIMIT.min(score + penalty)) {
            0 if score == 0 => false,
            0 => {
                self.forget(node);
                false
            }
            score => {
                self.scores.insert(node, (score, now));
                score >= SLOW_SCORE
            }
        }
    }

    /// An attempt that is no fair sample says nothing against its node, but still shows how long its kind can run.
    pub fn on_untimed_attempt(&mut self, node: NodeId, template: TemplateId, ran_us: u64) {
        if let Some(usual) = self.attempts.0.get_mut(&template).filter(|_| !self.scores.contains_key(&node)) {
            usual.note_run(node, ran_us);
        }
    }

    /// Takes a node to be slow on other evidence than its attempts' ends.
    pub fn condemn(&mut self, node: NodeId, now: Time) {
        self.scores.insert(node, (SLOW_SCORE, now));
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

impl Usual {
    /// What the attempt adds to its node's score, if it is late.
    fn judge(
        &mut self,
        node: NodeId,
        took_us: u64,
        now: Time,
        others_are_idle: impl FnOnce() -> bool,
    ) -> Option<u8> {
        let took = Duration::from_micros(took_us);
        let limit_us = late_after_us(self.mean_us);
        let is_very_late = took_us > very_late_after_us(self.mean_us);
        self.mean_us = (31 * self.mean_us + took_us.min(limit_us)) / 32;
        if took_us <= limit_us {
            self.last_on_time = (node, now, took);
            return None;
        }
        let (other, ended, other_took) = self.last_on_time;
        // At the end of a job the others have nothing left to be on time with.
        let is_alone =
            self.last_over.replace(node).is_none_or(|last| last == node) && is_very_late && others_are_idle();
        // One that began before this did may have ended just as every node slowed down.
        let was_overtaken = now - ended + other_took <= took;
        let is_late = other != node && (is_alone || was_overtaken);
        let stands_out = self.peaks.iter().all(|&(other, peak_us)| other == node || took_us > 2 * peak_us);
        is_late.then_some(match (stands_out, is_very_late) {
            (false, _) => 0,
            (true, false) => LATE_SCORE,
            (true, true) => VERY_LATE_SCORE,
        })
    }

    fn note_run(&mut self, node: NodeId, ran_us: u64) {
        self.peaks = self.peaks.map(|(node, peak_us)| (node, fade(peak_us)));
        let rival = &mut self.peaks[usize::from(self.peaks[0].0 != node)];
        if ran_us > rival.1 {
            *rival = (node, ran_us);
        }
        if self.peaks[1].1 > self.peaks[0].1 {
            self.peaks.swap(0, 1);
        }
    }
}

/// What is left of a peak after one more attempt. It lasts about as long as a sample does in a mean.
pub(super) fn fade(peak_us: u64) -> u64 {
    peak_us - peak_us / 32
}

pub(super) fn late_after_us(mean_us: u64) -> u64 {
    LATE_FACTOR * mean_us + NOISE_US
}

pub(super) fn very_late_after_us(mean_us: u64) -> u64 {
    u64::from(FAR_SLOWER) * mean_us + HICCUP.as_micros() as u64
}

/// One for each template. They start again when there are too many.
#[derive(Clone, Debug)]
pub(super) struct Estimates<T>(Map<TemplateId, T>);

impl<T> Default for Estimates<T> {
    fn default() -> Self {
        Self(Map::default())
    }
}

impl<T> Estimates<T> {
    pub fn get(&self, template: TemplateId) -> Option<&T> {
        self.0.get(&template)
    }

    pub fn of(&mut self, template: TemplateId, at_first: T) -> &mut T {
        if self.0.len() >= ESTIMATES_LIMIT {
            self.0.clear();
        }
        self.0.entry(template).or_insert(at_first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at_ms;

    const KIND: TemplateId = TemplateId(0);
    const NODES: [NodeId; 2] = [NodeId(1), NodeId(2)];

    /// Once a second, each node ends an attempt that took it this long.
    fn run(paces: &mut Paces, seconds: std::ops::Range<u64>, took_ms: [u64; 2]) {
        for second in seconds {
            for (node, took_ms) in NODES.into_iter().zip(took_ms) {
                paces.on_attempt(node, KIND, took_ms * 1000, took_ms * 1000, at_ms(second * 1000), || false);
            }
        }
    }

    #[test]
    fn one_long_attempt_says_nothing_against_a_node_but_a_run_of_them_does() {
        let mut paces = Paces::default();
        run(&mut paces, 0..1, [10, 500]);
        assert_eq!(paces.slow().count(), 0);
        run(&mut paces, 1..8, [10, 500]);
        assert_eq!(paces.slow().collect::<Vec<_>>(), [NODES[1]]);
    }

    #[test]
    fn no_node_is_slow_when_the_tasks_grow_longer_on_all() {
        let mut paces = Paces::default();
        run(&mut paces, 0..8, [10, 10]);
        run(&mut paces, 8..16, [500, 500]);
        assert_eq!(paces.slow().count(), 0);
    }

    #[test]
    fn a_slow_node_clears_its_name_by_being_on_time_or_by_waiting() {
        let mut paces = Paces::default();
        run(&mut paces, 0..8, [10, 500]);
        assert_eq!(paces.clone().lapse(at_ms(8000) + SCORE_LASTS), [NODES[1]]);
        run(&mut paces, 8..24, [10, 10]);
        assert_eq!(paces.slow().count(), 0);
    }
}
