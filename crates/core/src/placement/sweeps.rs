//! Finds out that a dead node's attempts have stopped, so that their tasks need not wait for the lease to end.
//!
//! The node's own workers have stopped if its process is gone, or if it has rejoined and says so. Nobody knows where it had sent
//! their children. So if its lease covered any, every node is asked, in a *sweep*. A large fleet is not swept, so there
//! such attempts wait for the lease.
//!
//! Nodes answer with the deepest level that is left. An attempt waits only for levels below its own, since its ancestors may
//! be waiting for it.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::membership::may_run_tasks;
use crate::timing::LEASE_WITH_SLACK;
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
    /// Those that earlier rounds have named, until every node has answered. Nobody hears a round that follows this node's verdict.
    named: Vec<AttemptId>,
    /// Until then some attempt waits for a dead node's successor...
    asks_successors_until: Time,
    /// ...or for every node.
    asks_all_until: Time,
    /// The fleet was too large for a sweep that those attempts needed, so no later round shows that their children have stopped.
    has_skipped_sweep: bool,
}

#[derive(Clone, Copy, Debug)]
struct Death {
    at: Time,
    has_stopped: bool,
    /// An attempt from this node was lost with it.
    had_attempt: bool,
}

impl Sweeps {
    pub(super) fn on_verdict(&mut self, dead: &Member, now: Time) {
        if may_run_tasks(dead) {
            let has_stopped = dead.verdict == Some(Verdict::Gone);
            self.dead.insert(dead.peer.incarnation, Death { at: now, has_stopped, had_attempt: false });
            self.is_due = true;
        }
    }

    pub fn on_rejoined(&mut self) {
        self.given_up.append(&mut self.named);
        self.is_due = true;
    }

    pub(super) fn on_lost(&mut self, attempt: AttemptId, loss: Loss) {
        self.dead.entry(loss.runner).and_modify(|it| it.had_attempt = true);
        self.on_given_up(attempt, loss.covers_children, loss.lease_ends);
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
        if self.unswept.is_empty() {
            self.named.clear();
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
        let can_sweep = || !self.has_skipped_sweep && self.dead.values().all(|it| it.has_stopped);
        self.dead.get(&loss.runner).is_some_and(|it| it.has_stopped) && (!loss.covers_children || can_sweep())
    }

    pub(super) fn tick(&mut self, cx: &mut Context) {
        self.dead.retain(|_, death| cx.now - death.at < LEASE_WITH_SLACK);
        let needs_all = cx.now < self.asks_all_until || !self.given_up.is_empty();
        self.has_skipped_sweep &= needs_all;
        if !needs_all {
            self.named.clear();
        }
        if !std::mem::take(&mut self.is_due) || !(needs_all || cx.now < self.asks_successors_until) {
            return;
        }
        self.has_skipped_sweep |= needs_all && cx.roster.is_too_large_to_sweep();
        let nodes: Vec<_> = if needs_all && !self.has_skipped_sweep {
            cx.roster.live_runners().chain([cx.me.node]).collect()
        } else {
            let awaited = self.dead.iter().filter(|(_, it)| it.had_attempt && !it.has_stopped);
            awaited
                .map(|(it, _)| it.node)
                .filter(|&it| it == cx.me.node || cx.roster.peer(it).is_some())
                .collect()
        };
        self.unswept = nodes.into_iter().map(|it| (it, u32::MAX)).collect();
        self.round += 1;
        let (dead, given_up): (_, Vec<_>) =
            (self.dead.keys().copied().collect(), std::mem::take(&mut self.given_up));
        self.named.extend(&given_up);
        let sweep = Message::Sweep { round: self.round, dead, given_up };
        self.unswept.keys().for_each(|&node| cx.send(node, sweep.clone()));
    }
}
