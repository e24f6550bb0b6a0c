//! Finds the results that only silent nodes hold, and has every copy of them moved to disk.
//!
//! A silent node holds what it is listed for, the handles of the finished tasks that still have an attempt there, and
//! whatever is inside those values. So does a dead one, until its slack ends. What this node holds while it waits to be
//! listed counts too, since it may be waiting for a silent node. Nothing is freed, so a mistake here costs only time.

use std::collections::BTreeMap;

use super::books::Books;
use super::holders::Holders;
use crate::context::Services;
use crate::{CopyId, Map, Message, NodeId, ResultId, Seq, Set, TaskSeq};

/// `gated` are the results that this node holds until some other owner has listed it.
pub(super) fn park_for(
    books: &Books,
    holders: &Holders,
    silent: &Set<NodeId>,
    gated: &Set<ResultId>,
    services: &mut Services,
) {
    let Books { results, tasks, .. } = books;
    let listed = silent.iter().flat_map(|&node| holders.held_by(node));
    let gated = holders.held_by(results.owner.node).filter(|&seq| gated.contains(&results.owner.result(seq)));
    let mut holds: Vec<Seq> = listed.chain(gated).chain(holders.lingering()).collect();

    let mut attempts = Map::<TaskSeq, u32>::default();
    let stalled = silent.iter().flat_map(|&node| services.placement.tasks_on(node));
    let stalled = stalled.filter(|task| task.owner == results.owner).map(|task| task.seq);
    stalled.chain(tasks.prolonged()).for_each(|seq| *attempts.entry(seq).or_default() += 1);
    for task in
        attempts.iter().filter_map(|(&seq, &count)| tasks.get(seq).filter(|it| it.is_covering_only(count)))
    {
        holds.extend(task.handles().iter().filter(|&&it| results.own(it).is_some()).map(|it| it.seq));
    }

    let (mut silent_holds, mut copies) = (Map::<Seq, u32>::default(), BTreeMap::<NodeId, Vec<CopyId>>::new());
    while let Some(seq) = holds.pop() {
        let count = silent_holds.entry(seq).or_default();
        *count += 1;
        let Some(entry) = results.get(seq).filter(|entry| entry.holds == *count) else { continue };
        holds.extend(entry.inner.iter().filter(|inner| inner.is_holding).flat_map(|inner| &inner.own));
        let Some(stored) = entry.stored() else { continue };
        for &node in stored.copies.iter().filter(|&&node| !services.cx.suspicion.is_suspect(node)) {
            copies.entry(node).or_default().push(results.copy(seq, stored.checksum));
        }
    }
    copies.into_iter().for_each(|(node, copies)| services.cx.send(node, Message::Park(copies)));
}
