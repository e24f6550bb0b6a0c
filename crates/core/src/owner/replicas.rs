//! Second copies of values that would take long to rebuild, so that a rebuild need not go back to the start.
//!
//! A *replicated* value has copies on two nodes. It keeps both when its last hold goes, on disk, for as long as a
//! rebuild could come to read it. Its recipe stays too, so **no promise depends on a replica**, and a store may drop one.
//!
//! A task is *shielded* when no rebuild would run it: each of its outputs is replicated, kept, gone or superseded. A
//! result is *superseded* when nothing holds it, and only shielded tasks retain it. Its copies are then freed. So each
//! new replica frees those behind it, and a chain has one or two at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use super::books::Books;
use super::entry::{Entry, Stored};
use crate::context::Services;
use crate::policy::{Outputs, Replay, Replication, replica_node};
use crate::{CopyId, Message, NodeId, Output, Seq, TaskSeq, Time};

/// A result is held while its replica is on its way, and for no longer than this, since its memory must be reclaimed
/// within 30 s of its last reference.
const COPY_HOLDS_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub(super) struct Replicas {
    policy: Replication,
    /// The results that are held for this, each with the node that is fetching it and when the hold ends.
    on_their_way: BTreeMap<Seq, (NodeId, Time)>,
}

/// A task's outputs have been accepted. Notes their replay time, and has them replicated if that is due.
pub(super) fn on_made(
    books: &mut Books,
    seq: TaskSeq,
    runner: NodeId,
    (returned, ran_us): (&[Output], u32),
    services: &mut Services,
) {
    let Books { results, tasks, replicas, .. } = books;
    replicas.policy.on_ran(ran_us);
    if returned.iter().all(|output| output.stored_bytes() == 0) {
        return;
    }
    let task = tasks.get(seq).expect("an attempt of it is ending");
    let inputs = task.inputs().iter().filter_map(|&input| results.own(input));
    let with_recipes = inputs.filter(|input| input.output.is_some());
    let replay = Replay::new(with_recipes.map(|input| (input.replay_us, input.retains)), ran_us);
    let mut outputs = Outputs::default();
    for result in task.outputs(seq) {
        let Some(entry) = results.get_mut(result).filter(|entry| !entry.is_replicated()) else { continue };
        entry.replay_us = replay.total_us();
        if let Some(stored) = at_risk(entry) {
            outputs.count += 1;
            outputs.bytes += stored.size;
            outputs.are_awaited |= entry.task_holds > 0;
        }
    }
    // A copy on the owner's node lasts as long as the owner does.
    if runner == services.cx.me.node || !replicas.policy.is_due(&replay, outputs) {
        return;
    }
    let machine_of = |node| services.cx.roster.peer(node).map(|peer| peer.address.ip());
    if let Some(node) = replica_node(runner, &task.template, &services.placement.policy, machine_of) {
        replicas.policy.on_replicating(outputs);
        task.outputs(seq).for_each(|result| replicate(books, result, node, services));
    }
}

/// The value, if it is wanted and its loss would run its task again.
fn at_risk(entry: &Entry) -> Option<&Stored> {
    let is_wanted = entry.holds > 0 && entry.output.is_some() && entry.is_finished();
    entry.stored().filter(|stored| is_wanted && !stored.is_replicated)
}

fn replicate(books: &mut Books, seq: Seq, node: NodeId, services: &mut Services) {
    let Books { results, replicas, .. } = books;
    let cx = &mut services.cx;
    let Some(location) =
        results.get(seq).and_then(at_risk).is_some().then(|| results.location(seq, cx)).flatten()
    else {
        return;
    };
    // Its descendants are timed as if this had already worked. If it fails, a later one is replicated instead.
    results.entry(seq).replay_us = 0;
    if replicas.on_their_way.insert(seq, (node, cx.now + COPY_HOLDS_FOR)).is_none() {
        results.hold(seq);
    }
    cx.expect(node);
    cx.send(node, Message::Replicate(location));
}

/// A node has said that it has a copy, or that it has none, and the owner's list is up to date with that.
pub(super) fn on_reported(books: &mut Books, node: NodeId, copy: CopyId) {
    let seq = copy.result.seq;
    if books.replicas.on_their_way.get(&seq).is_none_or(|&(asked, _)| asked != node) {
        return;
    }
    books.replicas.on_their_way.remove(&seq);
    if let Some(stored) = books.results.stored_as(copy)
        && let Some(index @ 1..) = stored.copies.iter().position(|&each| each == node)
    {
        stored.copies.swap(1, index);
        stored.is_replicated = true;
        shield_maker(books, seq);
    }
    books.results.release(seq);
}

/// Frees a superseded result's copies, and goes on to its ancestors. Returns whether there was one to look at.
pub(super) fn step(books: &mut Books, services: &mut Services) -> bool {
    let Some(seq) = books.results.next_superseded() else { return false };
    if books.results.get(seq).is_some_and(|entry| entry.output.is_some() && entry.is_superseded()) {
        books.results.free_copies(seq, |_| true, &mut services.cx);
        shield_maker(books, seq);
    }
    true
}

fn shield_maker(books: &mut Books, seq: Seq) {
    if let Some(task) = books.results.task_of(seq) {
        books.tasks.shield_if_safe(task, &mut books.results);
    }
}

/// Lets go of the results whose replicas are overdue.
pub(super) fn expire(books: &mut Books, now: Time) {
    for (seq, _) in books.replicas.on_their_way.extract_if(.., |_, (_, until)| *until <= now) {
        books.results.release(seq);
    }
}
