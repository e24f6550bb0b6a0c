//! How fast each source delivers, and whether one is far slower than the rest.
//!
//! A slow download does not say which end is slow. So a source is measured only against the other sources that
//! this node has lately read from. If this node's own link is slow, or the whole network, none stands out.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::timing::{FAR_SLOWER, HICCUP, STALL_PATIENCE};
use crate::wire::prorate;
use crate::{NodeId, Time, UNREPORTED_BYTES};

/// How many idle sources are remembered, to compare others with.
const REMEMBERED: usize = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct Meters {
    busy: BTreeMap<NodeId, Stretch>,
    /// The latest last.
    past: Vec<(NodeId, Rate)>,
    /// The last source that was left after a long wait, and how long it has been waited for since it last delivered.
    /// Without that, each of the values that are stranded there would seem only a moment away.
    fruitless: Option<(NodeId, Duration)>,
}

/// A time for which a source has had downloads without a break.
#[derive(Clone, Copy, Debug)]
struct Stretch {
    since: Time,
    delivered: u64,
    owed: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rate {
    bytes: u64,
    took: Duration,
}

impl Rate {
    /// With nothing delivered yet, the best guess is as long again.
    pub fn time_for(self, bytes: u64) -> Duration {
        if self.bytes == 0 { self.took } else { prorate(self.took, bytes, self.bytes) }
    }

    /// For a source that crawls: whether that has gone on for too long to be the passing load of a sound cluster.
    pub fn is_stuck(self) -> bool {
        self.took >= STALL_PATIENCE
    }

    /// Adds a later sample, beside which the earlier count for no more than a hiccup's worth.
    fn then(self, later: Self) -> Self {
        let weight = HICCUP.div_duration_f64(self.took.max(HICCUP));
        Self {
            bytes: (self.bytes as f64 * weight) as u64 + later.bytes,
            took: self.took.min(HICCUP) + later.took,
        }
    }
}

impl Stretch {
    fn rate(&self, now: Time) -> Rate {
        Rate { bytes: self.delivered, took: now - self.since }
    }
}

impl Meters {
    pub fn on_asked(&mut self, source: NodeId, bytes: u64, now: Time) {
        self.busy.entry(source).or_insert(Stretch { since: now, delivered: 0, owed: 0 }).owed += bytes;
    }

    pub fn on_delivered(&mut self, source: NodeId, bytes: u64, now: Time) {
        let Some(stretch) = self.busy.get_mut(&source) else { return };
        self.fruitless.take_if(|(node, _)| *node == source);
        stretch.delivered += bytes;
        stretch.owed -= bytes;
        if stretch.owed == 0 {
            let rate = stretch.rate(now);
            self.busy.remove(&source);
            self.remember(source, rate);
        }
    }

    /// These bytes will not come.
    pub fn on_broken(&mut self, source: NodeId, bytes: u64, now: Time) {
        let Some(stretch) = self.busy.get_mut(&source) else { return };
        stretch.owed -= bytes;
        if stretch.owed == 0 {
            let rate = stretch.rate(now);
            self.busy.remove(&source);
            if rate.bytes == 0 && rate.took >= HICCUP {
                self.fruitless = Some((source, self.with_earlier_waits(source, rate).took));
            }
        }
    }

    /// The sources that are far slower than the others, each with its rate.
    pub fn crawling(&mut self, now: Time) -> Vec<(NodeId, Rate)> {
        let long = self.busy.iter().filter(|(_, stretch)| now - stretch.since >= HICCUP);
        let mut crawling = Vec::new();
        for (source, stretch) in long.map(|(&source, &stretch)| (source, stretch)).collect::<Vec<_>>() {
            let (rate, usual) = (stretch.rate(now), self.usual(source));
            let allowed =
                |bytes| usual.map_or(Duration::MAX, |usual| usual.time_for(bytes).saturating_mul(FAR_SLOWER));
            if rate.bytes > 0 && rate.took <= allowed(rate.bytes) {
                // It is keeping up, which must not hide its slowing down later.
                self.busy.insert(source, Stretch { since: now, delivered: 0, ..stretch });
                self.remember(source, rate);
            } else if rate.took - HICCUP > allowed(rate.bytes + stretch.owed.min(UNREPORTED_BYTES)) {
                crawling.push((source, self.with_earlier_waits(source, rate)));
            }
        }
        let others = self.past.iter().filter(|(node, _)| crawling.iter().all(|(source, _)| source != node));
        if crawling.len() > others.count() { Vec::new() } else { crawling }
    }

