//! The second copy of a [doubted](super::doubted) result, which it has before it is ready.
//!
//! **While it is held or a recipe needs it, it has two copies that no store will drop, on two machines**: the first that is
//! listed, and a second. [`restore`] sees to this whenever a copy comes, goes or moves, and tries again until it holds.
//! A copy on the owner's node is enough, since the result would be lost with its owner in any case.
//!
//! The second copy belongs on the owner's node, where no other node's death can touch it. It goes to another machine only
//! while the owner is [short of room](Shortage), and the owner then [fetches it later](super::fetching).
//!
//! **No copy that a value needs is given up for room** ([`may_leave`]). A node that needs the room keeps its copy until another
//! has taken one, and whoever wants that room waits or fails, as for any other full store.
//!
//! **New outputs wait for room for their second copy**, and their task fails if none comes. They do not wait for a machine:
//! in a cluster of one node, they are ready with one copy.
//!
//! What becomes of it after the last hold is in `results/doubted.rs` and `dropped.rs`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::requests::{self, Search, share_a_machine};
use super::securing::{self, Insecure};
use super::{draining, fetching, mirrors};
use crate::context::Context;
use crate::owner::results::entry::{Entry, Stored};
use crate::owner::retries::failing;
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::signal::Unavailable;
use crate::timing::WRITE_FAULT_LASTS_AFTER;
use crate::{
    AttemptId, Cause, CopyId, CopyPurpose, Extent, IrreplaceableMessage, Message, NodeId, Seq, TaskSeq, Time,
    Warning,
};

/// A value of up to this size is fetched by its owner however busy that is. Its bytes cost the owner little more than the
/// messages would that sent it elsewhere.
const SMALL_BYTES: u64 = 16 << 10;

/// Outputs wait for another node to take a copy for this long, and as long as the bytes would take on a slow link.
const PATIENCE: Duration = Duration::from_secs(3);
const SLOW_LINK_BYTES_PER_US: u64 = 10;

/// A download that breaks is tried again at the next tick, this many times, before outputs are given up as out of reach.
const FETCH_RETRIES: u8 = 20;

/// This many nodes are asked in a row. An effort that has failed before asks one, and another each time.
const NODES_ASKED: u8 = 8;

/// There are more only while a lost node's copies are replaced, and one step must not visit all of those.
const EFFORTS_LOOKED_AT: usize = 16 << 10;

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Seconds {
    efforts: BTreeMap<Seq, Effort>,
    /// The efforts that are due at some time, the earliest first.
    timers: BTreeSet<(Time, Seq)>,
    has_warned: bool,
}

/// The getting of one second copy.
#[derive(Clone, Copy, Debug)]
struct Effort {
    goal: Goal,
    /// The node that has been asked, and has yet to answer.
    asked: Option<(NodeId, CopyId)>,
    asks_left: u8,
    /// So many more are asked on any machine, if the others have refused and a ready value would be left with one copy.
    last_resorts_left: u8,
    /// The node that was asked last, also by an earlier effort that found none.
    last_asked: Option<NodeId>,
    retries_left: u8,
    /// The owner's store has turned the copy away.
    was_refused: bool,
    /// It has found no node, and begins again when it is due.
    is_resting: bool,
    due: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::owner) enum Goal {
    /// This attempt's outputs wait for the copy.
    Secure(TaskSeq, AttemptId),
    /// The result is ready, and its second copy is lost, is on a silent node, or is on the first one's machine.
    Replace,
    /// This node drains, or needs the room of its second copy.
    Vacate(NodeId),
    /// The owner's own copy is to go, but only once two other nodes have theirs.
    HandOn,
}

/// Why the owner's node does not take a second copy now. The less pressing that is, the safer another node must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shortage {
    /// Its store is full, so any other node is better than none.
    Room,
    /// It has used its share of its store. The other node must not die with the first copy's, unless the owner would too.
    Share,
}

impl Seconds {
    pub fn is_at_work_on(&self, seq: Seq) -> bool {
        self.efforts.get(&seq).is_some_and(|effort| !effort.is_resting)
    }

    pub fn is_replacing(&self, seq: Seq) -> bool {
        self.efforts.get(&seq).is_some_and(|effort| !effort.is_resting && effort.goal == Goal::Replace)
    }

