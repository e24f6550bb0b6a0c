//! Flow control for roster updates: how much each member has been told, and whose turn is next.
//!
//! A member has at most one update on its way. The next is composed only when it is sent, so it merges whatever has
//! changed meanwhile. Large updates, such as a new member's, also share a window. Without that, a fleet that calls at
//! once fills the head's link, nobody's update arrives before they give up, and all of them call again.
//! In a large fleet they mostly go by [`relays`] instead.

mod relays;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

pub(super) use relays::Group;
use relays::Relays;

use crate::membership::changelog::{Changelog, Position};
use crate::timing::{HEAD_SILENCE, HEARTBEAT};
use crate::{ConnectionId, Horizon, Member, NodeId, RelayId, RosterVersion, Set, Time};

/// News gathers for this long for each member, so that a thousand joins are not a million messages.
const NEWS_PAUSE_PER_MEMBER: Duration = Duration::from_micros(250);

/// The pause grows no further than for this many members.
const MEMBERS_COUNTED: usize = 2000;

/// An update of up to this many lines waits for no other. It is fewer the more members there are.
const SMALL_LINES: std::ops::RangeInclusive<usize> = 8..=32;

/// Larger ones wait while this many lines are unacknowledged: 1 to 4 MB.
const WINDOW_LINES: usize = 32_768;

