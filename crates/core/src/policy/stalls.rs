//! Nodes that are so slow that nothing of theirs ends, and that `paces` would therefore judge too late.
//!
//! An attempt that is far behind its kind may simply be long, and would be as long anywhere. So a node is
//! stalled only if nothing speaks for it, and much against:
//!
//! - every lane that is running there has lasted ten times the longest of its kind of late, and twice the longest ever;
//! - since they fell behind it has ended nothing, while other nodes have ended tasks of those kinds;
//! - two are running, or else the node has never been timed;
//! - few other nodes are in the same state, or half-way to it.

use std::time::Duration;

use super::fleet::Fleet;
use super::paces::{Estimates, fade, late_after_us, very_late_after_us};
use super::seat::Seat;
use crate::lanes::{Lane, Lanes, Outstanding, Turn};
use crate::{NodeId, TemplateId, Time};

/// For each node that is called stalled, this many attempts must have shown how long the kind takes.
const PRECEDENTS: u64 = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Stalls {
    kinds: Estimates<Record>,
}

/// Of all the attempts of one template, even those that had to load its code.
#[derive(Clone, Copy, Debug)]
struct Record {
    count: u64,
    mean_us: u64,
    /// The longest run of late.
    peak_us: u64,
    /// With the waits for inputs and a worker.
    longest: Duration,
    last_ended: Time,
}

impl Record {
    /// An attempt that has lasted longer than this is far behind.
    fn limit(&self) -> Duration {
        Duration::from_micros(very_late_after_us(self.peak_us)).max(2 * self.longest)
    }
}

impl Stalls {
    pub fn on_returned(&mut self, turn: Turn, ran_us: u64, now: Time) {
        let Some(lasted) = turn.lasted else { return };
        let lasted = lasted.max(Duration::from_micros(ran_us));
        let record = self
            .kinds
            .of(turn.template, Record { count: 0, mean_us: 0, peak_us: 0, longest: lasted, last_ended: now });
        record.count += 1;
        let weight = record.count.min(32);
        record.mean_us = ((weight - 1) * record.mean_us + ran_us) / weight;
        record.peak_us = fade(record.peak_us).max(ran_us);
        (record.longest, record.last_ended) = (record.longest.max(lasted), now);
    }

    pub fn mean(&self, template: TemplateId) -> Option<Duration> {
        self.kinds.get(template).map(|record| Duration::from_micros(record.mean_us))
    }

    /// The stalled nodes that are not yet known to be slow.
    pub fn find(&self, outstanding: &Outstanding, fleet: &Fleet, now: Time) -> Vec<NodeId> {
        let behind = outstanding.iter().filter_map(|(&node, lanes)| {
            let precedents = lanes.running().try_fold(u64::MAX, |least, lane| {
                Some(least.min(self.far_behind(lane, lanes.progressed, now)?.count))
            });
            Some((node, precedents?, fleet.seat(node).filter(|seat| !seat.has_excuse())?, lanes))
        });
        let behind: Vec<_> = behind.collect();
        if behind.is_empty() || self.nearly_behind(outstanding, fleet, now) > fleet.most_laggards() {
            return Vec::new();
        }
        let stalled = behind.iter().filter(|(_, precedents, seat, lanes)| {
            *precedents >= PRECEDENTS * behind.len() as u64 && !seat.is_slow() && has_witnesses(seat, lanes)
        });
        stalled.map(|(node, ..)| *node).collect()
    }

    /// When all nodes slow down at once, a few still pass the limit a moment before the rest.
    fn nearly_behind(&self, outstanding: &Outstanding, fleet: &Fleet, now: Time) -> usize {
        let is_near = |&Lane { front: (template, since), .. }: &Lane| {
            self.kinds.get(template).is_some_and(|record| now - since > record.limit() / 2)
        };
        let unexcused = |node| fleet.seat(node).is_some_and(|seat| !seat.has_excuse());
        outstanding.iter().filter(|(node, lanes)| unexcused(**node) && lanes.running().all(is_near)).count()
    }

    /// The record of the lane's kind, if the lane is far behind that. Its node last ended something at `progressed`.
    fn far_behind(&self, lane: &Lane, progressed: Time, now: Time) -> Option<&Record> {
        let (template, since) = lane.front;
        let record = self.kinds.get(template)?;
        let was_late_by_then = progressed - since > Duration::from_micros(late_after_us(record.mean_us));
        (now - since > record.limit() && !was_late_by_then && record.last_ended > since.max(progressed))
            .then_some(record)
    }
}

/// A task that is behind for the second time is long, and is no witness.
fn has_witnesses(seat: &Seat, lanes: &Lanes) -> bool {
    let needed = if seat.has_been_timed { 2 } else { 1 };
    lanes.running().count() >= needed && lanes.running().all(|lane| !lane.is_second)
}
