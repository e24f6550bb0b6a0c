//! Which dead nodes an operator should be shown: those that did not leave by choice, and have not been replaced.
//!
//! Only the status reads this. A new head starts with none, since the roster does not say how a node went.

use std::fmt;

use crate::membership::Roster;
use crate::{Member, NodeId};

/// Oldest first.
#[derive(Clone, Default)]
pub(super) struct Losses(Vec<NodeId>);

impl Losses {
    pub fn on_died(&mut self, node: NodeId, roster: &Roster) {
        if roster.get(node).and_then(|dead| dead.profile.as_ref()).is_some_and(|it| !it.has_driver) {
            self.0.push(node);
        }
    }

    /// It has said goodbye, or has come back.
    pub fn excuse(&mut self, node: NodeId) {
        self.0.retain(|&lost| lost != node);
    }

    /// A new node replaces one that was lost: one of its own host if there is any, and otherwise one with no more CPUs.
    pub fn on_joined(&mut self, member: &Member, roster: &Roster) {
        let incarnation = member.peer.incarnation;
        self.excuse(incarnation.node);
        let Some(new) = member.profile.as_ref().filter(|it| incarnation.is_first() && !it.has_driver) else {
            return;
        };
        let lost = || self.0.iter().filter_map(|&node| Some((node, roster.get(node)?.profile.as_ref()?)));
        let replaced = lost().find(|(_, old)| old.hostname == new.hostname);
        if let Some((node, _)) =
            replaced.or_else(|| lost().find(|(_, old)| old.resources.cpu <= new.resources.cpu))
        {
            self.excuse(node);
        }
    }

    pub fn on_forgotten(&mut self, roster: &Roster) {
        self.0.retain(|&node| roster.get(node).is_some());
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.0.contains(&node)
    }
}

/// Two heads that would behave alike print alike.
impl fmt::Debug for Losses {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Losses")
    }
}
