//! One term. Nothing is written unless etcd still names it, and once it is over it stays over.
//!
//! It is driven apart from the head's loop, and dismisses challenges only while that loop is turning and
//! hears most of the nodes. So a head that is stuck, or cut off from them, is replaced like a dead one.
//!
//! When etcd does not answer, either this head is cut off and should make way, or etcd is electing a leader of its
//! own and no standby could do better. Its members, asked one by one, tell which.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Answer, Batch, Change, DOUBT_LIMIT, Guard, PAUSE, Revision, Step, TermName, Transaction};
use crate::timing::{CATCH_UP, VERDICT_AFTER};
use crate::{Member, RosterRecord, Time};

/// How often it looks for a challenge, and makes sure that it still leads.
const LOOK_INTERVAL: Duration = Duration::from_millis(125);

/// It waits this long for an election within etcd, which takes 1 to 2 s a round. If it has been replaced after all, it
/// still lets the nodes go before its successor can find them silent.
const ELECTION_LIMIT: Duration = VERDICT_AFTER.saturating_sub(CATCH_UP);

/// A loop that has done nothing for this long is stuck. Nodes call the standbys after 0.5 to 1 s, so it is
/// replaced about as soon as a paused head would be.
const STUCK_AFTER: Duration = Duration::from_millis(750);

/// This keeps a request far below etcd's limit of 1.5 MiB.
const BATCH_BYTES: usize = 256 << 10;

/// Why a term is over. Nothing more may be told to any node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deposed {
    Replaced,
    /// etcd has been out of reach for [`DOUBT_LIMIT`], or without a leader of its own for too long.
    InDoubt,
}

#[derive(Clone, Debug)]
pub struct Leader {
    name: TermName,
    next_batch: Batch,
    /// Oldest first. Each stays until etcd says that it is done.
    unsaved: VecDeque<Change>,
    /// What was asked last, and when.
    asked: (Errand, Time),
    /// When the term lapses, unless etcd confirms it again.
    lapses: Result<Time, Deposed>,
    confirmed: Time,
    /// Whether the last question went unanswered, and it has yet to find out why.
    must_canvass: bool,
    /// Until when the head's loop counts as turning, and as hearing most nodes.
    fit_until: Time,
    is_challenged: bool,
    look_at: Time,
    retry_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Errand {
    Look,
    Dismiss,
    Save,
    Canvass,
}

impl Leader {
    pub(super) fn new(name: TermName, term: Revision, now: Time) -> Self {
        Self {
            name,
            next_batch: Batch { term, number: 0 },
            unsaved: VecDeque::new(),
            asked: (Errand::Look, now),
            lapses: Ok(now + DOUBT_LIMIT),
            confirmed: now,
            must_canvass: false,
            fit_until: now + STUCK_AFTER,
            is_challenged: false,
            look_at: now,
            retry_at: now,
        }
    }

    /// The head's loop calls this after each event, and before it tells any node anything.
    pub fn go_on(&mut self, now: Time, hears_most: bool) -> Result<(), Deposed> {
        self.fit_until = if hears_most { now + STUCK_AFTER } else { now };
        self.time_left(now).map(drop)
    }

    /// The head's loop then waits until [`is_saved`](Self::is_saved).
    pub fn append(&mut self, mut records: &[RosterRecord]) {
        while !records.is_empty() {
            let batch;
            (batch, records) = records.split_at(batch_length(records));
            self.unsaved.push_back(Change::Append(self.next_batch, batch.to_vec()));
            self.next_batch.number += 1;
        }
    }

    /// The same, and what was saved before goes once these are safe.
    pub fn replace(&mut self, records: &[RosterRecord]) {
        let first_new = self.next_batch;
        self.append(records);
        self.unsaved.push_back(Change::Prune(first_new));
    }

    pub fn is_saved(&mut self, now: Time) -> Result<bool, Deposed> {
        self.time_left(now).map(|_| self.unsaved.is_empty())
    }

    pub fn poll(&mut self, now: Time) -> Result<Step, Deposed> {
        let time_left = self.time_left(now)?;
        let (errand, change) = match self.unsaved.front() {
            _ if self.must_canvass => (Errand::Canvass, None),
            _ if now < self.retry_at => return Ok(Step::Wait(self.retry_at)),
            _ if self.is_challenged && now < self.fit_until => (Errand::Dismiss, Some(Change::Dismiss)),
            Some(change) => (Errand::Save, Some(change.clone())),
            None if now < self.look_at => return Ok(Step::Wait(self.look_at)),
            None => (Errand::Look, None),
        };
        self.asked = (errand, now);
        let transaction = match errand {
            Errand::Canvass => Transaction { guard: Some(Guard::IsRemembered(self.name)), change: None },
            _ => Transaction { guard: Some(Guard::Leads(self.name)), change },
        };
        let patience = transaction.patience().min(time_left);
        Ok(Step::Ask(transaction, patience))
    }

    pub fn on_answer(&mut self, now: Time, answer: Answer) {
        let (errand, asked_at) = self.asked;
        self.must_canvass = answer == Answer::Unknown && errand != Errand::Canvass;
        match answer {
            Answer::Done { .. } if errand == Errand::Canvass => {
                let respite = (asked_at + DOUBT_LIMIT).min(self.confirmed + ELECTION_LIMIT);
                self.lapses = self.lapses.map(|_| respite);
            }
            _ if errand == Errand::Canvass => {}
            Answer::Done { sight, .. } => {
                self.confirmed = asked_at;
                // Not from now, since the answer may have waited out a pause.
                self.lapses = self.lapses.map(|_| asked_at + DOUBT_LIMIT);
                self.is_challenged = sight.challenge.is_some();
                self.look_at = now + LOOK_INTERVAL;
                if errand == Errand::Save {
                    self.unsaved.pop_front();
                }
            }
            Answer::Refused => self.lapses = Err(Deposed::Replaced),
            Answer::Unknown => self.retry_at = now + PAUSE,
        }
    }

    fn time_left(&mut self, now: Time) -> Result<Duration, Deposed> {
        if self.lapses.is_ok_and(|lapses| lapses <= now) {
            self.lapses = Err(Deposed::InDoubt);
        }
        self.lapses.map(|lapses| lapses - now)
    }
}

/// How many of these records go in one request. It is one at least.
fn batch_length(records: &[RosterRecord]) -> usize {
    let totals = records.iter().scan(0, |total, record| {
        *total += most_bytes(record);
        Some(*total)
    });
    totals.take_while(|&total| total <= BATCH_BYTES).count().max(1)
}

/// No less than its encoding takes.
fn most_bytes(record: &RosterRecord) -> usize {
    const NUMBERS_BYTES: usize = 256;
    const AMOUNT_BYTES: usize = 16;
    let profile = match record {
        RosterRecord::Line(Member { profile: Some(profile), .. }) => profile,
        RosterRecord::Line(_) => return NUMBERS_BYTES,
        RosterRecord::Name(name, _) => {
            return NUMBERS_BYTES + name.name.len() + name.namespace.as_ref().map_or(0, String::len);
        }
        RosterRecord::Horizon(horizon) => return NUMBERS_BYTES + horizon.0.len() * AMOUNT_BYTES,
    };
    let resources: usize = profile.resources.named.keys().map(|name| name.len() + AMOUNT_BYTES).sum();
    NUMBERS_BYTES + profile.hostname.len() + profile.program.len() + profile.platform.0.len() + resources
}
