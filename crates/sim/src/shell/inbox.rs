//! Messages that have reached a process that is short of CPU, and wait for it to read them.
//!
//! A swamped process goes round its connections, and takes a bite from each. Its timers and its other events are
//! served meanwhile, so it sees silence where there is none. At any other time nothing waits here.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use tenure_core::Time;

use crate::agenda::Action;
use crate::env::Env;
use crate::troubles::{Site, Trouble};

const BITE: usize = 4;
/// Each connection has its turn at one of a round's stops.
const STOPS: u32 = 8;

/// The promises allow for a process that is this far behind, until as long after it has caught up.
const BEHIND: Duration = Duration::from_millis(500);

pub struct Inbox<Connection, Event> {
    unread: BTreeMap<Connection, VecDeque<Event>>,
    swamp: Option<Swamp>,
}

struct Swamp {
    site: Site,
    usual_round: Duration,
    until: Time,
    /// When a round last ended in which no bite left anything over.
    caught_up: Time,
    round: Round,
}

#[derive(Default)]
struct Round {
    stop: u32,
    between_stops: Duration,
    end: Time,
    has_leftovers: bool,
}

impl<Connection, Event> Default for Inbox<Connection, Event> {
    fn default() -> Self {
        Self { unread: BTreeMap::new(), swamp: None }
    }
}

impl<Connection: Ord + Hash, Event> Inbox<Connection, Event> {
    /// Does nothing if it is swamped already.
    pub fn swamp(&mut self, site: Site, usual_round: Duration, span: Duration, env: &mut Env) {
        if self.swamp.is_none() {
            let (until, caught_up, round) = (env.now() + span, env.now(), Round::default());
            self.swamp.insert(Swamp { site, usual_round, until, caught_up, round }).move_on(env);
        }
    }

    /// Gives the event back if it need not wait.
    pub fn admit(&mut self, connection: Connection, event: Event) -> Option<Event> {
        if self.swamp.is_none() {
            return Some(event);
        }
        self.unread.entry(connection).or_default().push_back(event);
        None
    }

    /// What is read at this stop. At the last of all, that is everything.
    pub fn read(&mut self, env: &mut Env) -> Vec<Event> {
        self.swamp.take_if(|swamp| env.now() >= swamp.until);
        let Some(swamp) = &mut self.swamp else {
            return std::mem::take(&mut self.unread).into_values().flatten().collect();
        };
        let mut read = Vec::new();
        self.unread.retain(|connection, queue| {
            if FxBuildHasher.hash_one(connection) as u32 % STOPS == swamp.round.stop {
                read.extend(queue.drain(..BITE.min(queue.len())));
                swamp.round.has_leftovers |= !queue.is_empty();
            }
            !queue.is_empty()
        });
        swamp.round.stop = (swamp.round.stop + 1) % STOPS;
        swamp.move_on(env);
        read
    }

    /// How long a message may have been waiting, as a real shell measures it.
    pub fn inbound_lag(&self, now: Time) -> Duration {
        self.swamp.as_ref().map_or(Duration::ZERO, |swamp| now - swamp.caught_up)
    }

    pub fn clear(&mut self) {
        self.unread.clear();
    }
}

impl Swamp {
    fn move_on(&mut self, env: &mut Env) {
        let now = env.now();
        if self.round.stop == 0 {
            if !self.round.has_leftovers {
                self.caught_up = now;
            }
            let stop_us = (self.usual_round / STOPS).as_micros() as u64;
            let between_stops = Duration::from_micros(env.rng.u64(stop_us / 2..stop_us * 3 / 2));
            self.round = Round { between_stops, ..Round::default() };
        }
        let Round { stop, between_stops, .. } = self.round;
        env.agenda.at(self.until.min(now + between_stops), Action::ReadInbox(self.site));

        // The round's end is known as it begins, unless a pause puts it off.
        let (behind_from, end) =
            (now.max(self.caught_up + BEHIND), self.until.min(now + between_stops * (STOPS - stop)));
        if end > std::mem::replace(&mut self.round.end, end) && behind_from <= end {
            env.coverage.count("inbox: a round behind");
            let trouble = Trouble::Behind(self.site, end - self.caught_up);
            env.troubles.add(trouble, behind_from, end + BEHIND - behind_from);
        }
    }
}
