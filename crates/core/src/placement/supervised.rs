//! The [supervised](Supervision) attempts that this node has outstanding, and when it let each begin.
//!
//! A runner starts none without leave. So if it fails, this node knows whether the attempt can have been the cause.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::policy::{OutageId, Strike};
use crate::timing::PING_AFTER;
use crate::{AttemptId, Message, NodeId, Supervision, Time};

#[derive(Clone, Debug, Default)]
pub(crate) struct Supervised(BTreeMap<(NodeId, AttemptId), Attempt>);

#[derive(Clone, Copy, Debug)]
struct Attempt {
    supervision: Supervision,
    began: Option<Time>,
    /// When its function was called, if its worker first had to start or to import.
    called: Option<Time>,
}

impl Supervised {
    pub fn on_sent(&mut self, node: NodeId, attempt: AttemptId, supervision: Supervision) {
        self.0.insert((node, attempt), Attempt { supervision, began: None, called: None });
    }

    pub fn on_prepared(&mut self, node: NodeId, attempt: AttemptId, cx: &mut Context) {
        match self.0.get_mut(&(node, attempt)) {
            Some(Attempt { began: began @ None, .. }) => {
                *began = Some(cx.now);
                cx.send(node, Message::Begin(attempt));
            }
            Some(Attempt { called, .. }) => *called = Some(cx.now),
            None => {}
        }
    }

    pub fn on_ended(&mut self, node: NodeId, attempt: AttemptId, cx: &mut Context) {
        if self.0.remove(&(node, attempt)).is_some_and(|it| it.isolated_until().is_some()) {
            cx.send(node, Message::EndIsolation(attempt));
        }
    }

    pub fn on_lost(&mut self, node: NodeId) {
        self.0.retain(|&(runner, _), _| runner != node);
    }

    /// The nodes that are running an isolated attempt, and nothing else that is new.
    pub fn isolating(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let isolated = self.0.iter().filter(move |(_, it)| it.isolated_until().is_some_and(|end| now < end));
        isolated.map(|(&(node, _), _)| node)
    }

    /// What a node's outage means for one of its attempts. `None` if that had not begun.
    pub fn strike(&self, node: NodeId, attempt: AttemptId, outage: OutageId, cx: &Context) -> Option<Strike> {
        let unsupervised = Strike::new(outage, node, Some(attempt));
        let Some(attempt) = self.0.get(&(node, attempt)) else { return Some(unsupervised) };
        let began = attempt.began?;
        // The node was down at the latest when it left a ping unanswered.
        let unanswered_for = cx.suspicion.silence(node, cx.now).saturating_sub(PING_AFTER);
        let length = (cx.now - began).saturating_sub(unanswered_for);
        let was_isolated = attempt.isolated_until().is_some_and(|end| began + length < end);
        let start_up = attempt.called.map_or(Duration::ZERO, |called| called - began);
        Some(Strike { length: Some(length), start_up, was_isolated, ..unsupervised })
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}

impl Attempt {
    fn isolated_until(&self) -> Option<Time> {
        let Supervision::Isolated(isolation) = self.supervision else { return None };
        Some(self.began? + isolation.lasts())
    }
}
