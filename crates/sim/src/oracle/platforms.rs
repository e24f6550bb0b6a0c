//! A rebuild fails for want of a kind of platform only once every node of that kind which fits it has been lost.

use std::time::Duration;

use tenure_core::{NodeId, Platform};

use super::{Call, Oracle};
use crate::env::Env;

/// A node of the right kind may take this long to restart, from its verdict.
const RESTART_GRACE: Duration = Duration::from_secs(15);

impl Oracle {
    /// Whether the task has given different values on one kind of platform.
    pub(super) fn has_differed_on_one_platform(&self, call: &Call) -> bool {
        let kind = |node| self.history.plan_of(node).platform;
        self.disagreements(call).any(|(one, other)| kind(one) == kind(other))
    }

    /// The pairs of nodes, in both orders, on which the task has given different values.
    fn disagreements(&self, call: &Call) -> impl Iterator<Item = (NodeId, NodeId)> {
        let makers = &self.results[&call.id.first_output()].makers;
        makers.iter().flat_map(move |&(one, digest)| {
            makers.iter().filter(move |other| other.1 != digest).map(move |&(other, _)| (one, other))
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
                && !was_lost(node)
        };
        has_differed && !self.history.plans.keys().any(could_have_run_it)
    }

    /// Whether the task, or an ancestor, has made a value on another kind of platform than this node's.
    pub(super) fn prefers_another_platform(&self, call: &Call, node: NodeId) -> bool {
        let kind = |node| self.history.plan_of(node).platform;
        let family = std::iter::once(call).chain(self.ancestors(call));
        family
            .flat_map(|it| &self.results[&it.id.first_output()].makers)
            .any(|&(maker, _)| kind(maker) != kind(node))
    }
}
