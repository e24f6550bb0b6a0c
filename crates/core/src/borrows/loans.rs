//! The loans from the owners on one node.
//!
//! A death or a return changes the state of every loan, and there may be millions. So it only starts a new epoch, and each loan
//! takes its new state when it is next used.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Unbounded};

use super::gates::Claim;
use crate::work::count_visit;
use crate::{Answer, OwnerId, Refusal, ResultId, Seq};

#[derive(Clone, Debug, Default)]
pub(super) struct Loans {
    all: BTreeMap<ResultId, Loan>,
    /// Those that may need a `Hold`.
    pub taken: Vec<ResultId>,
    epoch: Epoch,
}

#[derive(Clone, Debug, Default)]
struct Epoch {
    number: u32,
    /// The state of every loan that was last used in an earlier epoch.
    start: State,
    /// The owners that have died in this epoch, while their node lived.
    gone: Vec<OwnerId>,
    /// The last loan that [`Loans::reset_next`] has reached.
    reached: Option<ResultId>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Loan {
    pub holds: u32,
    /// It is out of date in a loan that [`Loans::get`] returns.
    pub state: State,
    epoch: u32,
    pub claims: Vec<Claim>,
    /// What the owner said when nobody was waiting any more.
    pub unclaimed: Option<Box<Answer>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum State {
    #[default]
    Unlisted,
    /// A refusal will apply to the first `claims` claims. Later ones had a later cover, so they ask again.
    Asked {
        claims: usize,
    },
    Listed,
    Refused(Refusal),
}

impl Loans {
    pub fn get(&self, result: &ResultId) -> Option<&Loan> {
        self.all.get(result)
    }

    pub fn state_of(&self, result: ResultId) -> Option<State> {
        self.all.get(&result).map(|loan| self.epoch.state_of(result, loan))
    }

    pub fn get_mut(&mut self, result: &ResultId) -> Option<&mut Loan> {
        self.all.get_mut(result).map(|loan| self.epoch.update(*result, loan, &mut self.taken))
    }

    pub fn get_or_insert(&mut self, result: ResultId, first_state: impl FnOnce() -> State) -> &mut Loan {
        let loan = self.all.entry(result).or_insert_with(|| {
            self.taken.push(result);
            Loan { state: first_state(), epoch: self.epoch.number, ..Loan::default() }
        });
        self.epoch.update(result, loan, &mut self.taken)
    }

    /// Call [`Self::get_mut`] first, if its state matters.
    pub fn remove(&mut self, result: &ResultId) -> Option<Loan> {
        self.all.remove(result)
    }

    pub fn reset_all(&mut self, start: State) {
        self.epoch = Epoch { number: self.epoch.number + 1, start, ..Epoch::default() };
    }

    /// Brings one more loan into the present epoch. Returns false if none was left.
    pub fn reset_next(&mut self) -> bool {
        count_visit();
        let from: Bound<_> = self.epoch.reached.map_or(Unbounded, Excluded);
        let Some((&result, loan)) = self.all.range_mut((from, Unbounded)).next() else { return false };
        self.epoch.update(result, loan, &mut self.taken);
        self.epoch.reached = Some(result);
        true
    }

    /// The loans for which that owner had listed this node count as refused.
    pub fn on_owner_gone(&mut self, owner: OwnerId) {
        let has_lent =
            |it: &OwnerId| self.all.range(it.result(Seq(0))..=it.result(Seq(u64::MAX))).next().is_some();
        self.epoch.gone.retain(|it| *it != owner && has_lent(it));
        self.epoch.gone.extend(Some(owner).filter(has_lent));
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }
}

impl Epoch {
    fn state_of(&self, result: ResultId, loan: &Loan) -> State {
        match loan.state {
            _ if loan.epoch != self.number => self.start,
            State::Listed if self.gone.contains(&result.owner) => State::Refused(Refusal::OwnerLost),
            state => state,
        }
    }

    fn update<'a>(&self, result: ResultId, loan: &'a mut Loan, taken: &mut Vec<ResultId>) -> &'a mut Loan {
        loan.state = self.state_of(result, loan);
        if std::mem::replace(&mut loan.epoch, self.number) != self.number {
            taken.extend(loan.is_pending().then_some(result));
        }
        loan
    }
}

impl Loan {
    pub fn is_pending(&self) -> bool {
        matches!(self.state, State::Unlisted | State::Asked { .. })
    }
}
