//! The verdicts on silence that no member is known to have heard.
//!
//! A head may stop or be cut off between saving a verdict and announcing it. The silent node may then come back and work
//! on, and would lose its workers whenever a head spoke again. So a head that finds such a verdict first lets its members
//! call, and tells them nothing meanwhile. If the node calls too, the verdict is withdrawn.
//!
//! Invariant: a verdict is withdrawn only if every live member has shown that it has not heard it, and no update that has
//! it can still reach one. A member that had heard it may have freed what the node holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Roster;
use super::changelog::Position;
use crate::timing::HEAD_SILENCE;
use crate::{ConnectionId, Incarnation, Map, NodeId, Time};

/// After a cut or an outage, the members have all found the head within this long of the first.
const CALLS_TAKE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub(super) struct Unannounced {
    verdicts: BTreeMap<Incarnation, Given>,
    /// The latest connection on which each member has been sent an update since.
    updated_on: Map<NodeId, ConnectionId>,
    roll_call: Option<RollCall>,
}

#[derive(Clone, Copy, Debug)]
struct Given {
    /// A member that has been told this much has heard it.
    position: Position,
    overdue_at: Time,
}

#[derive(Clone, Debug)]
struct RollCall {
    until: Time,
    /// Those that have heard none of the verdicts.
    callers: BTreeSet<Incarnation>,
}

impl Unannounced {
    /// Members that hear nothing for [`HEAD_SILENCE`] call again, so until then the verdict may be on its way.
    pub fn on_given(&mut self, dead: Incarnation, position: Position, now: Time) {
        self.verdicts.insert(dead, Given { position, overdue_at: now + HEAD_SILENCE });
    }

    /// An earlier head saved it.
    pub fn on_found(&mut self, dead: Incarnation, position: Position) {
        self.verdicts.insert(dead, Given { position, overdue_at: Time::default() });
    }

    /// These verdicts stand from now on.
    pub fn confirm(&mut self, is_heard: impl Fn(Incarnation, Position) -> bool) {
        self.verdicts.retain(|&dead, given| !is_heard(dead, given.position));
        if self.verdicts.is_empty() {
            *self = Self::default();
        }
    }

    pub fn on_update_sent(&mut self, member: NodeId, connection: ConnectionId) {
        if !self.verdicts.is_empty() {
            let latest = self.updated_on.entry(member).or_insert(connection);
            *latest = connection.max(*latest);
        }
    }

    /// Call it after confirming what the `Hello` shows. `is_complete` is whether the head could tell all that its sender knows.
    pub fn on_hello(
        &mut self,
        sender: Incarnation,
        connection: ConnectionId,
        is_complete: bool,
        roster: &Roster,
        now: Time,
    ) {
        let is_concerned = roster.is_alive(sender) || self.verdicts.contains_key(&sender);
        let is_overdue = self.verdicts.values().any(|given| now >= given.overdue_at);
        if is_concerned && is_overdue && roster.live_peers().next().is_some() {
            self.roll_call.get_or_insert(RollCall { until: now + CALLS_TAKE, callers: BTreeSet::new() });
        }
        // A member reads nothing more from a connection once it has called on a later one.
        let is_last_word = self.updated_on.get(&sender.node).is_none_or(|&updated| updated < connection);
        if let Some(roll_call) = self.roll_call.as_mut().filter(|_| is_complete && is_last_word) {
            roll_call.callers.insert(sender);
        }
    }

    /// If so, the head must send no update.
    pub fn is_calling_roll(&self) -> bool {
        self.roll_call.is_some()
    }

    /// Returns the verdicts to withdraw, each with its position. The rest stand once the time for calls has run out.
    pub fn take_withdrawn(&mut self, roster: &Roster, now: Time) -> Vec<(Incarnation, Position)> {
        let Some(RollCall { until, callers }) = &self.roll_call else { return Vec::new() };
        let have_all_called = roster.live_peers().all(|peer| callers.contains(&peer.incarnation));
        let back = self.verdicts.iter().filter(|(dead, _)| have_all_called && callers.contains(dead));
        let withdrawn: Vec<_> = back.map(|(&dead, given)| (dead, given.position)).collect();
        if withdrawn.len() < self.verdicts.len() && now < *until {
            return Vec::new();
        }
        *self = Self::default();
        withdrawn
    }
}
