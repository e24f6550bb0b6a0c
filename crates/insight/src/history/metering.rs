//! The CPU and GPU seconds that a job is billed, and the hours in which they count. It is part of the stored format.
//!
//! Seconds count in the hour in which a head first saves them. So an hour that has passed never changes, and no second
//! is in two bills, whether the job later ends, is taken for lost, or comes back.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tenure_core::Part;

pub const SECONDS_IN_AN_HOUR: u64 = 3600;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Metering {
    /// The job's totals so far, for each hour in which they rose. An hour is named by its start, in seconds since 1970.
    hours: BTreeMap<u64, Seconds>,
    /// The totals of each part, so that any head can tell new work from what has been counted.
    #[serde(default, rename = "nodes", skip_serializing_if = "BTreeMap::is_empty")]
    parts: BTreeMap<String, Seconds>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seconds {
    pub cpu: f64,
    pub gpu: f64,
}

impl Metering {
    pub fn is_empty(&self) -> bool {
        self.hours.is_empty()
    }

    /// Every figure is a running total, so merging the same ones twice changes nothing.
    pub fn merge(&mut self, other: Self) {
        other.hours.into_iter().for_each(|(hour, total)| self.hours.entry(hour).or_default().raise(total));
        other.parts.into_iter().for_each(|(part, total)| self.parts.entry(part).or_default().raise(total));
    }

    pub fn on_part_total(&mut self, Part { node, number }: Part, total: Seconds) {
        if total != Seconds::default() {
            self.parts.entry(format!("{node}-{number}")).or_default().raise(total);
        }
    }

    /// Counts what no hour has yet in the hour of `now`. A record that format 3 has spooled has only a total.
    pub fn count(&mut self, total_without_parts: Seconds, now: f64) {
        let mut total = self.parts.values().copied().reduce(Seconds::plus).unwrap_or(total_without_parts);
        let mut counted = Seconds::default();
        self.hours.values().for_each(|&each| counted.raise(each));
        total.raise(counted);
        if self.is_empty() || total != counted {
            // The last head's clock may have been ahead of this one's.
            self.hours
                .insert(self.last_hour().max(now as u64 / SECONDS_IN_AN_HOUR * SECONDS_IN_AN_HOUR), total);
        }
    }

    pub fn without_parts(&self) -> Self {
        Self { hours: self.hours.clone(), parts: BTreeMap::new() }
    }

    /// The start of the last hour that has any seconds, or zero.
    pub fn last_hour(&self) -> u64 {
        self.hours.keys().next_back().copied().unwrap_or_default()
    }

    /// What counts in each hour.
    pub fn by_hour(&self) -> impl Iterator<Item = (u64, Seconds)> {
        self.hours.iter().scan(Seconds::default(), |counted, (&hour, &total)| {
            let before = *counted;
            counted.raise(total);
            Some((hour, Seconds { cpu: counted.cpu - before.cpu, gpu: counted.gpu - before.gpu }))
        })
    }
}

impl Seconds {
    pub fn plus(self, other: Self) -> Self {
        Self { cpu: self.cpu + other.cpu, gpu: self.gpu + other.gpu }
    }

    fn raise(&mut self, to: Self) {
        *self = Self { cpu: self.cpu.max(to.cpu), gpu: self.gpu.max(to.gpu) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cpu(cpu: f64) -> Seconds {
        Seconds { cpu, gpu: 0.0 }
    }

    #[test]
    fn a_job_that_comes_back_adds_only_its_new_seconds_to_a_later_hour() {
        let mut metering = Metering::default();
        for (total, now) in [(1.0, 10.0), (5.0, 3599.0), (5.0, 3600.0), (2.0, 7200.0), (8.0, 11_000.0)] {
            metering.count(cpu(total), now);
        }
        assert_eq!(Vec::from_iter(metering.by_hour()), [(0, cpu(5.0)), (10_800, cpu(3.0))]);
    }

    #[test]
    fn a_new_head_adds_to_the_work_of_nodes_that_died_before_it() {
        let (mut old, mut new) = (Metering::default(), Metering::default());
        let [dead, alive] = [1, 2].map(|it| Part { node: tenure_core::NodeId(it), number: 1 });
        old.on_part_total(dead, cpu(100.0));
        old.on_part_total(alive, cpu(1.0));
        old.count(cpu(101.0), 0.0);
        new.on_part_total(alive, cpu(4.0));
        new.merge(old);
        new.count(cpu(101.0), 3600.0);
        assert_eq!(Vec::from_iter(new.by_hour()), [(0, cpu(101.0)), (3600, cpu(3.0))]);
    }
}
