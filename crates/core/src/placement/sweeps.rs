//! Finds out that a dead node's attempts have stopped, so that their tasks need not wait for the lease to end.
//!
//! The node's own workers have stopped if its process is gone, or if it has rejoined and says so. Nobody knows where it had sent
//! their children. So if its lease covered any, every node is asked, in a *sweep*.
//!
//! Nodes answer with the deepest level that is left. An attempt waits only for levels below its own, since its ancestors may
//! be waiting for it.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::timing::LEASE;
use crate::{AttemptId, Incarnation, Member, Message, NodeId, Time, Verdict};

/// What is known of an attempt whose runner has had its verdict.
#[derive(Clone, Copy, Debug)]
pub(super) struct Loss {
    pub runner: Incarnation,
    pub lease_ends: Time,
    pub covers_children: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Sweeps {
    /// The runners whose leases may have outlasted their verdicts.
    dead: BTreeMap<Incarnation, Death>,
    round: u64,
    /// The nodes that have yet to report that nothing is left, with the deepest level that may be.
    unswept: BTreeMap<NodeId, u32>,
    is_due: bool,
    /// The attempts that the next round must name.
    given_up: Vec<AttemptId>,
    /// Until then some attempt waits for a dead node's successor...
    asks_successors_until: Time,
    /// ...or for every node.
    asks_all_until: Time,
}

#[derive(Clone, Copy, Debug)]
struct Death {
    at: Time,
    has_stopped: bool,
}

impl Sweeps {
    pub(super) fn on_verdict(&mut self, dead: &Member, now: Time) {
        if may_run_tasks(dead) {
            let has_stopped = dead.verdict == Some(Verdict::Gone);
            self.dead.insert(dead.peer.incarnation, Death { at: now, has_stopped });
            self.is_due = true;
        }
    }

    pub fn on_rejoined(&mut self) {
        self.is_due = true;
    }

    pub(super) fn on_given_up(&mut self, attempt: AttemptId, covers_children: bool, lease_ends: Time) {
        self.is_due = true;
        self.asks_successors_until = self.asks_successors_until.max(lease_ends);
        if covers_children {
            self.asks_all_until = self.asks_all_until.max(lease_ends);
            self.given_up.push(attempt);
        }
    }

    pub fn on_swept(&mut self, node: NodeId, round: u64, deepest_left: u32) {
        if round != self.round || self.unswept.remove(&node).is_none() {
            return;
        }
        if deepest_left > 0 {
            self.unswept.insert(node, deepest_left);
        }
        self.dead.iter_mut().filter(|(it, _)| it.node == node).for_each(|(_, it)| it.has_stopped = true);
    }

    /// Whether nothing can be left of a lost attempt at this level.
    pub(super) fn is_clear(&self, loss: Loss, level: u32) -> bool {
        let is_swept = || !self.is_due && self.unswept.values().all(|&deepest| deepest <= level);
        self.may_soon_clear(loss) && (!loss.covers_children || is_swept())
    }

    /// Whether only the answers of live nodes are missing.
    pub(super) fn may_soon_clear(&self, loss: Loss) -> bool {
        self.dead.get(&loss.runner).is_some_and(|it| it.has_stopped)
            && (!loss.covers_children || self.dead.values().all(|it| it.has_stopped))
    }

    pub(super) fn tick(&mut self, cx: &mut Context) {
        self.dead.retain(|_, death| cx.now - death.at < LEASE);
        let asks_all = cx.now < self.asks_all_until || !self.given_up.is_empty();
        if !std::mem::take(&mut self.is_due) || !(asks_all || cx.now < self.asks_successors_until) {
            return;
        }
        let may_have_workers =
            |node| self.dead.iter().any(|(it, death)| it.node == node && !death.has_stopped);
        let runners = cx.roster.members().filter(|it| it.verdict.is_none() && may_run_tasks(it));
        let nodes = runners.map(|it| it.peer.incarnation.node).chain([cx.me.node]);
        self.unswept =
            nodes.filter(|&it| asks_all || may_have_workers(it)).map(|it| (it, u32::MAX)).collect();
        self.round += 1;
        let (dead, given_up) = (self.dead.keys().copied().collect(), std::mem::take(&mut self.given_up));
        let sweep = Message::Sweep { round: self.round, dead, given_up };
        self.unswept.keys().for_each(|&node| cx.send(node, sweep.clone()));
    }
}

fn may_run_tasks(member: &Member) -> bool {
    member.profile.as_ref().is_none_or(|it| it.resources.runs_tasks())
}
