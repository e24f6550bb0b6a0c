//! Places the tasks for which a program has named a node.

use std::ops::ControlFlow;

use super::Scheduler;
use super::rounds::constrained;
use crate::policy::ready::ReadyTask;
use crate::policy::runner_state::{Request, RunnerState};
use crate::{NodeAffinity, NodeId, Template};

impl Scheduler {
    /// Whether the node runs tasks, is staying, and could run this one if it had nothing else to do.
    pub fn can_run_on(&self, node: NodeId, template: &Template) -> bool {
        self.fleet.runner(node).is_some_and(|runner| runner.profile.resources.can_run(&template.needs))
    }

    /// Whether some live node, which need not have room now, could run the task and may do so.
    pub(super) fn has_node_for(
        &self,
        template: &Template,
        is_eligible: impl Fn(&RunnerState) -> bool,
    ) -> bool {
        match template.required_node() {
            Some(node) => self.can_run_on(node, template) && self.fleet.runner(node).is_some_and(is_eligible),
            None => self.fleet.can_run(&template.needs, is_eligible),
        }
    }

    /// Whether some node that answers would fit the task, if it were empty.
    pub fn could_place(&self, template: &Template) -> bool {
        self.has_node_for(template, RunnerState::is_usable)
    }

    /// Breaks with the task's node, or with `None` while it waits for that. Continues if any node will do.
    ///
    /// A required node is chosen even if it cannot run the task, whose owner then fails it.
    pub(super) fn choose_by_affinity(&self, task: &ReadyTask) -> ControlFlow<Option<NodeId>> {
        let ReadyTask { ticket, template, constraints, .. } = task;
        let Some(NodeAffinity { node, is_soft }) = template.node_affinity else {
            return ControlFlow::Continue(());
        };
        let runner = self.fleet.runner(node).filter(|_| self.can_run_on(node, template));
        if is_soft && (constraints.is_some() || !runner.is_some_and(|it| it.is_well_for(template.job.id))) {
            return ControlFlow::Continue(());
        }
        let claim = self.claim_of(template);
        let request = Request {
            inherits_resources: ticket.rank.inherits_resources,
            ..constrained(template, &claim, None, &self.failures, &self.stragglers.times)
        };
        ControlFlow::Break(runner.is_none_or(|it| it.has_room(request)).then_some(node))
    }
}
