//! etcd as heads see it: each transaction is atomic, and may be late, lost, or done and never answered.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::election::{Answer, Batch, Change, Guard, Revision, Sight, TermName, Transaction};
use tenure_core::{RosterRecord, Time};

/// A rough etcd loses one message in this many, and is slow with as many again.
const MISHAP_ODDS: u32 = 12;
const LONGEST_DELAY_MS: u64 = 4_000;

/// Who asked, and which of its questions this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub head: usize,
    pub number: u64,
}

#[derive(Default)]
pub struct Etcd {
    /// What it has been sent waits until it is back.
    pub is_down: bool,
    pub is_rough: bool,
    pub is_electing: bool,
    pub writes: i64,
    sight: Sight,
    leader: Option<TermName>,
    batches: BTreeMap<Batch, Vec<RosterRecord>>,
    requests: Vec<(Time, Ticket, Transaction)>,
    answers: Vec<(Time, Ticket, Answer)>,
}

impl Etcd {
    pub fn send(&mut self, ticket: Ticket, transaction: Transaction, now: Time, rng: &mut Rng) {
        self.requests.extend(self.arrival(now, rng).map(|due| (due, ticket, transaction)));
    }

    /// Carries out what has arrived, as far as the first change, and returns that with its head.
    pub fn next_change(&mut self, now: Time, rng: &mut Rng) -> Option<(usize, Change)> {
        loop {
            let arrived = self.requests.iter().position(|(due, ..)| *due <= now && !self.is_down)?;
            let (_, ticket, Transaction { guard, change }) = self.requests.remove(arrived);
            if self.is_electing && !matches!(guard, Some(Guard::IsRemembered(_))) {
                continue;
            }
            let holds = guard.is_none_or(|guard| self.holds(guard));
            let change = change.filter(|_| holds);
            let roster = change.clone().map(|change| self.apply(change)).unwrap_or_default();
            let answer = if holds { Answer::Done { sight: self.sight, roster } } else { Answer::Refused };
            self.answers.extend(self.arrival(now, rng).map(|due| (due, ticket, answer)));
            if let Some(change) = change {
                return Some((ticket.head, change));
            }
        }
    }

    pub fn take_answers(&mut self, now: Time) -> Vec<(Ticket, Answer)> {
        self.answers.extract_if(.., |(due, ..)| *due <= now).map(|(_, to, answer)| (to, answer)).collect()
    }

    pub fn term(&self) -> Option<Revision> {
        self.sight.term
    }

    pub fn roster(&self) -> Vec<RosterRecord> {
        self.batches.values().flatten().cloned().collect()
    }

    fn holds(&self, guard: Guard) -> bool {
        match guard {
            Guard::Unchanged(sight) => sight == self.sight,
            Guard::Leads(name) | Guard::IsRemembered(name) => self.leader == Some(name),
        }
    }

    fn apply(&mut self, change: Change) -> Vec<RosterRecord> {
        self.writes += 1;
        let revision = Some(Revision(self.writes));
        match change {
            Change::Challenge => self.sight.challenge = revision,
            Change::Dismiss => self.sight.challenge = None,
            Change::Claim(name) => {
                (self.leader, self.sight) = (Some(name), Sight { term: revision, challenge: None });
                return self.roster();
            }
            Change::Append(batch, records) => drop(self.batches.insert(batch, records)),
            Change::Prune(first_kept) => self.batches = self.batches.split_off(&first_kept),
        }
        Vec::new()
    }

    /// `None` if it is lost.
    fn arrival(&self, now: Time, rng: &mut Rng) -> Option<Time> {
        match rng.u32(..MISHAP_ODDS) {
            0 if self.is_rough => None,
            1 if self.is_rough => Some(now + Duration::from_millis(rng.u64(..LONGEST_DELAY_MS))),
            _ => Some(now),
        }
    }
}
