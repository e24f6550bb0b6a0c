//! Things that fall due later, the earliest first.

use std::collections::VecDeque;

use crate::Time;

#[derive(Clone, Debug)]
pub(super) struct Timers<T>(VecDeque<(Time, T)>);

impl<T> Default for Timers<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Timers<T> {
    /// Nearly always it is due after all the others, which costs no search.
    pub fn push(&mut self, due: Time, item: T) {
        let earlier = self.0.iter().rposition(|(other, _)| *other <= due);
        self.0.insert(earlier.map_or(0, |index| index + 1), (due, item));
    }

    pub fn pop_due(&mut self, now: Time) -> Option<T> {
        let (due, _) = self.0.front()?;
        if *due > now {
            return None;
        }
        self.0.pop_front().map(|(_, item)| item)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|(_, item)| item)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
