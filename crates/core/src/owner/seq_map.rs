//! A map for keys that are mostly consecutive.
//!
//! Unlike a hash table it never moves its values, so growing to millions of entries causes no long pause,
//! and its memory comes back as they go.

use std::collections::BTreeSet;

use super::archive::{Freeze, SEGMENT, Segment};
use crate::{Map, Seq};

/// Small, since a result that outlives its neighbours keeps a whole page.
const PAGE: u64 = 16;

#[derive(Clone, Debug)]
pub(super) struct SeqMap<T> {
    pages: Map<u64, Box<Page<T>>>,
    page_numbers: BTreeSet<u64>,
    len: usize,
    /// `iter` and `next_from` leave these out.
    frozen: Map<u64, Segment<T>>,
    pub frozen_len: usize,
}

#[derive(Clone, Debug)]
struct Page<T> {
    slots: [Option<Box<T>>; PAGE as usize],
    len: usize,
}

impl<T> Default for SeqMap<T> {
    fn default() -> Self {
        Self {
            pages: Map::default(),
            page_numbers: BTreeSet::new(),
            len: 0,
            frozen: Map::default(),
            frozen_len: 0,
        }
    }
}

impl<T: Freeze> SeqMap<T> {
    pub fn get(&self, seq: Seq) -> Option<&T> {
        self.in_memory(seq).or_else(|| self.frozen.get(&(seq.0 / SEGMENT))?.get(seq))
    }

    /// Moves a segment's cold values to disk, unless they are too few to be worth it.
    pub fn freeze(&mut self, number: u64) {
        let seqs = (number * SEGMENT..(number + 1) * SEGMENT).map(Seq);
        let cold = |map: &Self| -> Vec<_> {
            seqs.clone().filter(|&seq| map.in_memory(seq).is_some_and(T::is_cold)).collect()
        };
        if cold(self).len() as u64 >= SEGMENT / 16 {
            self.thaw(number);
            let cold = cold(self);
            self.frozen_len += cold.len();
            let values = cold.into_iter().map(|seq| (seq, *self.remove(seq).expect("it was just found")));
            let segment = Segment::write(values);
            self.frozen.insert(number, segment);
        }
    }

    fn thaw(&mut self, number: u64) {
        for (seq, value) in self.frozen.remove(&number).into_iter().flat_map(|it| it.take(number)) {
            self.frozen_len -= 1;
            self.insert(seq, value);
        }
    }

    fn touch(&mut self, seq: Seq) {
        if self.frozen_len > 0 && self.in_memory(seq).is_none() {
            self.thaw(seq.0 / SEGMENT);
        }
    }

    fn in_memory(&self, seq: Seq) -> Option<&T> {
        self.pages.get(&(seq.0 / PAGE))?.slots[slot(seq)].as_deref()
    }

    pub fn get_mut(&mut self, seq: Seq) -> Option<&mut T> {
        self.touch(seq);
        self.pages.get_mut(&(seq.0 / PAGE))?.slots[slot(seq)].as_deref_mut()
    }

    pub fn insert(&mut self, seq: Seq, value: T) {
        let page = self.pages.entry(seq.0 / PAGE).or_insert_with(|| {
            self.page_numbers.insert(seq.0 / PAGE);
            Box::new(Page { slots: [const { None }; PAGE as usize], len: 0 })
        });
        assert!(page.slots[slot(seq)].replace(Box::new(value)).is_none(), "{seq:?} was used twice");
        page.len += 1;
        self.len += 1;
    }

    pub fn remove(&mut self, seq: Seq) -> Option<Box<T>> {
        self.touch(seq);
        let page = self.pages.get_mut(&(seq.0 / PAGE))?;
        let value = page.slots[slot(seq)].take()?;
        page.len -= 1;
        self.len -= 1;
        if page.len == 0 {
            self.pages.remove(&(seq.0 / PAGE));
            self.page_numbers.remove(&(seq.0 / PAGE));
        }
        Some(value)
    }

    /// The first key from this one on.
    pub fn next_from(&self, from: Seq) -> Option<Seq> {
        self.page_numbers.range(from.0 / PAGE..).find_map(|number| {
            let slots = (number * PAGE..).zip(&self.pages[number].slots);
            slots
                .skip(from.0.saturating_sub(number * PAGE) as usize)
                .find(|(_, slot)| slot.is_some())
                .map(|(seq, _)| Seq(seq))
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (Seq, &T)> {
        self.pages.iter().flat_map(|(number, page)| {
            (number * PAGE..).zip(&page.slots).filter_map(|(seq, value)| Some((Seq(seq), value.as_deref()?)))
        })
    }

    pub fn len(&self) -> usize {
        self.len + self.frozen_len
    }
}

fn slot(seq: Seq) -> usize {
    (seq.0 % PAGE) as usize
}