    pub fn has_asked(&self, node: NodeId, copy: CopyId) -> bool {
        self.efforts.get(&copy.result.seq).is_some_and(|effort| effort.asked == Some((node, copy)))
    }

    pub fn len(&self) -> usize {
        self.efforts.len()
    }
}

/// Starts to get a doubted result its second copy. Returns whether outputs have to wait for that.
pub(in crate::owner) fn take(state: &mut OwnerState, seq: Seq, goal: Goal, services: &mut Services) -> bool {
    begin(state, seq, goal, None, services);
    state.seconds.efforts.get(&seq).is_some_and(|effort| matches!(effort.goal, Goal::Secure(..)))
}

/// `earlier` is the effort that has just rested, if this one follows it.
fn begin(state: &mut OwnerState, seq: Seq, goal: Goal, earlier: Option<Effort>, services: &mut Services) {
    forget(state, seq);
    let (asks_left, last_asked) = earlier.map_or((NODES_ASKED, None), |effort| (1, effort.last_asked));
    let (asked, was_refused, is_resting, due) = Default::default();
    let effort = Effort {
        goal,
        asked,
        asks_left,
        last_resorts_left: asks_left,
        last_asked,
        retries_left: FETCH_RETRIES,
        was_refused,
        is_resting,
        due,
    };
    state.seconds.efforts.insert(seq, effort);
    proceed(state, seq, services);
}

/// Ends the work on a result's second copy. No outputs may be waiting for it.
pub(super) fn forget(state: &mut OwnerState, seq: Seq) {
    set_due(state, seq, None);
    if let Some((node, copy)) = state.seconds.efforts.remove(&seq).and_then(|effort| effort.asked) {
        state.copy_requests.close(node, CopyPurpose::Second, copy);
    }
}

/// Takes an effort's next step: asks another node, has the owner's fetch the copy, or rests.
fn proceed(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    let Some(&effort) = state.seconds.efforts.get(&seq) else { return };
    let Some(Stored { checksum, size, .. }) = state.results.get(seq).and_then(Entry::stored) else {
        return finish(state, seq, services);
    };
    let (Services { cx, store, .. }, size) = (&*services, *size);
    let is_here = store.has(state.results.copy(seq, *checksum));
    let may_move = may_go_elsewhere(state, seq) && !super::is_first(state, seq, cx.me.node);
    let shortage = if effort.goal == Goal::HandOn {
        Some(Shortage::Share)
    } else if effort.was_refused
        || effort.goal == Goal::Vacate(cx.me.node)
        || !(is_here || store.has_room_to_spare(size, cx))
    {
        Some(Shortage::Room)
    } else {
        (may_move && !fetching::has_share_for(state, size, services)).then_some(Shortage::Share)
    };
    if shortage.is_some() && !is_another_nodes_need(effort, services) {
        warn_once(state, seq, services);
    }
    if shortage.is_some() && matches!(effort.goal, Goal::Secure(..)) {
        mark_irreplaceable(state, seq, &mut services.cx);
    }
    if shortage.is_some_and(|shortage| ask_another_node(state, seq, shortage, services)) {
        return;
    }
    // Outputs would fail for want of the copy, so the owner's store is asked even if it must drop a spare one.
    let is_last_resort = matches!(effort.goal, Goal::Secure(..)) && !effort.was_refused;
    if (shortage == Some(Shortage::Room) && !is_last_resort) || effort.goal == Goal::HandOn {
        return give_up(state, seq, services);
    }
    set_due(state, seq, None);
    fetching::start(state, seq, services);
}

fn is_another_nodes_need(effort: Effort, services: &Services) -> bool {
    matches!(effort.goal, Goal::Vacate(node) if node != services.cx.me.node)
}

/// Whether two other machines may stand in for an owner that has used its share. They may not for a recipe that cannot
/// run again, as when it needs the state of a pool's worker.
pub(super) fn may_go_elsewhere(state: &OwnerState, seq: Seq) -> bool {
    let is_large = |entry: &Entry| entry.stored().is_some_and(|stored| stored.size > SMALL_BYTES);
    let task = state.results.task_of(seq).and_then(|task| state.tasks.get(task));
    state
        .results
        .get(seq)
        .is_some_and(|entry| entry.needs_precaution() && !entry.is_kept_for_recipes() && is_large(entry))
        && task.is_some_and(|task| task.template.group.is_none_or(|group| !group.is_stateful))
}

