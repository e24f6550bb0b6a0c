//! Whether a runner takes attempts, and how it stops.
//!
//! News of a node's leaving goes through the head, and could overtake its last outcomes. Their tasks would
//! then run again. So a draining runner is done only when each submitter has said that it has them all.
//! The same goes for each driver that has been sent what a task has printed.

use crate::context::Context;
use crate::timing::DRIVER_GRACE_PERIOD;
use crate::{Message, NodeId, Set};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) enum Service {
    #[default]
    Open,
    Finishing,
    /// With the submitters that have yet to say farewell.
    Parting(Set<NodeId>),
}

impl Service {
    /// Call it at each poll, once every attempt has ended.
    pub fn part(&mut self, submitters: impl Iterator<Item = NodeId>, cx: &mut Context) {
        if *self == Self::Finishing {
            let awaited: Set<_> = submitters.collect();
            awaited.iter().for_each(|&node| cx.send(node, Message::Parting));
            *self = Self::Parting(awaited);
        }
        self.dismiss_silent(cx);
    }

    /// With no head, a silent submitter is waited for only as long as its verdict would have taken.
    fn dismiss_silent(&mut self, cx: &mut Context) {
        let Self::Parting(awaited) = self else { return };
        awaited.iter().for_each(|&node| cx.expect(node));
        cx.suspicion.missing_for(DRIVER_GRACE_PERIOD, cx.now).for_each(|node| _ = awaited.remove(&node));
    }

    /// Returns whether it was awaited.
    pub fn dismiss(&mut self, submitter: NodeId) -> bool {
        if let Self::Parting(awaited) = self { awaited.remove(&submitter) } else { false }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self, Self::Parting(awaited) if awaited.is_empty())
    }
}
