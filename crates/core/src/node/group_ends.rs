//! A pool's `shutdown` waits for its workers to exit.
//!
//! The waiting process's node asks again at every tick, and the workers' node keeps nothing, so no lost message matters.

use super::Node;
use crate::timing::PRESUME_LOST_AFTER;
use crate::{Message, NodeId, ProcessId, Reply, RequestId, WorkerGroup};

#[derive(Clone, Copy, Debug)]
pub(super) struct GroupWait {
    pub process: ProcessId,
    pub request: RequestId,
    pub runner: NodeId,
    pub group: WorkerGroup,
}

impl Node {
    pub(super) fn on_is_group_gone(&mut self, asker: NodeId, group: WorkerGroup) {
        if self.runner.end_group(group) {
            // An idle node's next tick may be a heartbeat away.
            self.runner.retire_dismissed(&mut self.services.cx);
        } else {
            self.services.cx.send(asker, Message::GroupGone(group));
        }
    }

    pub(super) fn on_group_gone(&mut self, runner: NodeId, group: WorkerGroup) {
        self.end_group_waits(|wait, _| (wait.runner, wait.group) == (runner, group));
    }

    pub(super) fn review_group_waits(&mut self) {
        if self.group_waits.is_empty() {
            return;
        }
        // With no head there is no verdict, so a node is given up on when a read from it would be.
        let cx = &self.services.cx;
        let missing: Vec<_> = cx.suspicion.missing_for(PRESUME_LOST_AFTER, cx.now).collect();
        self.end_group_waits(|wait, is_runner_alive| !is_runner_alive || missing.contains(&wait.runner));
        for wait in &self.group_waits {
            self.services.cx.expect(wait.runner);
            self.services.cx.send(wait.runner, Message::IsGroupGone(wait.group));
        }
    }

    fn end_group_waits(&mut self, is_over: impl Fn(&GroupWait, bool) -> bool) {
        let cx = &mut self.services.cx;
        self.group_waits.retain(|wait| {
            if self.owners.of_running(wait.process).is_none() {
                return false;
            }
            let is_over = is_over(wait, wait.runner == cx.me.node || cx.roster.peer(wait.runner).is_some());
            if is_over {
                cx.reply(wait.process, Reply::Waited { request: wait.request, ready: Vec::new() });
            }
            !is_over
        });
    }
}
