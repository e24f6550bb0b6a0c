//! One head's process: what `crates/head` does round the core, on a clock of its own.

use std::collections::VecDeque;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::election::{Answer, Leader, Revision, Standby, Step, Transaction};
use tenure_core::*;

/// Short, so that the roster is often replaced.
const REMEMBRANCE: Duration = Duration::from_secs(15);

pub struct Host {
    /// How far its clock goes in a second.
    pub rate: f64,
    pub term: Option<Term>,
    standby: Standby,
    question: Option<Question>,
}

pub struct Term {
    pub began_at: Revision,
    /// On the true clock.
    pub began: Time,
    pub inbox: Vec<HeadEvent>,
    leader: Leader,
    head: Head,
    /// The effects that wait behind a write.
    backlog: VecDeque<HeadEffect>,
}

struct Question {
    number: u64,
    deadline: Time,
    answer: Option<Answer>,
}

impl Host {
    pub fn start(rate: f64, rng: &mut Rng) -> Self {
        Self { rate, term: None, standby: Standby::new(rng.u128(..), Time::default()), question: None }
    }

    pub fn receive(&mut self, number: u64, answer: Answer) {
        if let Some(question) = self.question.as_mut().filter(|question| question.number == number) {
            question.answer = Some(answer);
        }
    }

    /// Returns what it asks of etcd, as question `number`.
    pub fn elect(&mut self, true_now: Time, has_stranded: bool, number: u64) -> Option<Transaction> {
        let now = self.clock(true_now);
        if let Some(question) = self.question.take_if(|it| it.answer.is_some() || it.deadline <= now) {
            self.on_answer(true_now, question.answer.unwrap_or(Answer::Unknown));
        }
        let step = match &mut self.term {
            _ if self.question.is_some() => return None,
            Some(term) => term.leader.poll(now).ok()?,
            None => has_stranded.then(|| self.standby.poll(now))?,
        };
        let Step::Ask(transaction, patience) = step else { return None };
        self.question = Some(Question { number, deadline: now + patience, answer: None });
        Some(transaction)
    }

    /// One turn of the head's loop. Returns what it tells the nodes.
    pub fn lead(&mut self, true_now: Time) -> Vec<(ConnectionId, FromHead)> {
        let (now, mut told) = (self.clock(true_now), Vec::new());
        if self.term.as_mut().is_some_and(|term| term.turn(now, &mut told).is_err()) {
            (self.term, self.question) = (None, None);
        }
        told
    }

    fn on_answer(&mut self, true_now: Time, answer: Answer) {
        let now = self.clock(true_now);
        if let Some(term) = &mut self.term {
            return term.leader.on_answer(now, answer);
        }
        let began_at = if let Answer::Done { sight, .. } = &answer { sight.term } else { None };
        self.term = self.standby.on_answer(now, answer).map(|(leader, origin)| Term {
            began_at: began_at.expect("a claim begins a term"),
            began: true_now,
            inbox: Vec::new(),
            leader,
            head: Head::new(
                HeadConfig {
                    origin,
                    term: TermId(began_at.map_or(0, |at| at.0 as u32)),
                    host: [127, 0, 0, 1].into(),
                    remembrance: REMEMBRANCE,
                },
                now,
            ),
            backlog: VecDeque::new(),
        });
    }

    fn clock(&self, true_now: Time) -> Time {
        Time { micros: (true_now.micros as f64 * self.rate) as u64 }
    }
}

impl Term {
    fn turn(&mut self, now: Time, told: &mut Vec<(ConnectionId, FromHead)>) -> Result<(), election::Deposed> {
        if self.backlog.is_empty() && self.leader.is_saved(now)? {
            self.inbox.drain(..).for_each(|event| self.head.handle(now, event));
            let mut effects = Vec::new();
            self.head.poll(now, &mut effects);
            self.leader.go_on(now, self.head.hears_most(now))?;
            self.backlog = effects.into();
        }
        while self.leader.is_saved(now)?
            && let Some(effect) = self.backlog.pop_front()
        {
            match effect {
                HeadEffect::SaveNames(_) => unreachable!("no actor has a name here"),
                HeadEffect::Save(lines) => {
                    self.leader.append(&lines.into_iter().map(RosterRecord::Line).collect::<Vec<_>>());
                }
                HeadEffect::Replace(records) => self.leader.replace(&records),
                HeadEffect::Send(connection, message) => told.push((connection, message)),
                HeadEffect::Probe(_) => {}
                HeadEffect::Close(_, why) => panic!("the head refuses a correct message: {why}"),
            }
        }
        Ok(())
    }
}
