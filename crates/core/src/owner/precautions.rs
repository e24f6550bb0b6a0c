//! The second copy of a [doubted](super::doubted) result, which it has before it is ready.
//!
//! The runner's copy stays the one that is never evicted. The second is on the owner's node, as a spare: it is spilled like
//! any other, but gives way when the disk is full. **So a precaution never takes the room that anything else needs, and
//! never fails a task.** If the owner's node has no room, now or later, another node takes the second copy.
//!
//! What becomes of it after the last hold is in `results/doubted.rs`.

use std::time::Duration;

use super::books::Books;
use super::entry::Entry;
use super::securing::{self, Insecure};
use super::timers::Timers;
use crate::context::{Context, Services};
use crate::policy::replica_node;
use crate::store::{Keeping, Taker, Unavailable};
use crate::{AttemptId, CopyId, Extent, Map, Message, NodeId, Seq, TaskSeq, Time, Warning};

/// Outputs wait for other nodes to take a copy for this long, and as long as the bytes would take on a slow link.
const PATIENCE: Duration = Duration::from_secs(3);
const SLOW_LINK_BYTES_PER_US: u64 = 10;

/// A download that breaks is tried again at the next tick, this many times, before outputs are given up as out of reach.
const FETCH_RETRIES: u8 = 20;

/// The attempt whose outputs wait for the copy, unless the result is ready already.
type Awaited = Option<(TaskSeq, AttemptId)>;

#[derive(Clone, Debug, Default)]
pub(super) struct Precautions {
    /// The results for which the owner's node has lately had no room, or no source.
    efforts: Map<Seq, Effort>,
    reviews: Timers<Seq>,
    has_warned: bool,
}

#[derive(Clone, Copy, Debug)]
struct Effort {
    /// The node that was asked instead, if there was one.
    heir: Option<NodeId>,
    awaited: Awaited,
    review_at: Time,
}

/// Starts to get a doubted result its second copy. Returns whether that takes time.
pub(super) fn take(books: &mut Books, seq: Seq, awaited: Awaited, services: &mut Services) -> bool {
    books.precautions.efforts.remove(&seq);
    fetch(books, seq, awaited, FETCH_RETRIES, services)
}

fn fetch(books: &mut Books, seq: Seq, awaited: Awaited, retries: u8, services: &mut Services) -> bool {
    let Services { cx, store, .. } = services;
    let Some(location) = books.results.location(seq, cx) else { return false };
    if !store.has(location.copy) && !store.has_room_to_spare(location.size, cx) {
        return ask_another_node(books, seq, awaited, services);
    }
    let taker = Taker::Owner { copy: location.copy, keeping: Keeping::Precaution { awaited, retries } };
    let Some(extent) = store.acquire(&location, taker, cx) else { return true };
    keep(books, location.copy, extent, services);
    services.store.unpin(extent);
    false
}

/// The owner's node has the copy, or will not get it. The caller ends the pin.
pub(super) fn on_fetched(
    books: &mut Books,
    copy: CopyId,
    (awaited, retries): (Awaited, u8),
    extent: Result<Extent, Unavailable>,
    services: &mut Services,
) {
    let seq = copy.result.seq;
    let Some(stored) = books.results.stored_as(copy) else { return resume(books, awaited, false, services) };
    let Context { suspicion, now, .. } = &services.cx;
    let is_in_reach = stored.copies.iter().any(|&node| !suspicion.is_suspect(node));
    let may_have_stalled = stored.copies.iter().any(|&node| suspicion.may_have_stalled(node, *now));
    // The outputs may have been given up since, or another effort may have begun.
    let is_superseded = match awaited {
        Some((task, attempt)) => !books.tasks.is_securing(task, attempt),
        None => books.precautions.efforts.contains_key(&seq),
    };
    let takes_time = match extent {
        Ok(extent) => {
            keep(books, copy, extent, services);
            false
        }
        Err(_) if is_superseded => return,
        Err(Unavailable::NoRoom(_)) => ask_another_node(books, seq, awaited, services),
        Err(Unavailable::NoSource) if awaited.is_none() => {
            return review_later(books, seq, None, None, services.cx.now + PATIENCE);
        }
        Err(Unavailable::NoSource) if is_in_reach && retries > 0 => {
            fetch(books, seq, awaited, retries - 1, services)
        }
        // A reader would wait for such a node too, rather than have the task run again.
        Err(Unavailable::NoSource) if !is_in_reach && may_have_stalled => {
            fetch(books, seq, awaited, retries, services)
        }
        Err(Unavailable::NoSource) => return resume(books, awaited, false, services),
    };
    if !takes_time {
        resume(books, awaited, true, services);
    }
}

/// A node says that it lacks the copy. If it was asked for the second, and outputs wait for that, the next node is tried.
pub(super) fn on_declined(books: &mut Books, node: NodeId, copy: CopyId, services: &mut Services) {
    let seq = copy.result.seq;
    let is_awaited = |effort: &Effort| effort.heir == Some(node) && effort.awaited.is_some();
    if books.precautions.efforts.get(&seq).is_some_and(is_awaited) && books.results.stored_as(copy).is_some()
    {
        let heir = ask_heir(books, seq, None, services);
        books.precautions.efforts.entry(seq).and_modify(|effort| effort.heir = heir);
    }
}

