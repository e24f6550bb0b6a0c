//! Flow control for roster updates: how much each member has been told, and whose turn is next.
//!
//! A member has at most one update on its way. The next is composed only when it is sent, so it merges whatever has
//! changed meanwhile. Large updates, such as a new member's, also share a window. Without that, a fleet that calls at
//! once fills the head's link, nobody's update arrives before they give up, and all of them call again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::membership::changelog::{Changelog, Position};
use crate::timing::{HEAD_SILENCE, HEARTBEAT};
use crate::{ConnectionId, Member, NodeId, RosterVersion, Set, Time};

/// News gathers for this long for each member, so that a thousand joins are not a million messages.
const NEWS_PAUSE_PER_MEMBER: Duration = Duration::from_micros(250);

/// The pause grows no further than for this many members.
const MEMBERS_COUNTED: usize = 2000;

/// An update of up to this many lines waits for no other.
const SMALL_LINES: usize = 32;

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
}

#[derive(Clone, Debug)]
struct Feed {
    holding: Holding,
    /// The sender of a `Hello` that has yet to be answered.
    arrival: Option<Member>,
    heard: Time,
    stage: Stage,
}

/// What the head knows of a member's roster.
#[derive(Clone, Debug)]
pub(super) enum Holding {
    /// It has every change up to `told`, apart from the `wanted` lines.
    Known { told: Position, wanted: BTreeSet<NodeId> },
    /// It must send its whole roster, which may have verdicts that the head lacks.
    Unknown(Option<RosterVersion>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Idle,
    Queued,
    AwaitingAnswer,
}

/// What a member is to be sent now.
#[derive(Debug)]
pub(super) enum Turn {
    RosterRequest,
    Update { told: Position, wanted: BTreeSet<NodeId>, arrival: Option<Member> },
}

impl Feeds {
    pub fn open(&mut self, connection: ConnectionId, member: Member, holding: Holding, now: Time) {
        self.close(connection);
        self.feeds
            .insert(connection, Feed { holding, arrival: Some(member), heard: now, stage: Stage::Idle });
        self.runnable.insert(connection);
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
            (feed.stage, feed.heard) = (Stage::Idle, now);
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
        let feed = self.feeds.get_mut(&connection).expect("it has just been chosen");
        feed.stage = Stage::AwaitingAnswer;
        let turn = match &mut feed.holding {
            Holding::Unknown(_) => Turn::RosterRequest,
            Holding::Known { told, wanted } => {
                Turn::Update { told: *told, wanted: std::mem::take(wanted), arrival: feed.arrival.take() }
            }
        };
        Some((connection, turn))
    }

    /// Queues the large ones that it comes across.
    fn next_small(&mut self, changes: &Changelog, speaks: bool) -> Option<ConnectionId> {
        while let Some(connection) = self.runnable.pop_first() {
            let Some(feed) = self.feeds.get_mut(&connection).filter(|feed| feed.stage == Stage::Idle) else {
                continue;
            };
            let is_urgent = match &feed.holding {
                // The head admits members after a second, and by then must have seen one roster of each version.
                Holding::Unknown(version) => version.is_some_and(|version| self.requested.insert(version)),
                Holding::Known { told, wanted } => {
                    if !speaks || (feed.arrival.is_none() && wanted.is_empty() && *told >= self.announced) {
                        continue;
                    }
                    changes.since(*told).chain(wanted.iter().copied()).nth(SMALL_LINES).is_none()
                }
            };
            if is_urgent {
                return Some(connection);
            }
            feed.stage = Stage::Queued;
            self.queue.push_back(connection);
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
                    Holding::Known { told, wanted } => changes.since(*told).count() + wanted.len(),
                    Holding::Unknown(_) => self.feeds.len().max(changes.since(Position::default()).count()),
                };
                self.window.insert(connection, (lines, now));
                return Some(connection);
            }
        }
        None
    }
}
