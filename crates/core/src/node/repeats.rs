//! Before a driver leaves, it waits for the [repeats](crate::owner) of tasks that have succeeded.
//!
//! Its leaving kills the job's workers, and a repeat that has reopened its task's file would leave that half written.
//! **Only this node and those that have reported repeats are asked**, so a job that met no fault leaves at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Node;
use crate::context::Context;
use crate::timing::VERDICT_AFTER;
use crate::{AttemptId, JobId, Message, NodeId, RequestId, Stop, Time};

/// The descendants of a try that raised may never end, and their functions' times are known only to their owners.
const DESCENDANTS_AWAITED_FOR: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Default)]
pub(super) struct Repeats {
    /// The nodes that this node's driver must hear from before it leaves.
    submitters: BTreeSet<NodeId>,
    request: Option<RequestId>,
    /// For each driver that is leaving, the repeats that this node has sent out, and until when each is waited for.
    awaited: BTreeMap<NodeId, Vec<(NodeId, AttemptId, Time)>>,
}

impl Repeats {
    pub fn note(&mut self, submitter: NodeId) {
        if self.request.is_none() {
            self.submitters.insert(submitter);
        }
    }

    pub fn on_leaving(&mut self, request: RequestId, cx: &mut Context) {
        self.submitters.retain(|&node| cx.roster.peer(node).is_some());
        self.submitters.insert(cx.me.node);
        self.submitters.iter().for_each(|&node| cx.send(node, Message::FinishRepeats));
        self.request = Some(request);
    }

    pub fn on_finished(&mut self, submitter: NodeId) {
        self.submitters.remove(&submitter);
    }
}

impl Node {
    pub(super) fn on_finish_repeats(&mut self, driver: NodeId) {
        let (job, mut awaited) = (JobId::of_driver(driver), Vec::new());
        let services = &mut self.services;
        for (runner, attempt, task) in services.placement.attempts() {
            let Some(owner) = self.owners.get_mut(task.owner).filter(|it| it.job() == job) else { continue };
            if let Some(patience) = owner.finish_repeat(task.seq, attempt, &services.placement.policy) {
                services.cx.send(runner, Message::Stop { attempt, how: Stop::IfQueued });
                awaited.push((runner, attempt, services.cx.now + patience));
            }
        }
        for (runner, attempt, task) in services.placement.repeated_attempts() {
            if self.owners.job_of(task.owner.process) == Some(job) {
                awaited.push((runner, attempt, services.cx.now + DESCENDANTS_AWAITED_FOR));
            }
        }
        self.repeats.awaited.insert(driver, awaited);
    }

    pub(super) fn review_repeats(&mut self) {
        let (cx, placement) = (&mut self.services.cx, &self.services.placement);
        self.repeats.awaited.retain(|&driver, attempts| {
            attempts.retain(|&(runner, attempt, until)| {
                cx.now < until && placement.is_unfinished(runner, attempt) && is_in_reach(runner, cx)
            });
            if attempts.is_empty() {
                cx.send(driver, Message::RepeatsFinished);
            }
            !attempts.is_empty()
        });
        self.route_signals();
        let Some(request) = self.repeats.request else { return };
        self.repeats.submitters.retain(|&node| is_in_reach(node, &mut self.services.cx));
        if self.repeats.submitters.is_empty() {
            self.repeats.request = None;
            self.winding_up.on_leaving(request, &mut self.services.cx);
            self.route_signals();
        }
    }
}

/// A driver that is cut off suspects nobody, so silence is counted too.
pub(super) fn is_in_reach(node: NodeId, cx: &mut Context) -> bool {
    node == cx.me.node || {
        cx.expect(node);
        cx.roster.peer(node).is_some()
            && !cx.suspicion.is_suspect(node)
            && cx.suspicion.silence(node, cx.now) < VERDICT_AFTER
    }
}