/// Returns whether there is one to ask.
fn ask_another_node(state: &mut OwnerState, seq: Seq, shortage: Shortage, services: &mut Services) -> bool {
    let (me, Effort { goal, asks_left, last_resorts_left, last_asked, .. }) =
        (services.cx.me.node, state.seconds.efforts[&seq]);
    let stored = state.results.get(seq).and_then(Entry::stored).expect("it is stored");
    let (first, size, copy) = (stored.copies[0], stored.size, state.results.copy(seq, stored.checksum));
    let is_left_with_one = match goal {
        Goal::Vacate(leaving) => services.placement.is_draining(leaving),
        Goal::Replace => usable_second(state, seq).is_none(),
        Goal::Secure(..) | Goal::HandOn => false,
    };
    let has_last_resort = last_resorts_left > 0 && is_left_with_one && shortage == Shortage::Room;
    if (asks_left == 0 && !has_last_resort)
        || !state.results.needs_precaution(seq)
        || !has_source(stored, &services.cx)
    {
        return false;
    }
    // The neighbour may be the one that has no room.
    let search = if asks_left == NODES_ASKED {
        Search::Neighbours
    } else {
        last_asked.filter(|_| asks_left <= 1).map_or(Search::InTurn, Search::After)
    };
    let is_excluded = |node| node == me || node == first || goal == Goal::Vacate(node);
    let choice =
        requests::choose(state, seq, search, (asks_left > 0).then_some(first), is_excluded, services);
    let needs_another_machine = match shortage {
        // A second copy that is staying gains nothing by moving within its machine.
        Shortage::Room => goal == Goal::Replace && usable_second(state, seq).is_some(),
        Shortage::Share => !is_on_owners_machine(first, &services.cx),
    };
    let Some(node) = choice.filter(|it| it.is_apart || !needs_another_machine).map(|it| it.node) else {
        return false;
    };
    let effort = state.seconds.efforts.get_mut(&seq).expect("it has begun");
    (effort.asked, effort.last_asked) = (Some((node, copy)), Some(node));
    *if asks_left > 0 { &mut effort.asks_left } else { &mut effort.last_resorts_left } -= 1;
    let slow_copy = Duration::from_micros(size / SLOW_LINK_BYTES_PER_US);
    set_due(state, seq, Some(services.cx.now + PATIENCE + slow_copy));
    requests::ask(state, seq, CopyPurpose::Second, node, &mut services.cx);
    true
}

/// The second copy's node, unless that has [fallen silent](super::stand_ins).
fn usable_second(state: &OwnerState, seq: Seq) -> Option<NodeId> {
    state.results.second(seq).filter(|&node| !state.stand_ins.is_silent(node))
}

/// One machine has many loopback addresses.
fn is_on_owners_machine(node: NodeId, cx: &Context) -> bool {
    share_a_machine(node, cx.me.node, cx)
        || cx.roster.peer(node).is_some_and(|it| it.address.ip().is_loopback())
}

fn has_source(stored: &Stored, cx: &Context) -> bool {
    stored.copies.iter().any(|&node| !cx.suspicion.is_suspect(node) && !cx.roster.is_dead(node))
}

/// No node takes the copy for now.
fn give_up(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    let effort = state.seconds.efforts.get_mut(&seq).expect("it has begun");
    effort.is_resting = true;
    match effort.goal {
        Goal::Secure(..) => stop_waiting_if_in_vain(state, seq, services),
        Goal::Replace => draining::resume(state, seq, services),
        Goal::Vacate(leaving) => {
            let first = state.results.get(seq).and_then(Entry::stored).expect("it is stored").copies[0];
            if may_leave(leaving, first, services) {
                requests::ask(state, seq, CopyPurpose::First, first, &mut services.cx);
            }
        }
        Goal::HandOn => {
            state.handing_on.rest(services.cx.now);
            forget(state, seq);
            return restore(state, seq, services);
        }
    }
    set_due(state, seq, Some(services.cx.now + PATIENCE));
}

/// Whether a second copy that no node will take may go, once the first copy's node has confirmed its own. It may if the
/// value does not need it, or if its node is about to go in any case.
fn may_leave(leaving: NodeId, first: NodeId, services: &Services) -> bool {
    leaving != first
        && !services.placement.is_draining(first)
        && (first == services.cx.me.node || services.placement.is_draining(leaving))
}

