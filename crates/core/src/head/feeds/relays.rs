//! Has the members of a large fleet pass large updates to each other.
//!
//! When a fleet starts, or a third of it is lost, every member must hear of thousands of others. If the head told each one, its
//! work would grow as the square of the fleet. So it composes one update for all who are about as far behind, and sends that down a
//! tree of them. New members get the bulk of their roster from a *sponsor*, which is any node that is up to date.
//!
//! Invariant: a member counts as told only once it has said so to the head itself. One that is late with that is sent its
//! update directly, so a relay that fails costs only time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use super::{Feed, Feeds, Holding, QUIET_AFTER, Stage};
use crate::membership::changelog::{Changelog, Position};
use crate::{ConnectionId, Member, NodeId, Relay, RelayId, TermId, Time};

/// A smaller fleet has no relays.
const LARGE_FLEET: usize = 256;

/// Fewer lines than this, over all of a group, cost the head less than the members' new connections would cost them.
const WORTH_A_RELAY_LINES: usize = 2048;

/// Members gather for this long between relays.
const RELAY_EVERY: Duration = Duration::from_millis(100);

/// A relay has this long, and longer for each line. A verdict that misses it is still in time for promise 4.
const PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_PER_LINE: Duration = Duration::from_micros(200);

/// A sponsor is chosen from this many members, which take turns.
const SPONSORS_LOOKED_AT: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Relays {
    pub gathered: Vec<ConnectionId>,
    next_at: Time,
    count: u64,
    /// By their deadlines.
    under_way: BTreeMap<(Time, u64), Vec<ConnectionId>>,
    last_sponsor: Option<ConnectionId>,
}

/// Members that are to get one update.
#[derive(Debug, Default)]
pub(in crate::head) struct Group {
    /// The update must have every change since this, and the `wanted` lines.
    pub told: Position,
    pub wanted: BTreeSet<NodeId>,
    /// Those that must be admitted first.
    pub arrivals: Vec<(ConnectionId, Member)>,
    pub forwarders: Vec<ConnectionId>,
    pub leaves: Vec<ConnectionId>,
    pub sponsor: Option<ConnectionId>,
}

impl Group {
    pub fn members(&self) -> impl Iterator<Item = ConnectionId> {
        self.forwarders.iter().chain(&self.leaves).copied()
    }
}

impl Feeds {
    pub(super) fn is_large(&self, changes: &Changelog) -> bool {
        self.feeds.len().max(changes.count_since(Position::default())) >= LARGE_FLEET
    }

    pub fn next_relay(&self) -> Option<Time> {
        (!self.relays.gathered.is_empty()).then_some(self.relays.next_at)
    }

    /// Call [`Self::begin_relay`] for each. A member that is neither alive nor about to be admitted gets its update directly.
    pub fn take_groups(
        &mut self,
        changes: &Changelog,
        is_alive: impl Fn(ConnectionId) -> bool,
        now: Time,
    ) -> Vec<Group> {
        if self.next_relay().is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.relays.next_at = now + RELAY_EVERY;
        let mut groups = BTreeMap::<_, Group>::new();
        for connection in std::mem::take(&mut self.relays.gathered) {
            let Some(feed) = self.feeds.get_mut(&connection).filter(|it| it.stage == Stage::Gathered) else {
                continue;
            };
            feed.stage = Stage::Idle;
            let is_fit = now - feed.heard < QUIET_AFTER && is_alive(connection);
            let (Holding::Known { told, wanted }, true) = (&feed.holding, is_fit) else {
                self.update_directly(connection);
                continue;
            };
            let order_of_lag =
                (*told > Position::default()).then(|| changes.count_since(*told).max(1).ilog(8));
            let group =
                groups.entry(order_of_lag).or_insert_with(|| Group { told: *told, ..Group::default() });
            group.told = group.told.min(*told);
            group.wanted.extend(wanted);
            group.arrivals.extend(feed.arrival.clone().map(|member| (connection, member)));
            if feed.may_forward() { &mut group.forwarders } else { &mut group.leaves }.push(connection);
        }
        groups.into_values().filter_map(|group| self.complete(group, changes, now)).collect()
    }

