//! A rebuild fails for want of a kind of platform only once every node of that kind which fits it has been lost.

use std::time::Duration;

use tenure_core::{NodeId, Platform, Time};

use super::{Call, Oracle};
use crate::env::Env;
use crate::troubles::Site;

/// A node of the right kind may take this long to restart, from its verdict.
const RESTART_GRACE: Duration = Duration::from_secs(15);

/// With no fault in the way, every member has heard of a node's return within this long.
const NEWS_TAKES: Duration = Duration::from_secs(5);

impl Oracle {
    /// Whether the task has given different values on one kind of platform.
    pub(super) fn has_differed_on_one_platform(&self, call: &Call) -> bool {
        let kind = |node| self.history.plan_of(node).platform;
        self.disagreements(call).any(|(one, other)| kind(one) == kind(other))
    }

    /// The pairs of nodes, in both orders, on which the task has given different values.
    fn disagreements(&self, call: &Call) -> impl Iterator<Item = (NodeId, NodeId)> {
        let entries = self.with_originals(call.first_value()).filter_map(|it| self.results.get(&it));
        let makers = entries.flat_map(|entry| &entry.makers);
        makers.clone().flat_map(move |&(one, digest)| {
            makers.clone().filter(move |other| other.1 != digest).map(move |&(other, _)| (one, other))
        })
    }

    pub(super) fn has_lost_its_platform(
        &self,
        call: &Call,
        made_on: &Platform,
        ran_on: &Platform,
        env: &Env,
    ) -> bool {
        let is_of = |node, platform: &Platform| self.history.plan_of(node).platform.describe() == *platform;
        let was_lost =
            |node| self.history.first_declared_at(node).is_some_and(|at| at + RESTART_GRACE <= env.now());
        let has_differed = self
            .disagreements(call)
            .any(|(first, last)| is_of(first, made_on) && was_lost(first) && is_of(last, ran_on));
        let could_have_run_it = |&node: &NodeId| {
            let plan = self.history.plan_of(node);
            is_of(node, made_on)
                && plan.resources.can_run(&call.task.needs)
                && plan.store_bytes >= self.largest_value(call)
                && self.history.was_described(node, call.id.owner.node, call.submitted)
                && (!was_lost(node) || self.was_back_for(call, node, env))
        };
        has_differed && !self.history.plans.keys().any(could_have_run_it)
    }

    /// Whether the node had come back from its verdict well before the task last began, and has been well since.
    fn was_back_for(&self, call: &Call, node: NodeId, env: &Env) -> bool {
        let sites = [Site::Head, Site::Node(node), Site::Node(call.id.owner.node)];
        let attempts = call.attempts.borrow();
        let asked = attempts.sent.last().map(|sent| sent.at).min(attempts.runs.last().map(|run| run.began));
        let back =
            self.history.outlawed_until(node).filter(|&back| Some(back) >= self.history.declared_at(node));
        !self.history.stopped.contains_key(&node)
            && back
                .is_some_and(|back| Some(back.max(env.troubles.hindered_until(&sites)) + NEWS_TAKES) < asked)
    }

    /// Whether an ancestor is running again after making a value, and the task's parent is on another kind than this node.
    pub(super) fn inherits_another_platform(&self, call: &Call, idle: NodeId) -> bool {
        let kind = |node| self.history.plan_of(node).platform;
        let wanted = kind(call.id.owner.node);
        wanted != kind(idle)
            && self
                .history
                .plans
                .values()
                .any(|it| it.platform == wanted && it.resources.can_run(&call.task.needs))
            && self.ancestors(call).any(|it| !self.results[&it.first_value()].makers.is_empty())
    }

    /// Whether the task has made its value on another kind of platform than this node's, and a better node is left:
    /// one of that kind, or any of a third kind if this node's has given a different value.
    pub(super) fn prefers_another_platform(&self, call: &Call, idle: NodeId, since: Time) -> bool {
        let kind = |node| self.history.plan_of(node).platform;
        let entry = &self.results[&call.first_value()];
        let wanted = entry.handed_out.filter(|_| call.task.verify);
        let is_own_kind = |node| {
            let mut makers = entry.makers.iter().filter(|it| wanted.is_none_or(|digest| digest == it.1));
            makers.any(|&(maker, _)| kind(maker) == kind(node))
        };
        let is_ruled_out = self.disagreements(call).any(|(one, _)| kind(one) == kind(idle));
        let is_left = |node| {
            self.history.declared_at(node).is_none_or(|at| at + RESTART_GRACE > since)
                || self.history.outlawed_until(node).is_some()
        };
        self.history.plans.iter().any(|(&node, plan)| {
            kind(node) != kind(idle)
                && (is_own_kind(node) || is_ruled_out)
                && plan.resources.can_run(&call.task.needs)
                && is_left(node)
        })
    }
}
