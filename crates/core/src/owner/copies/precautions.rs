//! The second copy of a [doubted](super::doubted) result, which it has before it is ready.
//!
//! **While it is held, it has two copies that no store will drop**: the first that is listed, and a second on the owner's
//! node, or on another if that has no room. `review` checks this whenever a copy comes or goes. A first copy on the owner's
//! node is enough, since the result would be lost with its owner in any case.
//!
//! A node that drains, or needs the room, keeps its second copy until another has taken one. If none will, the copy is
//! given up, so that a precaution does not fail a task. But that is only once the first copy's node has said that it still has it,
//! and never for a fault of the disk that may pass. Outputs that no other node will take wait for such a fault too.
//!
//! What becomes of it after the last hold is in `results/doubted.rs`.

use std::time::Duration;

use super::ask_to_adopt;
use super::securing::{self, Insecure};
use crate::context::Context;
use crate::owner::results::entry::{Entry, Stage};
use crate::owner::state::OwnerState;
use crate::owner::timers::Timers;
use crate::policy::replica_node;
use crate::services::Services;
use crate::signal::{Keeping, Taker, Unavailable};
use crate::timing::WRITE_FAULT_LASTS_AFTER;
use crate::{AttemptId, CopyId, Extent, Map, Message, NodeId, Seq, TaskSeq, Time, Warning};

/// Outputs wait for other nodes to take a copy for this long, and as long as the bytes would take on a slow link.
const PATIENCE: Duration = Duration::from_secs(3);
const SLOW_LINK_BYTES_PER_US: u64 = 10;

/// A download that breaks is tried again at the next tick, this many times, before outputs are given up as out of reach.
const FETCH_RETRIES: u8 = 20;

/// This many nodes are asked in a row for a second copy that something waits for.
const HEIRS_ASKED: u8 = 8;

/// The attempt whose outputs wait for the copy, unless the result is ready already.
type Awaited = Option<(TaskSeq, AttemptId)>;

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Precautions {
    /// The results for which the owner's node has lately had no room or no source, or whose second copy has to move.
    efforts: Map<Seq, Effort>,
    reviews: Timers<Seq>,
    has_warned: bool,
}

#[derive(Clone, Copy, Debug)]
struct Effort {
    /// The node that has been asked for a second copy, and has yet to answer.
    heir: Option<NodeId>,
    /// How many more may be asked if it declines.
    heirs_left: u8,
    /// The node whose second copy is to go.
    leaving: Option<NodeId>,
    awaited: Awaited,
    review_at: Time,
}

/// Starts to get a doubted result its second copy. Returns whether that takes time.
pub(in crate::owner) fn take(
    state: &mut OwnerState,
    seq: Seq,
    awaited: Awaited,
    services: &mut Services,
) -> bool {
    state.precautions.efforts.remove(&seq);
    fetch(state, seq, awaited, FETCH_RETRIES, services)
}

fn fetch(state: &mut OwnerState, seq: Seq, awaited: Awaited, retries: u8, services: &mut Services) -> bool {
    let Services { cx, store, .. } = services;
    let Some(location) = state.results.location(seq, cx) else { return false };
    if !store.has(location.copy) && !store.has_room_to_spare(location.size, cx) {
        return ask_another_node(state, seq, awaited, services);
    }
    let taker = Taker::Owner { copy: location.copy, keeping: Keeping::Precaution { awaited, retries } };
    let Some(extent) = store.acquire(&location, taker, cx) else { return true };
    keep(state, location.copy, extent, services);
    services.store.unpin(extent);
    false
}

/// The owner's node has the copy, or will not get it. The caller ends the pin.
pub(in crate::owner) fn on_fetched(
    state: &mut OwnerState,
    copy: CopyId,
    (awaited, retries): (Awaited, u8),
    extent: Result<Extent, Unavailable>,
    services: &mut Services,
) {
    let seq = copy.result.seq;
    let Some(stored) = state.results.stored_as(copy) else { return resume(state, awaited, false, services) };
    let Context { suspicion, now, .. } = &services.cx;
    let is_in_reach = stored.copies.iter().any(|&node| !suspicion.is_suspect(node));
    let may_have_stalled = stored.copies.iter().any(|&node| suspicion.may_have_stalled(node, *now));
    // The outputs may have been given up since, or another effort may have begun.
    let is_superseded = match awaited {
        Some((task, attempt)) => !state.tasks.is_securing(task, attempt),
        None => state.precautions.efforts.contains_key(&seq),
    };
    let takes_time = match extent {
        Ok(extent) => {
            keep(state, copy, extent, services);
            false
        }
        Err(_) if is_superseded => return,
        Err(Unavailable::NoRoom(_)) => ask_another_node(state, seq, awaited, services),
        Err(Unavailable::NoSource) if awaited.is_none() => {
            return review_later(state, seq, services.cx.now);
        }
        Err(Unavailable::NoSource) if is_in_reach && retries > 0 => {
            fetch(state, seq, awaited, retries - 1, services)
        }
        // A reader would wait for such a node too, rather than have the task run again.
        Err(Unavailable::NoSource) if !is_in_reach && may_have_stalled => {
            fetch(state, seq, awaited, retries, services)
        }
        Err(Unavailable::NoSource) => return resume(state, awaited, false, services),
    };
    if !takes_time {
        resume(state, awaited, true, services);
    }
}