/// A member that has been silent this long gets no large update, which would only occupy the window.
const QUIET_AFTER: Duration = HEARTBEAT.saturating_mul(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Feeds {
    feeds: BTreeMap<ConnectionId, Feed>,
    /// Those that may have come to need something.
    runnable: BTreeSet<ConnectionId>,
    /// Those that wait for room in the window.
    queue: VecDeque<ConnectionId>,
    /// The lines of each large transfer under way, and when it began.
    window: BTreeMap<ConnectionId, (usize, Time)>,
    /// Every member is to be told at least this much.
    announced: Position,
    announce_at: Time,
    /// The versions that the head did not recognise, and has asked somebody for.
    requested: Set<RosterVersion>,
    /// Those that it has been sent since, each with the horizon of the member that had it.
    merged: Set<(RosterVersion, Horizon)>,
    relays: Relays,
}

#[derive(Clone, Debug)]
struct Feed {
    holding: Holding,
    /// The sender of a `Hello` that has yet to be answered.
    arrival: Option<Member>,
    heard: Time,
    stage: Stage,
    has_driver: bool,
    /// Its `Hello` had a term, so it has been admitted once that has been answered.
    is_member: bool,
    /// The last update that was relayed did not reach it in time.
    has_missed_relay: bool,
    /// It has had no update since.
    needs_direct_update: bool,
}

/// What the head knows of a member's roster.
#[derive(Clone, Debug)]
pub(super) enum Holding {
    /// It has every change up to `told`, apart from the `wanted` lines.
    Known { told: Position, wanted: BTreeSet<NodeId> },
    /// It must send its whole roster, which may have verdicts that the head lacks.
    Unknown(Option<Unrecognised>),
}

/// What a `Hello` said of a roster that the head does not recognise.
#[derive(Clone, Debug)]
pub(super) struct Unrecognised {
    pub state: (RosterVersion, Horizon),
    /// What the member knows beyond that.
    pub hearsay: Vec<Member>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Idle,
    Queued,
    AwaitingAnswer,
    /// It waits for the next relay to begin.
    Gathered,
    AwaitingRelay(RelayId, Position),
}

/// What a member is to be sent now.
#[derive(Debug)]
pub(super) enum Turn {
    RosterRequest,
    /// Nothing. The head has had the same roster from another member, and need only merge these lines.
    Merge(Vec<Member>),
    Term,
    Update {
        told: Position,
        wanted: BTreeSet<NodeId>,
        arrival: Option<Member>,
    },
}

impl Feeds {
    pub fn open(&mut self, connection: ConnectionId, member: Member, holding: Holding, now: Time) {
        self.close(connection);
        let is_member = member.peer.incarnation.has_term();
        let has_driver = member.profile.as_ref().is_none_or(|it| it.has_driver);
        let (arrival, stage, has_missed_relay, needs_direct_update) =
            (Some(member), Stage::Idle, false, false);
        let feed = Feed {
            holding,
            arrival,
            heard: now,
            stage,
            has_driver,
            is_member,
            has_missed_relay,
            needs_direct_update,
        };
        self.feeds.insert(connection, feed);
        self.runnable.insert(connection);
    }

    /// The member has sent its whole roster. Call it before [`Self::open`].
    pub fn on_roster(&mut self, connection: ConnectionId) {
        if let Some(Feed { holding: Holding::Unknown(Some(unrecognised)), .. }) = self.feeds.get(&connection)
        {
            self.merged.insert(unrecognised.state.clone());
        }
    }

    pub fn close(&mut self, connection: ConnectionId) {
        self.feeds.remove(&connection);
        self.window.remove(&connection);
    }

    /// `lines` are those that it has asked for.
    pub fn on_heartbeat(&mut self, connection: ConnectionId, lines: Vec<NodeId>, now: Time) {
        let Some(feed) = self.feeds.get_mut(&connection) else { return };
        feed.heard = now;
        if let Holding::Known { wanted, .. } = &mut feed.holding {
            wanted.extend(lines);
        }
        self.runnable.insert(connection);
    }

    pub fn on_applied(&mut self, connection: ConnectionId, now: Time) {
        if let Some(feed) = self.feeds.get_mut(&connection).filter(|feed| feed.stage == Stage::AwaitingAnswer)
        {
            (feed.stage, feed.heard, feed.needs_direct_update) = (Stage::Idle, now, false);
            self.window.remove(&connection);
            self.runnable.insert(connection);
        }
    }

    /// Its update has been composed, from the roster as it was at `position`.
    pub fn on_told(&mut self, connection: ConnectionId, position: Position) {
        if let Some(Feed { holding: Holding::Known { told, .. }, .. }) = self.feeds.get_mut(&connection) {
            *told = position;
        }
    }

    /// A member that was never told of these verdicts can no longer be brought up to date from the changelog.
    pub fn on_forgotten(&mut self, verdicts: &[NodeId], oldest: Position) {
        self.requested.clear();
        self.merged.clear();
        for feed in self.feeds.values_mut() {
            if let Holding::Known { told, wanted } = &feed.holding
                && (*told < oldest || verdicts.iter().any(|node| wanted.contains(node)))
            {
                feed.holding = Holding::Unknown(None);
            }
        }
    }

    /// When the changes up to `end` are to be announced, unless they have been.
    pub fn next_round(&self, end: Position) -> Option<Time> {
        (self.announced < end).then_some(self.announce_at)
    }

    /// Does nothing unless one is due.
    pub fn start_round(&mut self, end: Position, now: Time) {
        if self.next_round(end).is_some_and(|due| due <= now) {
            self.announced = end;
            self.announce_at = now + NEWS_PAUSE_PER_MEMBER * self.feeds.len().min(MEMBERS_COUNTED) as u32;
            self.schedule_all();
        }
    }

    /// Whether any `Hello` has yet to be answered.
    pub fn has_arrivals(&self) -> bool {
        self.feeds.values().any(|feed| feed.arrival.is_some())
    }

    /// Whether a member that is in touch has yet to send its roster.
    pub fn awaits_rosters(&self, now: Time) -> bool {
        let is_awaited =
            |feed: &Feed| matches!(feed.holding, Holding::Unknown(_)) && now - feed.heard < QUIET_AFTER;
        self.feeds.values().any(is_awaited)
    }

    pub fn schedule_all(&mut self) {
        self.runnable.extend(self.feeds.keys());
    }

    /// Unless it `speaks`, the head only asks for rosters.
    pub fn next(&mut self, changes: &Changelog, speaks: bool, now: Time) -> Option<(ConnectionId, Turn)> {
        let connection = self.next_small(changes, speaks).or_else(|| self.next_large(changes, now))?;
        let is_large = self.is_large(changes);
        let feed = self.feeds.get_mut(&connection).expect("it has just been chosen");
        feed.stage = Stage::AwaitingAnswer;
        let lacks_term = feed.lacks_term();
        let turn = match &mut feed.holding {
            Holding::Unknown(Some(it)) if is_large && self.merged.contains(&it.state) => {
                let hearsay = std::mem::take(&mut it.hearsay);
                feed.holding = Holding::Known { told: Position::default(), wanted: BTreeSet::new() };
                feed.stage = Stage::Idle;
                self.window.remove(&connection);
                self.runnable.insert(connection);
                Turn::Merge(hearsay)
            }
            Holding::Known { .. } if is_large && lacks_term => Turn::Term,
            Holding::Unknown(_) => Turn::RosterRequest,
            Holding::Known { told, wanted } => {
                Turn::Update { told: *told, wanted: std::mem::take(wanted), arrival: feed.arrival.take() }
            }
        };
        Some((connection, turn))
    }

    /// Queues the large ones that it comes across.
    fn next_small(&mut self, changes: &Changelog, speaks: bool) -> Option<ConnectionId> {
        let is_large = self.is_large(changes);
        let small_lines =
            (WINDOW_LINES / self.feeds.len().max(1)).clamp(*SMALL_LINES.start(), *SMALL_LINES.end());
        while let Some(connection) = self.runnable.pop_first() {
            let Some(feed) = self.feeds.get_mut(&connection).filter(|feed| feed.stage == Stage::Idle) else {
                continue;
            };
            let is_urgent = match &feed.holding {
                // The head admits members after a second, and by then must have seen one roster of each version.
                Holding::Unknown(it) => it.as_ref().is_some_and(|it| self.requested.insert(it.state.0)),
                Holding::Known { told, wanted } => {
                    if !speaks || (feed.arrival.is_none() && wanted.is_empty() && *told >= self.announced) {
                        continue;
                    }
                    (is_large && feed.lacks_term())
                        || changes.since(*told).chain(wanted.iter().copied()).nth(small_lines).is_none()
                }
            };
            if is_urgent {
                return Some(connection);
            }
            if is_large && !feed.needs_direct_update && matches!(feed.holding, Holding::Known { .. }) {
                feed.stage = Stage::Gathered;
                self.relays.gathered.push(connection);
            } else {
                feed.stage = Stage::Queued;
                self.queue.push_back(connection);
            }
        }
        None
    }

    fn next_large(&mut self, changes: &Changelog, now: Time) -> Option<ConnectionId> {
        self.queue.front()?;
        // A member that has not answered by then has hung up, or is paused.
        self.window.retain(|_, (_, began)| now - *began < HEAD_SILENCE);
        if self.window.values().map(|(lines, _)| lines).sum::<usize>() >= WINDOW_LINES {
            return None;
        }
        while let Some(connection) = self.queue.pop_front() {
            let Some(feed) = self.feeds.get_mut(&connection).filter(|feed| feed.stage == Stage::Queued)
            else {
                continue;
            };
            feed.stage = Stage::Idle;
            if now - feed.heard < QUIET_AFTER {
                let lines = match &feed.holding {
                    Holding::Known { told, wanted } => changes.count_since(*told) + wanted.len(),
                    Holding::Unknown(_) => self.feeds.len().max(changes.count_since(Position::default())),
                };
                self.window.insert(connection, (lines, now));
                return Some(connection);
            }
        }
        None
    }
}

impl Feed {
    fn lacks_term(&self) -> bool {
        self.arrival.is_some() && !self.is_member
    }
}
