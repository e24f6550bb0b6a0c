//! Finds the results that only silent nodes hold, and has every copy of them moved to disk.
//!
//! A silent node holds what it is listed for, the handles of the finished tasks that still have an attempt there, and
//! whatever is inside those values. So does a dead one, until its slack ends. What this node holds while it waits to be
//! listed counts too, since it may be waiting for a silent node. So does what another node says that it holds only
//! on a silent one's behalf. Nothing is freed, so a mistake here costs only time.

use std::collections::BTreeMap;

use crate::owner::results::holders::Holders;
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::{CopyId, Map, Message, NodeId, ResultId, Seq, Set, TaskSeq};

/// The most results that one message names, so that it fits in a batch.
const BATCH: usize = 4096;

/// Returns other owners' results, once for each hold that this owner has on them only on a silent node's behalf.
pub(in crate::owner) fn park_for(
    state: &OwnerState,
    holders: &Holders,
    silent: &Set<NodeId>,
    on_behalf: &Map<NodeId, Set<ResultId>>,
    services: &mut Services,
) -> Vec<ResultId> {
    let OwnerState { results, tasks, .. } = state;
    let listed = silent.iter().flat_map(|&node| holders.held_by(node));
    let indirect = on_behalf.iter().filter(|(node, _)| !silent.contains(node)).flat_map(|(&node, held)| {
        holders.held_by(node).filter(|&seq| held.contains(&results.owner.result(seq)))
    });
    let mut borrowed = Vec::new();
    let mut holds: Vec<Seq> = listed.chain(indirect).chain(holders.lingering()).collect();

    let mut attempts = Map::<TaskSeq, u32>::default();
    let stalled = silent.iter().flat_map(|&node| services.placement.tasks_on(node));
    let stalled = stalled.filter(|task| task.owner == results.owner).map(|task| task.seq);
    stalled.chain(tasks.prolonged()).for_each(|seq| *attempts.entry(seq).or_default() += 1);
    for task in
        attempts.iter().filter_map(|(&seq, &count)| tasks.get(seq).filter(|it| it.is_covering_only(count)))
    {
        holds.extend(task.handles().iter().filter(|&&it| results.own(it).is_some()).map(|it| it.seq));
        borrowed.extend(task.handles().iter().filter(|&&it| results.own(it).is_none()));
    }

    let (mut silent_holds, mut copies) = (Map::<Seq, u32>::default(), BTreeMap::<NodeId, Vec<CopyId>>::new());
    while let Some(seq) = holds.pop() {
        let count = silent_holds.entry(seq).or_default();
        *count += 1;
        let Some(entry) = results.get(seq).filter(|entry| entry.holds == *count) else { continue };
        if let Some(inner) = entry.inner.as_ref().filter(|inner| inner.is_holding) {
            holds.extend(&inner.own);
            borrowed.extend(&inner.borrowed);
        }
        let Some(stored) = entry.stored() else { continue };
        for &node in stored.copies.iter().filter(|&&node| !services.cx.suspicion.is_suspect(node)) {
            copies.entry(node).or_default().push(results.copy(seq, stored.checksum));
        }
    }
    for (node, copies) in copies {
        copies.chunks(BATCH).for_each(|batch| services.cx.send(node, Message::Park(batch.to_vec())));
    }
    borrowed
}

/// Tells other owners of the results on which these are all the holds that this node has.
pub(in crate::owner) fn tell_lenders(mut holds: Vec<ResultId>, services: &mut Services) {
    holds.sort_unstable();
    let mut by_lender = BTreeMap::<NodeId, Vec<ResultId>>::new();
    for same in
        holds.chunk_by(|a, b| a == b).filter(|same| services.borrows.holds(same[0]) as usize == same.len())
    {
        by_lender.entry(same[0].owner.node).or_default().push(same[0]);
    }
    for (node, results) in by_lender {
        results
            .chunks(BATCH)
            .for_each(|batch| services.cx.send(node, Message::HeldForSilent(batch.to_vec())));
    }
}
