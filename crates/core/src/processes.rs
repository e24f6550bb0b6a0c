//! What each local process has borrowed, pinned and begun to write, so that its death leaks nothing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use crate::borrows::Borrows;
use crate::context::Context;
use crate::store::Store;
use crate::work::count_visit;
use crate::{Extent, Map, ProcessId, ResultId, Seq, Set, Sizes, Template, TemplateId};

#[derive(Clone, Debug, Default)]
pub(crate) struct Processes {
    accounts: Map<ProcessId, Account>,
    /// The accounts of processes that have exited, until their holds and pins have been taken back.
    closed: Vec<Account>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Account {
    /// Its holds that are counted in [`Borrows`]. Those on its own results are in its own table.
    pub holds: Counts<ResultId>,
    pub pins: Counts<Extent>,
    /// Extents that it has been given to write in.
    pub drafts: Set<Extent>,
    pub templates: Map<TemplateId, Arc<Template>>,
    /// Only a worker's are followed.
    pub numbers: Numbers,
}

impl Processes {
    pub fn open(&mut self, process: ProcessId) {
        self.accounts.insert(process, Account::default());
    }

    pub fn get(&self, process: ProcessId) -> Option<&Account> {
        self.accounts.get(&process)
    }

    pub fn account(&mut self, process: ProcessId) -> &mut Account {
        self.accounts.get_mut(&process).expect("a process has an account until it has exited")
    }

    pub fn pin(&mut self, process: ProcessId, extent: Extent, store: &mut Store) {
        store.pin(extent);
        self.account(process).pins.add(extent);
    }

    pub fn unpin(&mut self, process: ProcessId, extent: Extent, store: &mut Store) {
        if self.account(process).pins.remove(extent) {
            store.unpin(extent);
        }
    }

    /// The process can use no handle again. The next steps take back its holds.
    pub fn end_holds(&mut self, process: ProcessId) {
        let Some(account) = self.accounts.get_mut(&process) else { return };
        self.closed.push(Account { holds: std::mem::take(&mut account.holds), ..Account::default() });
    }

    /// The process has exited. The next steps take back its holds and pins.
    pub fn close(&mut self, process: ProcessId, store: &mut Store) {
        let Some(mut account) = self.accounts.remove(&process) else { return };
        account.drafts.drain().for_each(|extent| store.unpin(extent));
        self.closed.push(account);
    }

    /// Takes back one hold or pin of a process that has exited. Returns whether there was anything to do.
    pub fn step(&mut self, borrows: &mut Borrows, store: &mut Store, cx: &mut Context) -> bool {
        let Some(account) = self.closed.last_mut() else { return false };
        if let Some(extent) = account.pins.pop() {
            store.unpin(extent);
        } else if let Some(result) = account.holds.pop() {
            borrows.release(result, cx);
        } else {
            self.closed.pop();
        }
        true
    }

    /// The processes that have borrowed a result, and how many handles each has.
    pub fn borrowers(&self, result: ResultId) -> impl Iterator<Item = (ProcessId, u32)> {
        self.accounts
            .iter()
            .filter_map(move |(&process, account)| Some((process, *account.holds.0.get(&result)?)))
    }

    pub fn explain(&self, result: ResultId) -> impl Iterator<Item = String> {
        self.borrowers(result).map(|(process, count)| format!("{process:?} has {count} handles"))
    }

    pub fn sizes(&self) -> Sizes {
        let sum = |size: fn(&Account) -> usize| self.accounts.values().chain(&self.closed).map(size).sum();
        vec![
            ("process holds", sum(|account| account.holds.0.len())),
            ("process pins", sum(|account| account.pins.0.len())),
            ("drafts", sum(|account| account.drafts.len())),
        ]
    }
}

/// Which numbers a process has given to results. Its threads may use them a little out of order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Numbers {
    /// None from this on is used.
    next: u64,
    /// The start and the end of each unused range below that.
    gaps: BTreeMap<u64, u64>,
}

impl Numbers {
    /// Marks so many as used, and returns whether they were all free.
    pub fn take(&mut self, Seq(first): Seq, count: u32) -> bool {
        let end = first.saturating_add(count.into());
        if first >= self.next && end <= Seq::FIRST_TWIN.0 {
            self.note_gap(self.next, first);
            self.next = end;
            return true;
        }
        let Some((gap_start, gap_end)) = self.gap_at(first).filter(|gap| end <= gap.1) else { return false };
        self.gaps.remove(&gap_start);
        self.note_gap(gap_start, first);
        self.note_gap(end, gap_end);
        true
    }

    pub fn is_used(&self, Seq(number): Seq) -> bool {
        number < self.next && self.gap_at(number).is_none()
    }

    fn gap_at(&self, number: u64) -> Option<(u64, u64)> {
        self.gaps.range(..=number).next_back().map(|(&start, &end)| (start, end)).filter(|gap| number < gap.1)
    }

    fn note_gap(&mut self, start: u64, end: u64) {
        if start < end {
            self.gaps.insert(start, end);
        }
    }
}

/// A set in which an item may be more than once.
#[derive(Clone, Debug)]
pub(crate) struct Counts<T>(BTreeMap<T, u32>);

impl<T> Default for Counts<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Copy + Ord> Counts<T> {
    pub fn add(&mut self, item: T) {
        count_visit();
        *self.0.entry(item).or_default() += 1;
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, item: T) -> bool {
        let Entry::Occupied(mut count) = self.0.entry(item) else { return false };
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
        true
    }

    /// Removes the least item once.
    pub fn pop(&mut self) -> Option<T> {
        count_visit();
        let item = *self.0.first_key_value()?.0;
        self.remove(item);
        Some(item)
    }

    pub fn contains(&self, item: T) -> bool {
        self.0.contains_key(&item)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn into_each(self) -> impl Iterator<Item = T> {
        self.0.into_iter().flat_map(|(item, count)| std::iter::repeat_n(item, count as usize))
    }
}
