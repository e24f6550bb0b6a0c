//! What a node remembers only so that people can ask. Nothing here is read by any decision.
//!
//! Each record is bounded, and forgets its oldest. None shows in `Debug` text, so two nodes that would
//! behave alike still print alike, whatever their pasts.

mod failures;
mod history;
mod nans;
mod overheads;
mod sites;
mod slowest;
mod spans;

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

pub(crate) use failures::Failures;
pub(crate) use history::History;
pub(crate) use nans::{Nans, seems_to_have_nan};
pub(crate) use overheads::Overheads;
pub(crate) use sites::{Retired, Sites};
pub(crate) use slowest::Slowest;
pub(crate) use spans::{Spans, Stint};

use crate::{Attempt, Moment, Template, Time};

#[derive(Clone, Default)]
pub(crate) struct Diagnostics {
    pub history: History,
    pub spans: Spans,
    pub overheads: Overheads,
    pub retired: Retired,
    pub slowest: Slowest,
    pub failures: Failures,
    pub nans: Nans,
    /// This node's own, since its roster has only the others.
    pub hostname: String,
}

impl Diagnostics {
    /// `held` is how long the attempt had its CPUs.
    pub fn note_run(&mut self, stint: Stint, held: Duration, attempt: &Attempt, template: &Template) {
        self.slowest.note(&stint, attempt, template);
        self.spans.note(stint, held, template);
    }
}

impl fmt::Debug for Diagnostics {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Diagnostics")
    }
}

/// One instant on both clocks, by which the node's times are told as dates.
#[derive(Clone, Copy)]
pub(crate) struct Calendar {
    pub now: Time,
    pub date: Moment,
}

impl Calendar {
    pub fn date_of(self, time: Time) -> Moment {
        Moment((self.date.0 + time.micros).saturating_sub(self.now.micros))
    }
}

/// The last `LIMIT` items. It grows as it fills, so an idle node pays nothing.
#[derive(Clone)]
struct Ring<T, const LIMIT: usize>(VecDeque<T>);

impl<T, const LIMIT: usize> Default for Ring<T, LIMIT> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T, const LIMIT: usize> Ring<T, LIMIT> {
    fn push(&mut self, item: T) {
        if self.0.len() == LIMIT {
            self.0.pop_front();
        }
        self.0.push_back(item);
    }

    fn iter(&self) -> impl DoubleEndedIterator<Item = &T> {
        self.0.iter()
    }
}