/// A rebuild's outputs have been ready before, and have just come out the same. Refusing them would lose them, so they
/// wait only for a fault of the owner's disk, which may pass. So do outputs that have no other node to wait for.
fn stop_waiting_if_in_vain(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    let Goal::Secure(task, attempt) = state.seconds.efforts[&seq].goal else { return };
    let first = state.results.get(seq).and_then(Entry::stored).expect("it is stored").copies[0];
    let is_alone =
        services.placement.policy.fleet_after(first).all(|it| it == first || it == services.cx.me.node);
    let must_wait = state.tasks.phase(task).is_some()
        && if is_alone || state.tasks.run(task).is_rebuild {
            services.store.may_fault_pass(&services.cx) && !has_waited_for_room(state, task, services.cx.now)
        } else {
            state.results.needs_precaution(seq)
        };
    if !must_wait {
        state.seconds.efforts.get_mut(&seq).expect("it has begun").goal = Goal::Replace;
        securing::on_secured(state, task, attempt, Ok(()), services);
    }
}

/// The wait outlasts a disk's fault, and the restart of a node that had room.
fn has_waited_for_room(state: &mut OwnerState, task: TaskSeq, now: Time) -> bool {
    now - *state.tasks.run(task).passing_shortage_since.get_or_insert(now) >= WRITE_FAULT_LASTS_AFTER
}

fn fail_for_room(state: &mut OwnerState, seq: Seq, task: TaskSeq, services: &mut Services) {
    let size = state.results.get(seq).and_then(Entry::stored).map_or(0, |stored| stored.size);
    let cause = Cause::StoreFull(services.store.refusal_of_second(size));
    forget(state, seq);
    let failure = failing::failure(state, task, services.cx.me.node, cause);
    failing::fail(state, task, failure, services);
}

/// The result has its second copy, or has lost its first. Outputs that are lost have not been seen, so their task runs again.
fn finish(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    let has_value = state.results.get(seq).is_some_and(|entry| entry.stored().is_some());
    end(state, seq, has_value, services);
    // The first copy may have moved meanwhile.
    restore(state, seq, services);
    draining::resume(state, seq, services);
}

/// An output that is held only because it waits for its copy need not wait.
pub(super) fn end_if_unwanted(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    if state.seconds.efforts.get(&seq).is_some_and(|effort| matches!(effort.goal, Goal::Secure(..)))
        && state.results.get(seq).is_some_and(|it| !it.is_finished() && (it.holds, it.retains) == (1, 0))
    {
        end(state, seq, true, services);
    }
}

fn end(state: &mut OwnerState, seq: Seq, has_value: bool, services: &mut Services) {
    let goal = state.seconds.efforts.get(&seq).map(|effort| effort.goal);
    forget(state, seq);
    if let Some(Goal::Secure(task, attempt)) = goal {
        let step = if has_value { Ok(()) } else { Err(Insecure::Unavailable(Unavailable::NoSource)) };
        securing::on_secured(state, task, attempt, step, services);
    }
}

fn set_due(state: &mut OwnerState, seq: Seq, due: Option<Time>) {
    if let Some(effort) = state.seconds.efforts.get_mut(&seq) {
        if let Some(before) = std::mem::replace(&mut effort.due, due) {
            state.seconds.timers.remove(&(before, seq));
        }
        state.seconds.timers.extend(due.map(|due| (due, seq)));
    }
}

/// The owner's node has the copy of the value that stands. The caller ends the pin.
pub(super) fn on_fetched(state: &mut OwnerState, copy: CopyId, extent: Extent, services: &mut Services) {
    let (me, seq) = (services.cx.me.node, copy.result.seq);
    state.results.add_copy(copy, me, &mut services.cx);
    state.waiters.wake(seq);
    if super::is_first(state, seq, me) {
        // It may be the only one, so a disk that fails to read it is given as long as for a value with no recipe.
        services.store.keep(copy, extent, state.results.job);
    } else {
        services.store.keep_as_second(copy, extent, state.results.job);
    }
    if !state.results.is_held(seq) {
        // It may have been dropped long ago, so it leaves shared memory as soon as the pin has ended.
        services.cx.send(me, Message::Park(vec![copy]));
    }
    replace_second(state, copy, me, &mut services.cx);
    finish(state, seq, services);
}