    /// `None` if the group is not worth a relay.
    fn complete(&mut self, mut group: Group, changes: &Changelog, now: Time) -> Option<Group> {
        let lines = changes.count_since(group.told) + group.wanted.len() + group.arrivals.len();
        if group.told == Position::default()
            && let Some((sponsor, told)) = self.choose_sponsor(now)
        {
            (group.sponsor, group.told) = (Some(sponsor), told);
        }
        let senders = group.forwarders.len() + if group.sponsor.is_some() { Relay::FAN_OUT } else { 0 };
        let beyond_reach = group.leaves.split_off(group.leaves.len().min(senders * Relay::FAN_OUT));
        for connection in beyond_reach {
            match group.sponsor {
                Some(_) => _ = self.runnable.insert(connection),
                None => self.update_directly(connection),
            }
        }
        if lines * group.members().count() >= WORTH_A_RELAY_LINES {
            return Some(group);
        }
        group.members().for_each(|connection| self.update_directly(connection));
        None
    }

    /// Also returns how much it has been told. An update that is on its way to it arrives before the request.
    fn choose_sponsor(&mut self, now: Time) -> Option<(ConnectionId, Position)> {
        let later = self.feeds.range((self.relays.last_sponsor.map_or(Unbounded, Excluded), Unbounded));
        later
            .chain(&self.feeds)
            .take(SPONSORS_LOOKED_AT)
            .chain(self.feeds.iter().take(SPONSORS_LOOKED_AT))
            .find_map(|(&connection, feed)| {
                self.relays.last_sponsor = Some(connection);
                let Holding::Known { told, .. } = &feed.holding else { return None };
                let is_settled = feed.arrival.is_none() && feed.is_member && now - feed.heard < QUIET_AFTER;
                (is_settled && feed.may_forward()).then_some((connection, *told))
            })
    }

    /// The group's update has been composed, from the roster as it is now.
    pub fn begin_relay(&mut self, group: &Group, term: TermId, changes: &Changelog, now: Time) -> RelayId {
        self.relays.count += 1;
        let id = RelayId { term, number: self.relays.count };
        for connection in group.members() {
            self.feeds
                .entry(connection)
                .and_modify(|feed| feed.stage = Stage::AwaitingRelay(id, changes.end()));
        }
        let lines =
            changes.count_since(if group.sponsor.is_some() { Position::default() } else { group.told });
        let deadline = now + PATIENCE + PATIENCE_PER_LINE * lines as u32;
        self.relays.under_way.insert((deadline, id.number), group.members().collect());
        id
    }

    pub fn on_relayed(&mut self, connection: ConnectionId, id: RelayId, now: Time) {
        let Some(feed) = self.feeds.get_mut(&connection) else { return };
        let Stage::AwaitingRelay(awaited, told) = feed.stage else { return };
        if awaited == id {
            (feed.stage, feed.heard, feed.has_missed_relay) = (Stage::Idle, now, false);
            if let Holding::Known { .. } = feed.holding {
                (feed.holding, feed.arrival) = (Holding::Known { told, wanted: BTreeSet::new() }, None);
            }
            self.runnable.insert(connection);
        }
    }

    pub fn end_late_relays(&mut self, now: Time) {
        while let Some(relay) = self.relays.under_way.first_entry().filter(|it| it.key().0 <= now) {
            let ((_, number), members) = relay.remove_entry();
            for connection in members {
                let is_late =
                    |it: &&mut Feed| matches!(it.stage, Stage::AwaitingRelay(id, _) if id.number == number);
                if let Some(feed) = self.feeds.get_mut(&connection).filter(is_late) {
                    feed.has_missed_relay = true;
                    self.update_directly(connection);
                }
            }
        }
    }

    fn update_directly(&mut self, connection: ConnectionId) {
        self.feeds
            .entry(connection)
            .and_modify(|feed| (feed.stage, feed.needs_direct_update) = (Stage::Idle, true));
        self.runnable.insert(connection);
    }
}

impl Feed {
    /// A driver may stall or leave at any time.
    fn may_forward(&self) -> bool {
        !self.has_driver && !self.has_missed_relay
    }
}