/// Returns whether the node's copy is the second that was asked for. It is then a spare, like the owner's.
pub(super) fn on_adopted(books: &mut Books, heir: NodeId, copy: CopyId, services: &mut Services) -> bool {
    let is_doubted =
        books.results.get(copy.result.seq).is_some_and(|it| it.holds > 0 && it.needs_precaution());
    if is_doubted && heir == services.cx.me.node && services.store.has(copy) {
        // The owner's copy has taken the place of the runner's.
        services.store.keep_in_place(copy);
    }
    let effort = books.precautions.efforts.get_mut(&copy.result.seq).filter(|it| it.heir == Some(heir));
    let Some((effort, stored)) = effort.zip(books.results.stored_as(copy)) else { return false };
    let (awaited, first) = (effort.awaited.take(), stored.copies[0]);
    let is_second = first != heir && !services.placement.is_draining(first);
    if is_second {
        books.results.add_copy(copy, heir, &mut services.cx);
        services.cx.send(heir, Message::Spare(copy));
    }
    resume(books, awaited, true, services);
    is_second
}

/// A node has dropped a copy of the result, or has been lost.
pub(super) fn on_copy_lost(books: &mut Books, seq: Seq, node: NodeId, services: &mut Services) {
    let me = services.cx.me.node;
    let Some(entry) = books.results.get(seq).filter(|entry| entry.needs_precaution()) else { return };
    let is_here = entry.stored().is_some_and(|stored| stored.copies.contains(&me));
    // Other nodes drop an unheld value's copies as they please. And one that is being seen to is reviewed in any case.
    let is_seen_to = books
        .precautions
        .efforts
        .get(&seq)
        .is_some_and(|effort| effort.awaited.is_some() || !services.cx.roster.is_dead(node));
    if !is_here && !is_seen_to && (node == me || (entry.holds > 0 && entry.is_finished())) {
        take(books, seq, None, services);
    }
}

pub(super) fn tick(books: &mut Books, services: &mut Services) {
    let now = services.cx.now;
    while let Some(seq) = books.precautions.reviews.pop_due(now) {
        let due = books.precautions.efforts.get(&seq).filter(|effort| effort.review_at <= now);
        let Some(&Effort { heir, awaited, .. }) = due else { continue };
        books.precautions.efforts.remove(&seq);
        // Rather than wait for ever, the result is ready with one copy and its recipe.
        resume(books, awaited, books.results.get(seq).and_then(Entry::stored).is_some(), services);
        let held = books.results.get(seq).filter(|entry| entry.holds > 0 && entry.needs_precaution());
        let has_second = |copies: &[NodeId]| heir.is_some_and(|heir| copies[1..].contains(&heir));
        if held.and_then(Entry::stored).is_some_and(|stored| !has_second(&stored.copies)) {
            take(books, seq, None, services);
        }
    }
}

fn keep(books: &mut Books, copy: CopyId, extent: Extent, services: &mut Services) {
    if books.results.stored_as(copy).is_some_and(|stored| stored.copies[0] == services.cx.me.node) {
        // It may be the only one, so a disk that fails to read it is given as long as for a value with no recipe.
        services.store.keep(copy, extent, books.results.job);
    } else {
        services.store.keep_as_spare(copy, extent, books.results.job);
    }
    books.results.add_copy(copy, services.cx.me.node, &mut services.cx);
    books.waiters.wake(copy.result.seq);
}

/// Returns whether there is one to ask.
fn ask_another_node(books: &mut Books, seq: Seq, awaited: Awaited, services: &mut Services) -> bool {
    let Services { cx, placement, prints, .. } = services;
    let Some(task) = books.results.task_of(seq).and_then(|task| books.tasks.get(task)) else { return false };
    let Some(location) = books.results.location(seq, cx) else { return false };
    if !std::mem::replace(&mut books.precautions.has_warned, true) {
        let warning = Warning::NoRoomToKeep { task: task.template.name.clone(), node: cx.me.node };
        prints.warn(books.results.job, warning, cx);
    }
    let first = books.results.stored_as(location.copy).expect("it is stored").copies[0];
    let machine_of = |node| cx.roster.peer(node).map(|peer| peer.address.ip());
    let neighbour = replica_node(first, &task.template, &placement.policy, machine_of);
    let review_at = cx.now + PATIENCE + Duration::from_micros(location.size / SLOW_LINK_BYTES_PER_US);
    let heir = ask_heir(books, seq, neighbour, services);
    review_later(books, seq, heir, heir.and(awaited), review_at);
    heir.is_some()
}

/// Asks a node that has neither the first copy nor the owner, and returns which.
fn ask_heir(
    books: &mut Books,
    seq: Seq,
    preferred: Option<NodeId>,
    services: &mut Services,
) -> Option<NodeId> {
    let Services { cx, placement, .. } = services;
    let unfit = [books.results.get(seq)?.stored()?.copies[0], cx.me.node];
    let in_turn = std::iter::from_fn(|| placement.policy.next_heir()).take(unfit.len() + 1);
    let heir = preferred.into_iter().chain(in_turn).find(|node| !unfit.contains(node))?;
    let location = books.results.location(seq, cx)?;
    cx.expect(heir);
    cx.send(heir, Message::Adopt(location));
    Some(heir)
}

fn review_later(books: &mut Books, seq: Seq, heir: Option<NodeId>, awaited: Awaited, review_at: Time) {
    books.precautions.efforts.insert(seq, Effort { heir, awaited, review_at });
    books.precautions.reviews.push(review_at, seq);
}

/// Outputs that were lost before they had a second copy have not been seen, so their task simply runs again.
fn resume(books: &mut Books, awaited: Awaited, has_value: bool, services: &mut Services) {
    if let Some((task, attempt)) = awaited {
        let step = if has_value { Ok(()) } else { Err(Insecure::Unavailable(Unavailable::NoSource)) };
        securing::on_secured(books, task, attempt, step, services);
    }
}