    /// A source that has delivered nothing for a while, if there has been no other to compare it with.
    pub fn only_source(&self, now: Time) -> Option<(NodeId, Rate)> {
        let (&source, stretch) = self.busy.first_key_value().filter(|_| self.busy.len() == 1)?;
        let is_only = self.past.iter().all(|(node, _)| *node == source);
        (is_only && stretch.delivered == 0 && now - stretch.since >= HICCUP)
            .then(|| (source, stretch.rate(now)))
    }

    /// Whether other sources would have delivered these bytes many times over during a wait for this one.
    pub fn is_far_too_long(&self, wait: Duration, source: NodeId, bytes: u64) -> bool {
        wait >= HICCUP
            && self.usual(source).is_some_and(|usual| wait > usual.time_for(bytes).saturating_mul(FAR_SLOWER))
    }

    fn with_earlier_waits(&self, source: NodeId, rate: Rate) -> Rate {
        let earlier = self.fruitless.filter(|(node, _)| *node == source);
        Rate { took: rate.took + earlier.map_or(Duration::ZERO, |(_, wait)| wait), ..rate }
    }

    /// The rate that three in four of the other sources have reached.
    fn usual(&self, source: NodeId) -> Option<Rate> {
        let others = self.past.iter().filter(|(node, rate)| *node != source && rate.bytes > 0);
        let mut rates: Vec<_> = others.map(|(_, rate)| *rate).collect();
        rates.sort_by_key(|rate| rate.time_for(UNREPORTED_BYTES));
        rates.get(rates.len() * 3 / 4).copied()
    }

    fn remember(&mut self, source: NodeId, rate: Rate) {
        let earlier = self.past.iter().position(|(node, _)| *node == source).map(|at| self.past.remove(at).1);
        if self.past.len() == REMEMBERED {
            self.past.remove(0);
        }
        self.past.push((source, earlier.unwrap_or_default().then(rate)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at_ms;

    const MIB: u64 = 1 << 20;

    /// Sources 1 and 2 have each delivered a MiB in this long.
    fn after_reads_of(took_ms: u64) -> Meters {
        let mut meters = Meters::default();
        for source in [NodeId(1), NodeId(2)] {
            meters.on_asked(source, MIB, at_ms(0));
            meters.on_delivered(source, MIB, at_ms(took_ms));
        }
        meters
    }

    /// Which of these sources crawl, if each has owed a MiB for two seconds.
    fn crawling(mut meters: Meters, sources: &[u64]) -> Vec<u64> {
        sources.iter().for_each(|&source| meters.on_asked(NodeId(source), MIB, at_ms(10_000)));
        meters.crawling(at_ms(12_000)).into_iter().map(|(source, _)| source.0).collect()
    }

    #[test]
    fn a_source_crawls_only_beside_others_that_are_far_faster() {
        assert_eq!(crawling(after_reads_of(1), &[3]), [3]);
        assert_eq!(crawling(after_reads_of(500), &[3]), []);
        assert_eq!(crawling(Meters::default(), &[3]), []);
    }

    #[test]
    fn when_most_sources_slow_down_at_once_none_is_blamed() {
        assert_eq!(crawling(after_reads_of(1), &[1, 2, 3]), []);
    }

    #[test]
    fn a_fast_start_does_not_hide_a_slow_end() {
        let mut meters = after_reads_of(1);
        meters.on_asked(NodeId(3), 1001 * MIB, at_ms(0));
        meters.on_delivered(NodeId(3), 1000 * MIB, at_ms(1000));
        assert!(meters.crawling(at_ms(1000)).is_empty());
        assert_eq!(meters.crawling(at_ms(2100)).len(), 1);
    }
}
