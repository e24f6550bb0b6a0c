//! Standing by, and taking over.
//!
//! Each change is guarded by the sight that prompted it, so of several standbys only one succeeds.

use std::time::Duration;

use super::turnover::Turnover;
use super::{Answer, Change, Guard, Leader, PAUSE, Revision, Sight, Step, TermName, Transaction};
use crate::timing::HEAD_SILENCE;
use crate::{Origin, Time};

/// A caller that stays stranded, though the leader answers, costs etcd one challenge in this long.
const CHALLENGE_INTERVAL: Duration = Duration::from_secs(1);

/// But at first each follows at once, since a leader that is cut off takes up to this long to notice.
const INSISTENCE: Duration = HEAD_SILENCE;

/// A head between its terms. It is polled only while it has stranded callers, and never while it leads.
#[derive(Clone, Debug)]
pub struct Standby {
    /// For its next claim.
    name: TermName,
    next: Transaction,
    due: Time,
    challenge: Option<Challenge>,
    vigil: Option<Vigil>,
    turnover: Turnover,
}

/// The last that was seen, whichever standby made it.
#[derive(Clone, Copy, Debug)]
struct Challenge {
    made_at: Revision,
    first_seen: Time,
}

/// A run of looks with no rest between them.
#[derive(Clone, Copy, Debug)]
struct Vigil {
    began: Time,
    last_look: Time,
}

impl Standby {
    /// `head` must be drawn at random.
    pub fn new(head: u128, now: Time) -> Self {
        let name = TermName { head, claim: 0 };
        Self {
            name,
            next: Transaction::LOOK,
            due: now,
            challenge: None,
            vigil: None,
            turnover: Turnover::default(),
        }
    }

    pub fn poll(&self, now: Time) -> Step {
        if now < self.due { Step::Wait(self.due) } else { Step::Ask(self.next.clone(), self.next.patience()) }
    }

    /// If this head now leads: its term, and what to start its [`Head`](crate::Head) from.
    pub fn on_answer(&mut self, now: Time, answer: Answer) -> Option<(Leader, Origin)> {
        let asked = std::mem::replace(&mut self.next, Transaction::LOOK);
        self.due = now + PAUSE;
        match (answer, asked.change) {
            (Answer::Done { sight: Sight { term: Some(term), .. }, roster }, Some(Change::Claim(name))) => {
                return Some((Leader::new(name, term, now), Origin::Successor(roster)));
            }
            (Answer::Done { sight, .. }, _) => {
                if let Some(change) = self.consider(sight, now) {
                    self.next = Transaction { guard: Some(Guard::Unchanged(sight)), change: Some(change) };
                    self.due = now;
                }
            }
            (Answer::Refused, _) => {}
            // The leader may not have reached etcd either.
            (Answer::Unknown, _) => self.challenge = None,
        }
        None
    }

    fn consider(&mut self, sight: Sight, now: Time) -> Option<Change> {
        let Some(term) = sight.term else { return Some(self.claim()) };
        self.turnover.see(term, now);
        let vigil = self.vigil.filter(|vigil| now - vigil.last_look < CHALLENGE_INTERVAL);
        let began = vigil.map_or(now, |vigil| vigil.began);
        self.vigil = Some(Vigil { began, last_look: now });
        let interval = if now - began < INSISTENCE { Duration::ZERO } else { CHALLENGE_INTERVAL };
        match (sight.challenge, self.challenge) {
            (None, Some(last)) if now - last.first_seen < interval => None,
            (None, _) => Some(Change::Challenge),
            (Some(made_at), Some(last)) if last.made_at == made_at => {
                (now - last.first_seen >= self.turnover.patience()).then(|| self.claim())
            }
            (Some(made_at), _) => {
                self.challenge = Some(Challenge { made_at, first_seen: now });
                None
            }
        }
    }

    fn claim(&mut self) -> Change {
        self.name.claim += 1;
        Change::Claim(self.name)
    }
}
