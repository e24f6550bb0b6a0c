//! Things that fall due in the order in which they were added.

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
    /// It waits for all that were added before it, so each should be given the same delay.
    pub fn push(&mut self, due: Time, item: T) {
        self.0.push_back((due, item));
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