/// A node has answered `TakeSecond`.
pub(in crate::owner) fn on_answer(
    state: &mut OwnerState,
    node: NodeId,
    copy: CopyId,
    is_taken: bool,
    services: &mut Services,
) {
    let seq = copy.result.seq;
    if is_taken {
        state.results.add_copy(copy, node, &mut services.cx);
        state.waiters.wake(seq);
    }
    let Some(first) = state.results.stored_as(copy).map(|stored| stored.copies[0]) else { return };
    // It is a mirror that was given up for its node's silence.
    if is_taken && first == services.cx.me.node && state.results.task_of(seq).is_none() {
        return services.cx.send(node, Message::Spare(copy));
    }
    let effort = state.precautions.efforts.get(&seq).copied();
    let (second, is_expected) = (state.results.second(seq), effort.is_some_and(|it| it.heir == Some(node)));
    let leaving = effort.and_then(|it| it.leaving).filter(|&leaving| Some(leaving) == second);
    if !is_taken || node == first {
        if is_expected {
            ask_heir(state, seq, None, services);
        }
    } else if second.is_none() || leaving.is_some_and(|leaving| leaving != node) {
        state.results.set_second(seq, node);
        state.precautions.efforts.remove(&seq);
        state.results.free_copies(seq, |each| Some(each) == leaving && each != first, &mut services.cx);
        resume(state, effort.and_then(|it| it.awaited), true, services);
    } else if second != Some(node) {
        services.cx.send(node, Message::Spare(copy));
    }
}

/// Whether the result needs its second copy, and this node has it.
pub(in crate::owner) fn relies_on_second(state: &OwnerState, seq: Seq, node: NodeId) -> bool {
    let needy = state.results.get(seq).filter(|entry| entry.needs_precaution()).and_then(Entry::stored);
    state.results.second(seq) == Some(node) && needy.is_some_and(|stored| stored.copies[0] != node)
}

/// Whether outputs on this node are held until they have their second copies. Their room may come back after that.
pub(in crate::owner) fn is_awaiting_copy_from(OwnerState { results, .. }: &OwnerState, node: NodeId) -> bool {
    let mut entries = results.stored_on(node).filter_map(|seq| results.get(seq));
    entries.any(|entry| entry.is_doubted && matches!(entry.stage, Stage::Securing(_)))
}

/// A node needs the room of what it takes for a second copy.
pub(in crate::owner) fn on_crowded(
    state: &mut OwnerState,
    node: NodeId,
    copy: CopyId,
    services: &mut Services,
) {
    let seq = copy.result.seq;
    let Some(first) = state.results.stored_as(copy).map(|stored| stored.copies[0]) else { return };
    if relies_on_second(state, seq, node) {
        move_second(state, seq, services);
    } else if node == first && state.results.is_held(seq) {
        ask_to_adopt(state, seq, node, &mut services.cx);
    } else if state.precautions.efforts.get(&seq).is_none_or(|effort| effort.heir != Some(node)) {
        services.cx.send(node, Message::Spare(copy));
    }
}

/// Looks for another node to take the second copy, unless one has been asked already.
pub(in crate::owner) fn move_second(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    let (me, leaving) = (services.cx.me.node, state.results.second(seq));
    if state.precautions.efforts.get(&seq).is_some_and(|it| it.leaving == leaving || it.awaited.is_some()) {
        return;
    }
    if leaving == Some(me) {
        warn_once(state, seq, services);
    }
    let review_at = deadline(state, seq, services.cx.now);
    begin(state, seq, Effort { heir: None, heirs_left: HEIRS_ASKED, leaving, awaited: None, review_at });
    ask_heir(state, seq, Some(me), services);
}

