//! Finds the results that only silent nodes hold, and has every copy of them moved to disk.
//!
//! A silent node holds what it is listed for, the handles of the finished tasks that still have an attempt there, and
//! whatever is inside those values. So does a dead one, until its slack ends. What this node holds while it waits to be
//! listed counts too, since it may be waiting for a silent node. So does what another node says that it holds only
//! on a silent one's behalf. Nothing is freed, so a mistake here costs only time.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::owner::Owners;
use crate::owner::seq_map::{SeqMap, SeqQueue};
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::{CopyId, Map, Message, NodeId, OwnerId, ResultId, Seq, Set, TaskSeq};

/// The most results that one message names. Its receiver deals with them all at once.
const BATCH: usize = 128;

/// One search, which counts a hold at each step. A result is parked when all its holds have been counted.
#[derive(Clone, Debug, Default)]
pub(crate) struct SilentHolds {
    by_owner: BTreeMap<OwnerId, Tally>,
    /// Other owners' results, once for each uncounted hold that this node has on them only on a silent node's behalf.
    borrowed: Vec<ResultId>,
    borrowed_counts: BTreeMap<ResultId, u32>,
    to_park: BTreeMap<NodeId, Vec<CopyId>>,
    to_tell: BTreeMap<NodeId, Vec<ResultId>>,
}

/// The holds on one owner's results.
#[derive(Clone, Debug, Default)]
struct Tally {
    uncounted: Vec<Seq>,
    uncounted_lists: Vec<SeqQueue>,
    counts: SeqMap<u32>,
}

impl SilentHolds {
    /// `borrowed` has the holds that this node has only on silent nodes' behalf, other than its owners'.
    pub fn new(
        silent: &Set<NodeId>,
        mut borrowed: Vec<ResultId>,
        owners: &Owners,
        services: &Services,
    ) -> Self {
        let mut by_owner = BTreeMap::new();
        for (state, holders) in owners.living.values().map(|owner| owner.parts()) {
            let mut tally = Tally { uncounted_lists: holders.queue_held_by(silent), ..Tally::default() };
            for handle in held_for_attempts(state, silent, services) {
                match state.results.own(handle) {
                    Some(_) => tally.uncounted.push(handle.seq),
                    None => borrowed.push(handle),
                }
            }
            by_owner.insert(state.results.owner, tally);
        }
        Self { by_owner, borrowed, ..Self::default() }
    }

    /// A live node holds the result only for the sake of silent ones. Call it before the first step, once for each such pair.
    pub fn add_indirect(&mut self, holder: NodeId, result: ResultId, owners: &Owners) {
        if owners.get(result.owner).is_some_and(|owner| owner.parts().1.is_listed(holder, result.seq)) {
            self.by_owner.entry(result.owner).or_default().uncounted.push(result.seq);
        }
    }

    /// Returns false once the search has ended.
    pub fn step(&mut self, owners: &Owners, Services { cx, borrows, .. }: &mut Services) -> bool {
        if let Some(result) = self.borrowed.pop() {
            let count = self.borrowed_counts.entry(result).or_default();
            *count += 1;
            if *count == borrows.holds(result) {
                add_to_batch(&mut self.to_tell, (result.owner.node, result), Message::HeldForSilent, cx);
            }
            return true;
        }
        let Some(mut first) = self.by_owner.first_entry() else {
            send_rest(&mut self.to_park, Message::Park, cx);
            send_rest(&mut self.to_tell, Message::HeldForSilent, cx);
            return false;
        };
        let Some((owner, seq)) = owners.get(*first.key()).zip(first.get_mut().next_hold()) else {
            first.remove();
            return true;
        };
        let (results, tally) = (&owner.parts().0.results, first.get_mut());
        let count = tally.counts.get_or_default(seq);
        *count += 1;
        let Some(entry) = results.get(seq).filter(|entry| entry.holds == *count) else { return true };
        if let Some(inner) = entry.inner.as_ref().filter(|inner| inner.is_holding) {
            tally.uncounted.extend(&inner.own);
            self.borrowed.extend(&inner.borrowed);
        }
        let Some(stored) = entry.stored() else { return true };
        for &node in &stored.copies {
            if !cx.suspicion.is_suspect(node) {
                add_to_batch(
                    &mut self.to_park,
                    (node, results.copy(seq, stored.checksum)),
                    Message::Park,
                    cx,
                );
            }
        }
        true
    }
}

impl Tally {
    fn next_hold(&mut self) -> Option<Seq> {
        loop {
            if let Some(seq) = self.uncounted.pop().or_else(|| self.uncounted_lists.last_mut()?.pop()) {
                return Some(seq);
            }
            self.uncounted_lists.pop()?;
        }
    }
}

/// The handles of the tasks that hold them only for attempts on silent nodes, or on dead ones.
fn held_for_attempts(state: &OwnerState, silent: &Set<NodeId>, services: &Services) -> Vec<ResultId> {
    let OwnerState { results, tasks, .. } = state;
    let mut attempts = Map::<TaskSeq, u32>::default();
    let stalled = silent.iter().flat_map(|&node| services.placement.tasks_on(node));
    let stalled = stalled.filter(|task| task.owner == results.owner).map(|task| task.seq);
    stalled.chain(tasks.prolonged()).for_each(|seq| *attempts.entry(seq).or_default() += 1);
    let finished =
        attempts.iter().filter_map(|(&seq, &count)| tasks.get(seq).filter(|it| it.is_covering_only(count)));
    finished.flat_map(|task| task.handles()).copied().collect()
}

fn add_to_batch<T>(
    batches: &mut BTreeMap<NodeId, Vec<T>>,
    (node, item): (NodeId, T),
    message: fn(Vec<T>) -> Message,
    cx: &mut Context,
) {
    let batch = batches.entry(node).or_default();
    if batch.len() == BATCH {
        cx.send(node, message(std::mem::take(batch)));
    }
    batch.push(item);
}

fn send_rest<T>(batches: &mut BTreeMap<NodeId, Vec<T>>, message: fn(Vec<T>) -> Message, cx: &mut Context) {
    std::mem::take(batches).into_iter().for_each(|(node, batch)| cx.send(node, message(batch)));
}
