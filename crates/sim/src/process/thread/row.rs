//! A thread's row of handles.

use tenure_core::ResultId;

use crate::plan::Pick;
use crate::process::client::Handle;

/// A dropped handle leaves a gap, so that a script can name the others by their places.
#[derive(Default)]
pub struct Row(Vec<Option<Handle>>);

impl Row {
    pub fn extend(&mut self, handles: impl IntoIterator<Item = Handle>) {
        self.0.extend(handles.into_iter().map(Some));
    }

    /// Those of the handles that can be read.
    pub fn places(&self) -> impl DoubleEndedIterator<Item = usize> + Clone {
        self.places_of_kind(false)
    }

    fn places_of_kind(&self, of_actors: bool) -> impl DoubleEndedIterator<Item = usize> + Clone {
        (0..self.0.len())
            .filter(move |&place| self.0[place].as_ref().is_some_and(|it| it.is_actor == of_actors))
    }

    pub fn handles(&self, picks: &[Pick]) -> Vec<Handle> {
        picks.iter().filter_map(|&pick| self.0[self.find(pick)?].clone()).collect()
    }

    pub fn results(&self, picks: &[Pick]) -> Vec<ResultId> {
        picks.iter().filter_map(|&pick| self.result(pick)).collect()
    }

    pub fn result(&self, pick: Pick) -> Option<ResultId> {
        self.0[self.find(pick)?].as_ref().map(|handle| handle.result)
    }

    pub fn take(&mut self, pick: Pick) -> Option<Handle> {
        let place = self.find(pick)?;
        self.0[place].take()
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Handle> {
        self.0.drain(..).flatten()
    }

    fn find(&self, pick: Pick) -> Option<usize> {
        match pick {
            Pick::At(place) => self.places().find(|&it| it >= place % self.0.len()).or(self.places().next()),
            Pick::Actor(after) => self.places_of_kind(true).rev().cycle().nth(after),
            Pick::Recent(after) => self.places().rev().cycle().nth(after),
        }
    }
}