/// A node has said that it will not drop its copy.
pub(in crate::owner) fn on_adopted(
    state: &mut OwnerState,
    heir: NodeId,
    copy: CopyId,
    services: &mut Services,
) {
    let seq = copy.result.seq;
    if state.results.stored_as(copy).is_none_or(|stored| stored.copies[0] != heir) {
        return;
    }
    let is_doubted = state.results.get(seq).is_some_and(|it| it.holds > 0 && it.needs_precaution());
    if is_doubted && heir == services.cx.me.node && services.store.has(copy) {
        // The owner's copy has taken the place of the runner's.
        services.store.keep_in_place(copy);
    }
    let unwanted =
        state.precautions.efforts.get(&seq).filter(|it| it.heir.is_none()).and_then(|it| it.leaving);
    let unwanted =
        unwanted.filter(|&node| node != services.cx.me.node || !services.store.may_fault_pass(&services.cx));
    if let Some(leaving) = unwanted.filter(|&node| node != heir && !services.placement.is_draining(heir)) {
        state.results.free_copies(seq, |node| node == leaving, &mut services.cx);
    }
    review(state, seq, services);
}

/// A node has dropped a copy of the result, or has been lost.
pub(in crate::owner) fn on_copy_lost(
    state: &mut OwnerState,
    seq: Seq,
    node: NodeId,
    services: &mut Services,
) {
    let efforts = &mut state.precautions.efforts;
    if services.cx.roster.is_dead(node) && efforts.get(&seq).is_some_and(|it| it.awaited.is_none()) {
        efforts.remove(&seq);
    }
    // Other nodes drop an unheld value's copies as they please, but the owner's own is to be kept for recipes.
    let is_unheld = state.results.get(seq).is_some_and(|it| it.holds == 0 && it.needs_precaution());
    if is_unheld && node == services.cx.me.node && !efforts.contains_key(&seq) {
        take(state, seq, None, services);
    }
    review(state, seq, services);
}

/// Gets a held result a second copy, and a dropped one a copy here, if it needs one and has none. One that is being seen to is
/// reviewed again later.
fn review(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    let Some(entry) = state.results.get(seq).filter(|entry| entry.needs_precaution()) else { return };
    let stored = entry.stored().expect("it needs a precaution");
    if entry.holds == 0 {
        if !stored.copies.contains(&services.cx.me.node) && !state.precautions.efforts.contains_key(&seq) {
            state.results.remind_holders(seq);
            take(state, seq, None, services);
        }
        return;
    }
    let (first, copy, is_finished) =
        (stored.copies[0], state.results.copy(seq, stored.checksum), entry.is_finished());
    if state.results.second(seq) == Some(first) {
        state.results.forget_second(seq);
        // Its adoption will check it, and by then a passing error of the disk must be waited out.
        if first == services.cx.me.node && services.store.has(copy) {
            services.store.keep_in_place(copy);
        }
    }
    let is_safe = first == services.cx.me.node || state.results.second(seq).is_some();
    if is_safe || state.precautions.efforts.contains_key(&seq) {
        return;
    }
    if is_finished {
        take(state, seq, None, services);
    } else {
        review_later(state, seq, services.cx.now);
    }
}

pub(in crate::owner) fn tick(state: &mut OwnerState, services: &mut Services) {
    let now = services.cx.now;
    for seq in state.results.take_unkept() {
        if !state.precautions.efforts.contains_key(&seq) {
            review_later(state, seq, now);
        }
    }
    while let Some(seq) = state.precautions.reviews.pop_due(now) {
        let due = state.precautions.efforts.get(&seq).filter(|effort| effort.review_at <= now);
        let Some(&Effort { awaited, .. }) = due else { continue };
        state.precautions.efforts.remove(&seq);
        if outwaits_fault(state, awaited, services) && take(state, seq, awaited, services) {
            continue;
        }
        // Rather than wait for ever, the result is ready with one copy and its recipe.
        resume(state, awaited, state.results.get(seq).and_then(Entry::stored).is_some(), services);
        review(state, seq, services);
    }
}

fn keep(state: &mut OwnerState, copy: CopyId, extent: Extent, services: &mut Services) {
    let (me, seq) = (services.cx.me.node, copy.result.seq);
    state.results.add_copy(copy, me, &mut services.cx);
    state.waiters.wake(seq);
    match state.results.stored_as(copy).map(|stored| stored.copies[0]) {
        // It may be the only one, so a disk that fails to read it is given as long as for a value with no recipe.
        Some(first) if first == me => services.store.keep(copy, extent, state.results.job),
        _ => {
            services.store.keep_as_second(copy, extent, state.results.job);
            state.results.set_second(seq, me);
        }
    }
}

/// Whether outputs are to go on waiting for the owner's disk, since its fault may pass.
fn outwaits_fault(state: &mut OwnerState, awaited: Awaited, Services { cx, store, .. }: &Services) -> bool {
    let securing = awaited.filter(|&(task, attempt)| state.tasks.is_securing(task, attempt));
    let Some((task, _)) = securing.filter(|_| store.may_fault_pass(cx)) else { return false };
    cx.now - *state.tasks.run(task).passing_shortage_since.get_or_insert(cx.now) < WRITE_FAULT_LASTS_AFTER
}