/// The owner's node has not got the copy that it was fetching.
pub(super) fn on_not_fetched(state: &mut OwnerState, seq: Seq, why: Unavailable, services: &mut Services) {
    let Some(effort) = state.seconds.efforts.get_mut(&seq).filter(|effort| !effort.is_resting) else {
        return;
    };
    effort.was_refused |= why != Unavailable::NoSource;
    if effort.asked.is_some() {
        return;
    }
    let Some(stored) = state.results.get(seq).and_then(Entry::stored) else {
        return finish(state, seq, services);
    };
    let Context { suspicion, now, .. } = &services.cx;
    // A reader would wait for such a node too, rather than have the task run again.
    let may_have_stalled = stored.copies.iter().any(|&node| suspicion.may_have_stalled(node, *now));
    let has_source = has_source(stored, &services.cx);
    if effort.was_refused || (has_source && effort.retries_left > 0) || (!has_source && may_have_stalled) {
        effort.retries_left = effort.retries_left.saturating_sub(has_source.into());
        proceed(state, seq, services);
    } else if matches!(effort.goal, Goal::Secure(..)) {
        end(state, seq, false, services);
    } else {
        give_up(state, seq, services);
    }
}

/// The node that was asked has answered. If it has taken the copy, that is listed.
pub(super) fn on_answer(
    state: &mut OwnerState,
    node: NodeId,
    copy: CopyId,
    is_taken: bool,
    services: &mut Services,
) {
    let (me, seq) = (services.cx.me.node, copy.result.seq);
    let effort = state.seconds.efforts.get_mut(&seq).expect("a request ends with its effort");
    effort.asked = None;
    let goal = effort.goal;
    if !is_taken || !super::is_listed(state, copy, node) || super::is_first(state, seq, node) {
        return proceed(state, seq, services);
    }
    state.stand_ins.are_used = true;
    if goal == Goal::HandOn && super::is_first(state, seq, me) {
        // The two change places, so that the owner's copy is a second one, which can move.
        state.results.stored_as(copy).expect("it is listed").copies.put_first(node);
        services.store.demote_to_second(copy);
        replace_second(state, copy, me, &mut services.cx);
        requests::ask(state, seq, CopyPurpose::First, node, &mut services.cx);
        mirrors::renew(state, seq);
        return proceed(state, seq, services);
    }
    replace_second(state, copy, node, &mut services.cx);
    state.fetching.fetch_later(seq, services.cx.now);
    // The owner may have begun to fetch it beyond its share, because this node was slow.
    services.store.call_off(copy, &mut services.cx);
    finish(state, seq, services);
}

/// Has this node's copy take the place of the second. A first copy on the owner's node needs no second.
fn replace_second(state: &mut OwnerState, copy: CopyId, node: NodeId, cx: &mut Context) {
    let seq = copy.result.seq;
    let former = state.results.second(seq).filter(|&it| it != node && !super::is_first(state, seq, it));
    state.results.forget_second(seq);
    if !super::is_first(state, seq, node) {
        state.results.set_second(seq, node);
    }
    let goal = state.seconds.efforts.get(&seq).map(|effort| effort.goal);
    match former {
        Some(former) if former == cx.me.node || goal == Some(Goal::Vacate(former)) => {
            state.results.free_copies(seq, |each| each == former, cx)
        }
        // If the first copy is lost, readers can still fetch this one, and need not use the owner's slow link.
        Some(former) => cx.send(former, Message::Spare(copy)),
        None => {}
    }
}

/// Whether outputs on this node are held until they have their second copies. Their room may come back after that.
pub(in crate::owner) fn is_awaiting_copy_from(state: &OwnerState, node: NodeId) -> bool {
    let waits_there = |(&seq, effort): (_, &Effort)| {
        matches!(effort.goal, Goal::Secure(..)) && super::is_first(state, seq, node)
    };
    state.deferred.has_any_on(node) || state.seconds.efforts.iter().take(EFFORTS_LOOKED_AT).any(waits_there)
}

/// Whether the result needs its second copy, and this node has it.
pub(super) fn relies_on(state: &OwnerState, seq: Seq, node: NodeId) -> bool {
    let needy = state.results.get(seq).filter(|entry| entry.needs_precaution()).and_then(Entry::stored);
    state.results.second(seq) == Some(node) && needy.is_some_and(|stored| stored.copies[0] != node)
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
    if relies_on(state, seq, node) {
        relocate(state, seq, services);
    } else if node == first && state.results.is_held(seq) {
        requests::ask(state, seq, CopyPurpose::First, node, &mut services.cx);
    } else if node == first && state.results.needs_precaution(seq) {
        crowd_out_first(state, node, copy, services);
    } else if !state.seconds.has_asked(node, copy) {
        services.cx.send(node, Message::Spare(copy));
    }
}

