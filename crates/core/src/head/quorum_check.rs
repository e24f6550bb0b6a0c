//! The head's last step before a verdict on silence: it asks its members to answer, and waits until most have.
//!
//! A head takes seconds to notice that it is cut off. A verdict in that time would reach nobody until the cut had
//! healed, and would then end a member that had long been back at work. Answers show that messages pass both ways.

use std::collections::BTreeSet;

use crate::timing::{HEARTBEAT, LONGEST_CUT};
use crate::{ConnectionId, NodeId, ProbeStamp, Time};

#[derive(Clone, Debug)]
pub(super) struct QuorumCheck {
    began: Time,
    asked: BTreeSet<ConnectionId>,
    answered: BTreeSet<NodeId>,
}

impl QuorumCheck {
    pub fn new(now: Time) -> Self {
        Self { began: now, asked: BTreeSet::new(), answered: BTreeSet::new() }
    }

    pub fn stamp(&self) -> ProbeStamp {
        ProbeStamp(self.began - Time::default())
    }

    /// Returns whether the question has yet to be sent on this connection.
    pub fn ask(&mut self, connection: ConnectionId) -> bool {
        self.asked.insert(connection)
    }

    /// An answer to an earlier check may have been held up for any length of time.
    pub fn on_answer(&mut self, node: NodeId, stamp: ProbeStamp) {
        if stamp == self.stamp() {
            self.answered.insert(node);
        }
    }

    pub fn answered(&self) -> &BTreeSet<NodeId> {
        &self.answered
    }

    /// If so, the verdicts that wait for it will not be on time.
    pub fn is_late(&self, now: Time) -> bool {
        now - self.began >= HEARTBEAT
    }

    /// Members that are heard but never answer must not put off a verdict for ever.
    pub fn has_outlasted_any_cut(&self, now: Time) -> bool {
        now - self.began >= LONGEST_CUT
    }
}
