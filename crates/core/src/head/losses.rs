//! Which dead nodes an operator should be shown: those that did not leave by choice, and have not been replaced.
//!
//! Only the status reads this. A new head starts with none, since the roster does not say how a node went.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use crate::membership::Roster;
use crate::{Member, NodeId, Profile};

#[derive(Clone, Default)]
pub(super) struct Losses {
    /// Each with how many were lost before it.
    all: BTreeMap<NodeId, (u64, Arc<Profile>)>,
    by_host: BTreeSet<(String, u64, NodeId)>,
    by_cpu: BTreeSet<(u64, u64, NodeId)>,
    count: u64,
    /// Those that are known to have left by choice, and have no verdict yet.
    leavers: BTreeSet<NodeId>,
}

impl Losses {
    pub fn on_died(&mut self, node: NodeId, roster: &Roster) {
        if !self.leavers.remove(&node)
            && let Some(profile) =
                roster.get(node).and_then(|dead| dead.profile.as_ref()).filter(|it| !it.has_driver)
        {
            self.excuse(node);
            self.all.insert(node, (self.count, profile.clone()));
            self.by_host.insert((profile.hostname.clone(), self.count, node));
            self.by_cpu.insert((profile.resources.cpu, self.count, node));
            self.count += 1;
        }
    }

    /// It has said goodbye to another node, while there was no head.
    pub fn on_farewell(&mut self, node: NodeId, roster: &Roster) {
        self.excuse(node);
        self.leavers.extend((!roster.is_dead(node)).then_some(node));
    }

    /// It has said goodbye, or has come back.
    pub fn excuse(&mut self, node: NodeId) {
        if let Some((order, profile)) = self.all.remove(&node) {
            self.by_host.remove(&(profile.hostname.clone(), order, node));
            self.by_cpu.remove(&(profile.resources.cpu, order, node));
        }
    }

    /// A new node replaces one that was lost: one of its own host if there is any, and otherwise one with no more CPUs.
    pub fn on_joined(&mut self, member: &Member) {
        let incarnation = member.peer.incarnation;
        self.excuse(incarnation.node);
        let Some(new) = member.profile.as_ref().filter(|it| incarnation.is_first() && !it.has_driver) else {
            return;
        };
        let from_host = self.by_host.range((new.hostname.clone(), 0, NodeId(0))..).next();
        let of_host = from_host.filter(|(host, ..)| *host == new.hostname).map(|&(.., node)| node);
        let no_larger = || {
            let &(cpu, ..) = self.by_cpu.range(..(new.resources.cpu + 1, 0, NodeId(0))).next_back()?;
            self.by_cpu.range((cpu, 0, NodeId(0))..).next().map(|&(.., node)| node)
        };
        of_host.or_else(no_larger).inspect(|&node| self.excuse(node));
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.all.contains_key(&node)
    }
}

/// Two heads that would behave alike print alike.
impl fmt::Debug for Losses {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Losses")
    }
}