/// A dropped value's first copy changes places with its second, so that it can move. If it has no second, it first gets one.
fn crowd_out_first(state: &mut OwnerState, node: NodeId, copy: CopyId, services: &mut Services) {
    let seq = copy.result.seq;
    if let Some(second) = state.results.second(seq).filter(|&second| second != node) {
        // If both nodes need the room, one copy goes at a time.
        if state.seconds.efforts.get(&seq).is_some_and(|effort| effort.goal == Goal::Vacate(second)) {
            return;
        }
        state.results.stored_as(copy).expect("it is listed").copies.put_first(second);
        state.results.set_second(seq, node);
        relocate(state, seq, services);
    } else if !state.seconds.efforts.contains_key(&seq) {
        let goal = if node == services.cx.me.node { Goal::Vacate(node) } else { Goal::Replace };
        begin(state, seq, goal, None, services);
    }
}

/// Looks for another node to take the second copy, unless that is under way.
pub(super) fn relocate(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    let goal = Goal::Vacate(state.results.second(seq).expect("it has a second copy"));
    match state.seconds.efforts.get_mut(&seq) {
        Some(effort) if effort.goal == goal || matches!(effort.goal, Goal::Secure(..)) => {}
        Some(effort) if effort.goal == Goal::HandOn => effort.goal = goal,
        _ => begin(state, seq, goal, None, services),
    }
}

/// A node has said that it will not drop its copy.
pub(super) fn on_adopted(state: &mut OwnerState, heir: NodeId, copy: CopyId, services: &mut Services) {
    let (me, seq) = (services.cx.me.node, copy.result.seq);
    if !super::is_listed(state, copy, heir) || !super::is_first(state, seq, heir) {
        return;
    }
    let is_doubted = state.results.get(seq).is_some_and(|it| it.holds > 0 && it.needs_precaution());
    if is_doubted && heir == me && services.store.has(copy) {
        // The owner's copy has taken the place of the runner's.
        services.store.keep_in_place(copy);
    }
    if let Some(&Effort { goal: Goal::Vacate(leaving), is_resting: true, .. }) =
        state.seconds.efforts.get(&seq)
        && may_leave(leaving, heir, services)
    {
        state.results.free_copies(seq, |node| node == leaving, &mut services.cx);
    }
    restore(state, seq, services);
}

/// A node has dropped a copy of the result, or has been lost.
pub(super) fn on_copy_lost(state: &mut OwnerState, seq: Seq, node: NodeId, services: &mut Services) {
    if state.results.get(seq).and_then(Entry::stored).is_none() {
        return end(state, seq, false, services);
    }
    let is_idle = |effort: &Effort| effort.is_resting && !matches!(effort.goal, Goal::Secure(..));
    if services.cx.roster.is_dead(node) && state.seconds.efforts.get(&seq).is_some_and(is_idle) {
        forget(state, seq);
    }
    restore(state, seq, services);
}

/// Whether the value would outlive any one machine that its owner outlives.
pub(super) fn is_protected(state: &OwnerState, seq: Seq, cx: &Context) -> bool {
    let Some(stored) = state.results.get(seq).and_then(Entry::stored) else { return false };
    let (me, first) = (cx.me.node, stored.copies[0]);
    let is_apart = |second| !share_a_machine(first, second, cx) || is_on_owners_machine(first, cx);
    let is_enough = |second| second == me || (is_apart(second) && !state.stand_ins.is_silent(first));
    first == me || usable_second(state, seq).is_some_and(|second| second != first && is_enough(second))
}

/// Sets about protecting a value that needs it, unless it is protected. One that is being seen to comes here again afterwards.
pub(super) fn restore(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    restore_after(state, seq, None, services);
}

