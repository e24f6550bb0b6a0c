//! A node that is cut off or stalled, and the time that passes meanwhile.
//!
//! Leases need every clock to move together. So an outage has up to two periods in which they do, and in which all that can be
//! delivered is delivered at once. It may begin in any state, and every order is tried before, between and after the periods.

use std::time::Duration;

use tenure_core::timing::TICK;
use tenure_core::{Event, Incarnation, NodeId};

use super::{Action, World};
use crate::head;
use crate::process::Move;

/// The steps of the first period, in milliseconds. The node is then suspected.
const UNTIL_SUSPICION_MS: &[u64] = &[1_200];

/// A submitter waits this out in case the head calls the node gone, and then starts confined attempts.
const AFTER_SUSPICION_MS: &[u64] = &[800];

/// The steps of the second period, which ends 26.8 s into the outage. One falls between the node's kill and the kernel's.
const UNTIL_LEASES_END_MS: &[u64] = &[10_000, 10_000, 850, 1_200, 400, 1_450, 900];

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Outage {
    node: NodeId,
    /// Present if its core does not run, and then by how much its clock has moved on.
    stalled_for: Option<Duration>,
    is_long: bool,
}

impl World {
    pub(super) fn begin_outage(&mut self, at: usize, is_stall: bool) {
        let (node, stalled_for) = (self.machines[at].id().node, is_stall.then_some(Duration::ZERO));
        self.outage = Some(Outage { node, stalled_for, is_long: false });
        self.pass(UNTIL_SUSPICION_MS);
        // Nodes take such long steps for pauses of their own, in which they count no silence.
        let peer = self.machines[at].id();
        (0..self.machines.len()).filter(|&other| other != at).for_each(|other| self.suspect(other, peer));
        self.pass(AFTER_SUSPICION_MS);
    }

    pub(super) fn outlast_leases(&mut self) {
        self.outage.as_mut().expect("there is one").is_long = true;
        self.pass(UNTIL_LEASES_END_MS);
    }

    /// Waits for a tick's time, and for a lease's if that changes nothing.
    pub(super) fn wait(&mut self) {
        self.pass(&[TICK.as_millis() as u64]);
        if self.progress().next().is_none() && !self.is_at_rest() {
            self.has_waited = true;
            self.pass(&[UNTIL_SUSPICION_MS, AFTER_SUSPICION_MS, UNTIL_LEASES_END_MS].concat());
        }
    }

    pub(super) fn end_outage(&mut self) {
        let Outage { node, stalled_for, .. } = self.outage.take().expect("there is one");
        if let Some(stalled_for) = stalled_for
            && let Some(at) = self.machines.iter().position(|it| it.id().node == node)
        {
            self.advance(at, stalled_for);
        }
    }

    pub(super) fn ends_of_outage(&self) -> impl Iterator<Item = Action> {
        let goes_on = self.outage.filter(|it| !it.is_long).map(|_| Action::OutlastLeases);
        goes_on.into_iter().chain(self.outage.map(|_| Action::EndOutage))
    }

    pub(super) fn is_out(&self, node: Incarnation) -> bool {
        self.outage.is_some_and(|it| it.node == node.node)
    }

    pub(super) fn is_stalled(&self, node: Incarnation) -> bool {
        self.outage.is_some_and(|it| it.node == node.node && it.stalled_for.is_some())
    }

    pub fn has_stalled_past_its_timer(&self) -> bool {
        let has_timer = |it: &super::Machine| self.is_stalled(it.id()) && it.kill_all_at.is_some();
        self.outage.is_some_and(|it| it.is_long) && self.machines.iter().any(has_timer)
    }

    /// It stops at a broken promise, which a later step might hide.
    fn pass(&mut self, steps_ms: &[u64]) {
        for step in steps_ms.iter().copied().map(Duration::from_millis) {
            for at in 0..self.machines.len() {
                let node = self.machines[at].id().node;
                match self.outage.as_mut().filter(|it| it.node == node).and_then(|it| it.stalled_for.as_mut())
                {
                    Some(stalled_for) => {
                        *stalled_for += step;
                        self.machines[at].run_kill_timer(*stalled_for);
                    }
                    None => self.advance(at, step),
                }
                // A driver suspects nobody unless it hears the head.
                if !self.is_out(self.machines[at].id()) {
                    self.tell(at, head::update(Vec::new()));
                }
            }
            loop {
                if self.broken_assertion.is_some() || self.has_two_writers() {
                    return;
                }
                let Some(action) = self.progress().find(takes_no_time) else { break };
                self.perform(action);
            }
        }
    }

    pub(super) fn advance(&mut self, at: usize, by: Duration) {
        let has_fired = self.machines[at].run_kill_timer(by);
        self.machines[at].kill_all_at.take_if(|_| has_fired);
        self.take(at, self.machines[at].snapshot.advance(by, has_fired.then_some(Event::AllKilled)));
    }
}

fn takes_no_time(action: &Action) -> bool {
    use Action::{Deliver, Exit, Hear, Tick};
    matches!(action, Deliver(_) | Hear(_) | Tick(_) | Exit(..) | Action::Move(.., Move::Claim))
}