/// Returns whether there is one to ask, or a disk to wait for.
fn ask_another_node(state: &mut OwnerState, seq: Seq, awaited: Awaited, services: &mut Services) -> bool {
    warn_once(state, seq, services);
    // Only the owner's node can keep a dropped value.
    if awaited.is_none() && !state.results.is_held(seq) {
        review_later(state, seq, services.cx.now);
        return false;
    }
    let Services { cx, placement, .. } = services;
    let Some(task) = state.results.task_of(seq).and_then(|task| state.tasks.get(task)) else { return false };
    let Some(stored) = state.results.get(seq).and_then(Entry::stored) else { return false };
    let machine_of = |node| cx.roster.peer(node).map(|peer| peer.address.ip());
    let neighbour = replica_node(stored.copies[0], &task.template, &placement.policy, machine_of);
    // A later review asks one node, and another each time. The neighbour may be the one that has no room.
    let (preferred, heirs_left) = if awaited.is_some() { (neighbour, HEIRS_ASKED) } else { (None, 1) };
    let (review_at, me) = (deadline(state, seq, cx.now), cx.me.node);
    begin(state, seq, Effort { heir: None, heirs_left, leaving: None, awaited, review_at });
    let takes_time = ask_heir(state, seq, preferred.filter(|&node| node != me), services)
        || outwaits_fault(state, awaited, services);
    if !takes_time {
        state.precautions.efforts.entry(seq).and_modify(|effort| effort.awaited = None);
    }
    takes_time
}

fn warn_once(state: &mut OwnerState, seq: Seq, Services { cx, prints, .. }: &mut Services) {
    let Some(task) = state.results.task_of(seq).and_then(|task| state.tasks.get(task)) else { return };
    if !std::mem::replace(&mut state.precautions.has_warned, true) {
        let warning = Warning::NoRoomToKeep { task: task.template.name.clone(), node: cx.me.node };
        prints.warn(state.results.job, warning, cx);
    }
}

/// Asks the next node for the effort's second copy, and returns whether there is one. If there is none and a copy is
/// leaving, the first copy's node is asked to confirm that it has its own.
fn ask_heir(state: &mut OwnerState, seq: Seq, preferred: Option<NodeId>, services: &mut Services) -> bool {
    let Services { cx, placement, .. } = services;
    let Some(location) = state.results.location(seq, cx) else { return false };
    let first = state.results.stored_as(location.copy).expect("it is stored").copies[0];
    let effort = state.precautions.efforts.get_mut(&seq).expect("it has begun");
    let (me, leaving) = (cx.me.node, effort.leaving);
    let preferred = preferred.filter(|&node| !placement.is_draining(node));
    let in_turn = std::iter::from_fn(|| placement.policy.next_heir()).take(4).filter(|&node| node != me);
    let mut fit = preferred.into_iter().chain(in_turn).filter(|&node| node != first && Some(node) != leaving);
    effort.heir = if effort.heirs_left > 0 { fit.next() } else { None };
    let Some(heir) = effort.heir else {
        if leaving.is_some() {
            ask_to_adopt(state, seq, first, cx);
        }
        return false;
    };
    effort.heirs_left -= 1;
    cx.expect(heir);
    cx.send(heir, Message::TakeSecond(location));
    true
}

fn deadline(state: &OwnerState, seq: Seq, now: Time) -> Time {
    let size = state.results.get(seq).and_then(Entry::stored).map_or(0, |stored| stored.size);
    now + PATIENCE + Duration::from_micros(size / SLOW_LINK_BYTES_PER_US)
}

fn review_later(state: &mut OwnerState, seq: Seq, now: Time) {
    begin(
        state,
        seq,
        Effort { heir: None, heirs_left: 0, leaving: None, awaited: None, review_at: now + PATIENCE },
    );
}

fn begin(state: &mut OwnerState, seq: Seq, effort: Effort) {
    state.precautions.efforts.insert(seq, effort);
    state.precautions.reviews.push(effort.review_at, seq);
}

/// Outputs that were lost before they had a second copy have not been seen, so their task simply runs again.
fn resume(state: &mut OwnerState, awaited: Awaited, has_value: bool, services: &mut Services) {
    if let Some((task, attempt)) = awaited {
        let step = if has_value { Ok(()) } else { Err(Insecure::Unavailable(Unavailable::NoSource)) };
        securing::on_secured(state, task, attempt, step, services);
    }
}
