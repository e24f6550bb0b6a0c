//! All that heads ask of etcd, which keeps three things for them: the name of the leader's term, at most
//! one challenge, and the roster in batches.

use std::time::Duration;

use crate::RosterRecord;

/// etcd's count of its writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Revision(pub i64);

/// It is never used twice, even by an etcd that has lost its data and counts from 1 again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TermName {
    /// Drawn at random when the head starts.
    pub head: u128,
    pub claim: u64,
}

/// A place in the roster. Later ones sort after earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Batch {
    pub term: Revision,
    pub number: u64,
}

/// When the present term began, and when the challenge that stands was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sight {
    pub term: Option<Revision>,
    pub challenge: Option<Revision>,
}

/// It is atomic. One that gets no answer may still take effect later, so each is safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    pub guard: Option<Guard>,
    pub change: Option<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    Unchanged(Sight),
    Leads(TermName),
    /// Most members, each asked for what it last knew, name this term. They can say that while they have no
    /// leader of their own, but it may be out of date, so it guards no change.
    IsRemembered(TermName),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    Challenge,
    /// Removes the challenge.
    Dismiss,
    /// Begins a term, removes the challenge, and reads the roster.
    Claim(TermName),
    Append(Batch, Vec<RosterRecord>),
    /// Removes every batch before this one.
    Prune(Batch),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// With how things stood just after it. Only a claim reads the roster.
    Done { sight: Sight, roster: Vec<RosterRecord> },
    /// The guard did not hold, so nothing was changed.
    Refused,
    /// There was an error, or no answer in time.
    Unknown,
}

impl Transaction {
    pub const LOOK: Self = Self { guard: None, change: None };

    /// A member of etcd that takes longer is passed over for the next.
    pub fn patience(&self) -> Duration {
        Duration::from_millis(match self.change {
            None if matches!(self.guard, Some(Guard::IsRemembered(_))) => 250,
            None => 500,
            Some(Change::Claim(_)) => 3_000,
            Some(_) => 1_000,
        })
    }
}
