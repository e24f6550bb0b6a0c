//! A map and a set for keys that are mostly consecutive.
//!
//! Neighbours share a page, so work that goes through results in order finds them in the cache. A page takes
//! room only for what is in it. Growing to millions causes no long pause, and memory comes back as they go.

use std::collections::{BTreeSet, VecDeque};
use std::{fmt, iter};

use crate::work::count_visit;
use crate::{Map, Seq};

/// A bit for each key of a page.
type Mask = u64;
const PAGE: u64 = Mask::BITS as u64;

#[derive(Clone, Debug)]
pub(super) struct SeqMap<T> {
    pages: Map<u64, Page<T>>,
    page_numbers: BTreeSet<u64>,
    len: usize,
}

#[derive(Clone, Debug)]
struct Page<T> {
    present: Mask,
    /// In the order of their keys. They mostly come at the back and go from the front.
    values: VecDeque<T>,
}

#[derive(Clone, Default)]
pub(super) struct SeqSet(Map<u64, Mask>);

/// The keys that a set had at some moment, to be taken one at a time. The last page is taken first, and is the lowest.
#[derive(Clone, Debug, Default)]
pub(super) struct SeqQueue(Vec<(u64, Mask)>);

impl<T> Default for SeqMap<T> {
    fn default() -> Self {
        Self { pages: Map::default(), page_numbers: BTreeSet::new(), len: 0 }
    }
}

impl<T> SeqMap<T> {
    pub fn get(&self, seq: Seq) -> Option<&T> {
        let page = self.pages.get(&page_of(seq))?;
        page.values.get(page.find(seq)?)
    }

    pub fn get_mut(&mut self, seq: Seq) -> Option<&mut T> {
        let page = self.pages.get_mut(&page_of(seq))?;
        page.values.get_mut(page.find(seq)?)
    }

    pub fn insert(&mut self, seq: Seq, value: T) {
        let page = match self.pages.get_mut(&page_of(seq)) {
            Some(page) => page,
            None => self.add_page(page_of(seq)),
        };
        assert!(page.find(seq).is_none(), "{seq:?} was used twice");
        page.values.insert(page.count_before(seq), value);
        page.present |= bit(seq);
        self.len += 1;
    }

    /// It will probably get as full as the one before, and growing it in steps would copy its entries each time.
    fn add_page(&mut self, number: u64) -> &mut Page<T> {
        let expected = self
            .pages
            .get(&number.wrapping_sub(1))
            .map_or(1, |before| before.values.len().next_power_of_two());
        self.page_numbers.insert(number);
        self.pages.entry(number).or_insert(Page { present: 0, values: VecDeque::with_capacity(expected) })
    }

    pub fn remove(&mut self, seq: Seq) -> Option<T> {
        let page = self.pages.get_mut(&page_of(seq))?;
        let value = page.values.remove(page.find(seq)?);
        page.present &= !bit(seq);
        self.len -= 1;
        if page.present == 0 {
            self.pages.remove(&page_of(seq));
            self.page_numbers.remove(&page_of(seq));
        } else if page.values.len() <= page.values.capacity() / 4 {
            // A new allocation, since a remnant left in place would keep the rest from serving another page.
            let mut smaller = VecDeque::with_capacity(page.values.len());
            smaller.append(&mut page.values);
            page.values = smaller;
        }
        value
    }

    pub fn get_or_default(&mut self, seq: Seq) -> &mut T
    where
        T: Default,
    {
        if self.get(seq).is_none() {
            self.insert(seq, T::default());
        }
        self.get_mut(seq).expect("it has just been inserted")
    }

    pub fn pop_first(&mut self) -> Option<(Seq, T)> {
        let seq = self.next_from(Seq(0))?;
        Some((seq, self.remove(seq)?))
    }

    /// The first key from this one on.
    pub fn next_from(&self, from: Seq) -> Option<Seq> {
        self.iter_from(from).next().map(|(seq, _)| seq)
    }

