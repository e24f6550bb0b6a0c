//! A map for keys that are mostly consecutive.
//!
//! Unlike a hash table it never moves its values, so growing to millions of entries causes no long pause,
//! and its memory comes back as they go.

use std::collections::BTreeSet;

use crate::{Map, Seq};

/// Small, since a result that outlives its neighbours keeps a whole page.
const PAGE: u64 = 16;

#[derive(Clone, Debug)]
pub(super) struct SeqMap<T> {
    pages: Map<u64, Box<Page<T>>>,
    page_numbers: BTreeSet<u64>,
    len: usize,
}

#[derive(Clone, Debug)]
struct Page<T> {
    slots: [Option<Box<T>>; PAGE as usize],
    len: usize,
}

impl<T> Default for SeqMap<T> {
    fn default() -> Self {
        Self { pages: Map::default(), page_numbers: BTreeSet::new(), len: 0 }
    }
}

impl<T> SeqMap<T> {
    pub fn get(&self, seq: Seq) -> Option<&T> {
        self.pages.get(&(seq.0 / PAGE))?.slots[slot(seq)].as_deref()
    }

    pub fn get_mut(&mut self, seq: Seq) -> Option<&mut T> {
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
        self.len
    }
}

fn slot(seq: Seq) -> usize {
    (seq.0 % PAGE) as usize
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_an_ordered_map() {
        const KEYS: u64 = 5 * PAGE + 3;
        let (mut map, mut oracle) = (SeqMap::default(), BTreeMap::new());
        // Each key is inserted and later removed, in a scattered order.
        for step in 0..2 * KEYS {
            let seq = Seq(step * 7 % KEYS);
            let removed = map.remove(seq).map(|value| *value);
            assert_eq!(removed, oracle.remove(&seq));
            if removed.is_none() {
                map.insert(seq, step);
                oracle.insert(seq, step);
            }
            assert_eq!(map.len(), oracle.len());
            assert_eq!(map.iter().map(|(seq, &value)| (seq, value)).collect::<BTreeMap<_, _>>(), oracle);
            for from in (0..=KEYS).map(Seq) {
                assert_eq!(map.get(from), oracle.get(&from));
                assert_eq!(map.next_from(from), oracle.range(from..).next().map(|(&seq, _)| seq));
            }
        }
    }

    #[test]
    fn a_page_goes_with_its_last_entry() {
        let mut map = SeqMap::default();
        (0..=PAGE).for_each(|seq| map.insert(Seq(seq), ()));
        for seq in 0..PAGE {
            map.remove(Seq(seq));
        }
        assert_eq!((map.pages.len(), map.page_numbers.len()), (1, 1));
    }
}
