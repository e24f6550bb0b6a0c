//! The changes to the head's roster that have yet to be saved, and told.
//!
//! A horizon condemns whoever is not listed, so it is saved and told only after every line below it.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{HeadEffect, Roster};
use crate::{FromHead, Horizon, Member, NodeId, Time};

/// News gathers for this long for each listener, so that a thousand joins are not a million messages.
const NEWS_PAUSE_PER_NODE: Duration = Duration::from_micros(250);

/// The pause grows no further than for this many listeners.
const LISTENERS_COUNTED: usize = 2000;

#[derive(Clone, Debug)]
pub(super) struct Bulletin {
    unsaved: Vec<Member>,
    untold: BTreeSet<NodeId>,
    saved_horizon: Horizon,
    told_horizon: Horizon,
    tell_at: Time,
}

impl Bulletin {
    pub fn new(horizon: Horizon, now: Time) -> Self {
        Self {
            unsaved: Vec::new(),
            untold: BTreeSet::new(),
            saved_horizon: horizon,
            told_horizon: horizon,
            tell_at: now,
        }
    }

    pub fn post(&mut self, line: Member) {
        self.untold.insert(line.peer.incarnation.node);
        self.unsaved.push(line);
    }

    /// Appends the effects that bring what is saved up to date.
    pub fn save(&mut self, roster: &Roster, effects: &mut Vec<HeadEffect>) {
        if !self.unsaved.is_empty() {
            effects.push(HeadEffect::Save(std::mem::take(&mut self.unsaved)));
        }
        if self.saved_horizon < roster.horizon() {
            self.saved_horizon = roster.horizon();
            effects.push(HeadEffect::Replace(roster.records()));
        }
    }

    /// When the news may be told, if there is any.
    pub fn due(&self, roster: &Roster) -> Option<Time> {
        let has_news = !self.untold.is_empty() || self.told_horizon < roster.horizon();
        has_news.then_some(self.tell_at)
    }

    /// What every listener is to be told now, in order.
    pub fn take_news(&mut self, roster: &Roster, listeners: usize, now: Time) -> Vec<FromHead> {
        let mut news = Vec::new();
        if self.due(roster).is_none_or(|due| now < due) {
            return news;
        }
        if !self.untold.is_empty() {
            news.push(FromHead::News(roster.lines(std::mem::take(&mut self.untold)).collect()));
        }
        if self.told_horizon < roster.horizon() {
            self.told_horizon = roster.horizon();
            news.push(FromHead::Horizon(self.told_horizon));
        }
        self.tell_at = now + NEWS_PAUSE_PER_NODE * listeners.min(LISTENERS_COUNTED) as u32;
        news
    }

    pub fn told_horizon(&self) -> Horizon {
        self.told_horizon
    }
}