    /// The entries from this key on, in order.
    pub fn iter_from(&self, from: Seq) -> impl Iterator<Item = (Seq, &T)> {
        let pages = self.page_numbers.range(page_of(from)..).map(|number| (*number, &self.pages[number]));
        pages.flat_map(move |(number, page)| {
            let earlier = if number == page_of(from) { page.present & (bit(from) - 1) } else { 0 };
            keys(number, page.present & !earlier).zip(page.values.range(earlier.count_ones() as usize..))
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (Seq, &T)> {
        self.pages.iter().flat_map(|(&number, page)| keys(number, page.present).zip(&page.values))
    }

    pub fn len(&self) -> usize {
        self.len
    }
}

impl<T> Page<T> {
    fn find(&self, seq: Seq) -> Option<usize> {
        (self.present & bit(seq) != 0).then(|| self.count_before(seq))
    }

    fn count_before(&self, seq: Seq) -> usize {
        (self.present & (bit(seq) - 1)).count_ones() as usize
    }
}

impl SeqSet {
    /// Returns whether it is new.
    pub fn insert(&mut self, seq: Seq) -> bool {
        let present = self.0.entry(page_of(seq)).or_default();
        std::mem::replace(present, *present | bit(seq)) & bit(seq) == 0
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, seq: Seq) -> bool {
        let Some(present) = self.0.get_mut(&page_of(seq)).filter(|present| **present & bit(seq) != 0) else {
            return false;
        };
        *present &= !bit(seq);
        if *present == 0 {
            self.0.remove(&page_of(seq));
        }
        true
    }

    pub fn contains(&self, seq: Seq) -> bool {
        self.0.get(&page_of(seq)).is_some_and(|present| present & bit(seq) != 0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Seq> {
        self.0.iter().flat_map(|(&number, &present)| keys(number, present))
    }
}

impl From<&SeqSet> for SeqQueue {
    fn from(set: &SeqSet) -> Self {
        let mut pages: Vec<_> = set.0.iter().map(|(&number, &present)| (number, present)).collect();
        pages.sort_unstable_by(|a, b| b.cmp(a));
        Self(pages)
    }
}

impl SeqQueue {
    /// Takes the least key.
    pub fn pop(&mut self) -> Option<Seq> {
        let (number, present) = self.0.last_mut()?;
        let seq = keys(*number, *present).next().expect("no page is empty");
        *present &= !bit(seq);
        self.0.pop_if(|(_, present)| *present == 0);
        Some(seq)
    }
}

impl fmt::Debug for SeqSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

fn page_of(seq: Seq) -> u64 {
    seq.0 / PAGE
}

fn bit(seq: Seq) -> Mask {
    1 << (seq.0 % PAGE)
}

/// In order.
fn keys(page: u64, mut present: Mask) -> impl Iterator<Item = Seq> {
    iter::from_fn(move || {
        let seq = (present != 0).then(|| Seq(page * PAGE + u64::from(present.trailing_zeros())))?;
        count_visit();
        present &= !bit(seq);
        Some(seq)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_an_ordered_map() {
        const KEYS: u64 = 3 * PAGE + 3;
        let (mut map, mut oracle) = (SeqMap::default(), BTreeMap::new());
        // Each key is inserted and later removed, in a scattered order.
        for step in 0..2 * KEYS {
            let seq = Seq(step * 7 % KEYS);
            let removed = map.remove(seq);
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
    fn the_set_agrees_with_an_ordered_set() {
        const KEYS: u64 = 3 * PAGE + 3;
        let (mut set, mut oracle) = (SeqSet::default(), BTreeSet::new());
        for step in 0..2 * KEYS {
            let seq = Seq(step * 7 % KEYS);
            // The second time changes nothing, and says so.
            for _ in 0..2 {
                match step < KEYS {
                    true => assert_eq!(set.insert(seq), oracle.insert(seq)),
                    false => assert_eq!(set.remove(seq), oracle.remove(&seq)),
                }
            }
            assert_eq!(set.iter().collect::<BTreeSet<_>>(), oracle);
            assert!((0..=KEYS).map(Seq).all(|seq| set.contains(seq) == oracle.contains(&seq)));
        }
        assert!(set.is_empty());
    }

    #[test]
    fn an_entry_that_outlives_its_neighbours_does_not_keep_their_room() {
        let mut map = SeqMap::default();
        (0..PAGE).for_each(|seq| map.insert(Seq(seq), seq));
        for seq in 1..PAGE {
            map.remove(Seq(seq));
        }
        assert_eq!(map.pages[&0].values.capacity(), 1);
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
