//! The runners that this node has seen die or fall silent, and how much running time they did so in.
//!
//! That gives the *background rate* of outages, against which [`strikes`](super::strikes) weighs those that hit one
//! task. An outage counts from the first suspicion, whether or not the node speaks again before its verdict.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::membership::Suspicion;
use crate::timing::PRESUME_LOST_AFTER;
use crate::{Member, NodeId, Profile, Time, Verdict};

const MOST_REMEMBERED: usize = 1024;

/// Later outages have higher ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OutageId(u64);

#[derive(Clone, Debug, Default)]
pub(crate) struct Outages {
    log: BTreeMap<OutageId, Outage>,
    /// Those that have had no verdict.
    open: BTreeMap<NodeId, OutageId>,
    reported: BTreeMap<NodeId, OutageId>,
    last_id: OutageId,
    /// The running time of all nodes until `counted_to`, apart from any that was spent on isolated attempts.
    node_seconds: f64,
    counted_to: Time,
    /// How many nodes have been adding to that since.
    nodes: usize,
    last_join: Time,
}

#[derive(Clone, Debug)]
pub(super) struct Outage {
    pub node: NodeId,
    pub at: Time,
    pub node_seconds_before: f64,
    /// The node has had its verdict, or has long been silent with no head to give one.
    pub is_confirmed: bool,
    /// When the node spoke again, if that was before its verdict.
    pub recovered_at: Option<Time>,
    /// The node was running an isolated attempt, or a task that has since been found to bring nodes down.
    pub has_other_cause: bool,
    /// The node has come back, and says that it was only cut off.
    pub is_excused: bool,
    pub profile: Option<Arc<Profile>>,
    pub verdict: Option<Verdict>,
}

impl Outages {
    pub fn on_suspected(&mut self, node: NodeId, now: Time) -> OutageId {
        self.withdraw(node);
        let id = self.add(node, now);
        self.open.insert(node, id);
        id
    }

    pub fn on_runner_joined(&mut self, now: Time) {
        self.last_join = now;
    }

    /// Whether some suspect has not been heard since the latest runner joined, which may be the same machine after a restart.
    pub fn may_count_a_machine_twice(&self, suspicion: &Suspicion, now: Time) -> bool {
        self.open.keys().any(|&node| suspicion.silence(node, now) >= now - self.last_join)
    }

    /// Another node says that this one has failed. That is no part of the background rate, since this node sees the
    /// outage for itself too if it was real.
    pub fn on_reported(&mut self, node: NodeId, now: Time) -> OutageId {
        if let Some(id) = self.reported.get(&node).filter(|id| self.log.contains_key(id)) {
            return *id;
        }
        let id = self.add(node, now);
        self.log.entry(id).and_modify(|outage| (outage.is_confirmed, outage.has_other_cause) = (true, true));
        self.reported.retain(|_, id| self.log.contains_key(id));
        self.reported.insert(node, id);
        id
    }

    fn add(&mut self, node: NodeId, now: Time) -> OutageId {
        self.last_id.0 += 1;
        let node_seconds_before = self.node_seconds(now);
        let (is_confirmed, recovered_at, has_other_cause, is_excused, profile) = Default::default();
        let outage = Outage {
            node,
            at: now,
            node_seconds_before,
            is_confirmed,
            recovered_at,
            has_other_cause,
            is_excused,
            profile,
            verdict: None,
        };
        self.log.insert(self.last_id, outage);
        if self.log.len() > MOST_REMEMBERED {
            self.log.pop_first();
        }
        self.last_id
    }

    pub fn on_verdict(&mut self, node: NodeId, now: Time) -> OutageId {
        let id = self.open.get(&node).copied().unwrap_or_else(|| self.on_suspected(node, now));
        self.open.remove(&node);
        self.log.entry(id).and_modify(|outage| outage.is_confirmed = true);
        id
    }

    /// Whether the node has come back from a silence within this long.
    pub fn has_just_recovered(&self, node: NodeId, within: Duration, now: Time) -> bool {
        let latest = self.log.values().rfind(|outage| outage.node == node);
        latest.and_then(|outage| outage.recovered_at).is_some_and(|at| now - at < within)
    }

    pub fn on_recovered(&mut self, node: NodeId, now: Time) {
        if let Some(id) = self.open.remove(&node) {
            self.log.entry(id).and_modify(|it| (it.is_confirmed, it.recovered_at) = (false, Some(now)));
        }
    }

    /// The node's silence is no longer a sign of anything.
    pub fn withdraw(&mut self, node: NodeId) {
        if let Some(id) = self.open.remove(&node) {
            self.log.remove(&id);
        }
    }

    pub fn describe(&mut self, id: OutageId, line: &Member) {
        self.log.entry(id).and_modify(|it| (it.profile, it.verdict) = (line.profile.clone(), line.verdict));
    }

    /// The node's latest verdict was for a cut.
    pub fn excuse(&mut self, node: NodeId) {
        let reported = self.reported.get(&node);
        let is_its = |(id, outage): &(&OutageId, &mut Outage)| {
            outage.node == node && outage.is_confirmed && Some(*id) != reported
        };
        if let Some((_, outage)) = self.log.iter_mut().rev().find(is_its) {
            outage.is_excused = true;
        }
    }

    /// Leaves an outage out of the background rate.
    pub fn explain(&mut self, id: OutageId) {
        self.log.entry(id).and_modify(|outage| outage.has_other_cause = true);
    }

    /// `runners` counts the suspects, but not the nodes that are running isolated attempts.
    pub fn tick(&mut self, runners: usize, suspicion: &Suspicion, now: Time) {
        (self.node_seconds, self.counted_to) = (self.node_seconds(now), now);
        self.nodes = runners.saturating_sub(self.open.len());
        if self.open.is_empty() {
            return;
        }
        // A head that has lost half of its members gives no verdicts, and one task may be the reason.
        let missing: Vec<_> = suspicion.missing_for(PRESUME_LOST_AFTER, now).collect();
        for (node, &id) in &self.open {
            let is_confirmed = missing.contains(node) && !suspicion.is_fleet_overloaded(now);
            self.log.entry(id).and_modify(|outage| outage.is_confirmed = is_confirmed);
        }
    }

    pub(super) fn get(&self, id: OutageId) -> Option<&Outage> {
        self.log.get(&id)
    }

    pub(super) fn latest_first(&self) -> impl Iterator<Item = (OutageId, &Outage)> {
        self.log.iter().rev().map(|(&id, outage)| (id, outage))
    }

    /// For a time in the future, it assumes that no node comes or goes.
    pub(super) fn node_seconds(&self, at: Time) -> f64 {
        self.node_seconds + self.nodes as f64 * (at - self.counted_to).as_secs_f64()
    }
}
