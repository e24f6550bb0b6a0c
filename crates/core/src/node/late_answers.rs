//! What a node does while an owner's node is slow to answer it, perhaps because a link has a backlog.
//!
//! Pings overtake a backlog, so that node does not seem silent. Two promises must not wait for the backlog either, so each has
//! an [urgent](Message::is_urgent) message: a read hears of its owner's death in time, and a `Hold` does not miss the slack.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Node;
use crate::services::Services;
use crate::{Message, NodeId, OwnerId, ProcessId, ResultId, Time};

/// An answer is late once it has been awaited at two reviews in a row. Both fit well within the promises' 10 s.
const REVIEW_EVERY: Duration = Duration::from_secs(2);

/// Only so many of the oldest holds are named, or the urgent messages could leave a slow link no time for the rest.
const MOST_LATE_HOLDS: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(super) struct LateAnswers {
    next_review: Time,
    /// The nodes that were awaited at the last review.
    awaited: BTreeSet<NodeId>,
}

impl Node {
    /// Call it on every tick.
    pub(super) fn review_late_answers(&mut self) {
        let (Services { cx, borrows, locator, .. }, state) = (&mut self.services, &mut self.late_answers);
        if cx.now < state.next_review {
            return;
        }
        state.next_review = cx.now + REVIEW_EVERY;
        let before =
            std::mem::replace(&mut state.awaited, locator.awaited().chain(borrows.awaited()).collect());
        for &node in before.intersection(&state.awaited) {
            // A silent node would only have these pile up. The head answers for it.
            if node == cx.me.node || cx.roster.peer(node).is_none() || cx.suspicion.is_suspect(node) {
                continue;
            }
            let holds: Vec<_> = borrows.unanswered_holds(node).take(MOST_LATE_HOLDS).collect();
            let owners = locator.owners_awaited_on(node).chain(holds.iter().map(|it| it.owner));
            let workers: BTreeSet<_> =
                owners.map(|it| it.process).filter(|&it| it != ProcessId::DRIVER).collect();
            if !workers.is_empty() {
                cx.send(node, Message::AskIfDead(workers.into_iter().collect()));
            }
            if !holds.is_empty() {
                cx.send(node, Message::HoldsAreLate(holds));
            }
        }
    }

    pub(super) fn on_ask_if_dead(&mut self, from: NodeId, mut workers: Vec<ProcessId>) {
        let node = self.services.cx.me.node;
        workers.retain(|&process| self.owners.get(OwnerId { node, process }).is_none());
        if !workers.is_empty() {
            self.services.cx.send(from, Message::AreDead(workers));
        }
    }

    /// The news has come ahead of their node's answers, or by way of the head.
    pub(super) fn on_owners_dead(&mut self, dead: Vec<OwnerId>) {
        self.services.borrows.on_owners_dead(&dead, &mut self.services.cx);
        self.services.locator.on_owners_dead(dead, &mut self.services.cx)
    }

    /// It does not list the sender, since an earlier `Release` may be in the same backlog.
    pub(super) fn on_holds_late(&mut self, mut results: Vec<ResultId>) {
        results.sort_unstable();
        for of_owner in results.chunk_by(|one, other| one.owner == other.owner) {
            if let Some(owner) = self.owners.get_mut(of_owner[0].owner) {
                owner.hold_for_slack(of_owner.iter().map(|it| it.seq), self.services.cx.now);
            }
        }
    }
}