fn restore_after(state: &mut OwnerState, seq: Seq, earlier: Option<Effort>, services: &mut Services) {
    let Some(entry) = state.results.get(seq).filter(|entry| entry.needs_precaution()) else { return };
    let (me, stored) = (services.cx.me.node, entry.stored().expect("it needs a precaution"));
    let (first, copy) = (stored.copies[0], state.results.copy(seq, stored.checksum));
    let (is_held, is_finished) = (entry.holds > 0, entry.is_finished());
    let are_all_silent = stored.copies.iter().all(|&node| state.stand_ins.is_silent(node));
    if state.results.second(seq) == Some(first) {
        state.results.forget_second(seq);
        // Its adoption will check it, and by then a passing error of the disk must be waited out.
        if is_held && first == me && services.store.has(copy) {
            services.store.keep_in_place(copy);
        }
    }
    // Outputs whose copy has been put off get theirs from `deferring`, if they turn out to need one.
    if !is_protected(state, seq, &services.cx)
        && !state.seconds.efforts.contains_key(&seq)
        && (is_finished || !state.deferred.has(seq))
        && !are_all_silent
    {
        // A silent node's first copy changes places with the second, so that it is the one to be replaced.
        if let Some(second) = usable_second(state, seq).filter(|_| state.stand_ins.is_silent(first)) {
            state.results.stored_as(copy).expect("it is listed").copies.put_first(second);
            state.results.set_second(seq, first);
            requests::ask(state, seq, CopyPurpose::First, second, &mut services.cx);
        }
        begin(state, seq, Goal::Replace, earlier, services);
    }
    mark_irreplaceable(state, seq, &mut services.cx);
}

/// Tells the nodes that stand in for the owner's that they do, so that their copies outlast a verdict (`store/irreplaceable.rs`).
fn mark_irreplaceable(state: &OwnerState, seq: Seq, cx: &mut Context) {
    let Some(stored) = state.results.get(seq).and_then(Entry::stored) else { return };
    let (first, second, copy) =
        (stored.copies[0], state.results.second(seq), state.results.copy(seq, stored.checksum));
    if first != cx.me.node && second != Some(cx.me.node) {
        let pairs = [(first, second)].into_iter().chain(second.map(|it| (it, Some(first))));
        // Each try would queue another message for a silent node. It is told when it is back.
        for (node, partner) in pairs.filter(|&(node, _)| !state.stand_ins.is_silent(node)) {
            cx.send(node, Message::Irreplaceable(IrreplaceableMessage::Mark { copy, partner }));
        }
    }
}

/// Looks at one result that is due. Returns whether there was any.
pub(super) fn step(state: &mut OwnerState, services: &mut Services) -> bool {
    if let Some(&(_, seq)) = state.seconds.timers.first().filter(|(due, _)| *due <= services.cx.now) {
        set_due(state, seq, None);
        on_due(state, seq, services);
    } else if let Some(seq) = state.results.next_unreviewed() {
        restore(state, seq, services);
    } else {
        return false;
    }
    true
}

fn on_due(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    let effort = state.seconds.efforts.get_mut(&seq).expect("it is due");
    if matches!(effort.goal, Goal::Secure(task, attempt) if !state.tasks.is_securing(task, attempt)) {
        effort.goal = Goal::Replace;
    }
    match *effort {
        Effort { is_resting: true, goal: goal @ Goal::Secure(task, _), .. } => {
            if !state.tasks.run(task).is_rebuild && has_waited_for_room(state, task, services.cx.now) {
                fail_for_room(state, seq, task, services)
            } else {
                begin(state, seq, goal, None, services)
            }
        }
        rested @ Effort { is_resting: true, .. } => {
            forget(state, seq);
            restore_after(state, seq, Some(rested), services);
        }
        // The other node is slow. Its request stays open, and the first copy to arrive counts.
        Effort { goal: Goal::Secure(..), was_refused, .. } => {
            let size = state.results.get(seq).and_then(Entry::stored).map_or(0, |stored| stored.size);
            if !was_refused && services.store.has_room_to_spare(size, &services.cx) {
                fetching::start(state, seq, services);
            }
            set_due(state, seq, Some(services.cx.now + PATIENCE));
        }
        Effort { .. } => {}
    }
}

fn warn_once(state: &mut OwnerState, seq: Seq, Services { cx, prints, .. }: &mut Services) {
    let Some(task) = state.results.task_of(seq).and_then(|task| state.tasks.get(task)) else { return };
    if !std::mem::replace(&mut state.seconds.has_warned, true) {
        let warning = Warning::NoRoomToKeep { task: task.template.name.clone(), node: cx.me.node };
        prints.warn(state.results.job, warning, cx);
    }
}
