//! Where an owner's values are stored, and what it does when a copy appears or is lost. Every change wakes the result's waiters.
//!
//! | Module | Subject |
//! |---|---|
//! | `requests` | having another node take a copy, for any purpose |
//! | `securing` | values with no recipe, which the owner's node keeps |
//! | `doubted`, `seconds` | which results need a second copy, and where that goes |
//! | `stand_ins` | the other nodes that have those copies, when one falls silent and no verdict comes |
//! | `fetching`, `handing_on` | moving second copies to the owner's node, and away from it |
//! | `dropped`, `missing` | doubted values that only recipes need, and those whose copies may yet turn up |
//! | `deferring` | the steps of a chain, which mostly need none |
//! | `mirrors`, `replicas` | spare copies against a damaged disk, and against a long rebuild |
//! | `churn`, `restart_points`, `walk` | the risk of each node, and a coupled job's replicas on its owner's node |
//! | `draining`, `slow_sources`, `parking` | copies on a node that is leaving or slow, and those that only silent nodes hold |
//!
//! The first copy that is listed is the one that its store never evicts. If that is lost, the next is adopted by its
//! own node, or else the last copy of a held value could be dropped as a spare. Any other that a store would
//! keep, because it was made or adopted there, is declared spare, so that it cannot fill that node's disk. The exception
//! is a doubted result's [second copy](seconds).

pub(super) mod churn;
pub(super) mod deferring;
pub(super) mod doubted;
pub(super) mod draining;
mod dropped;
pub(super) mod fetching;
pub(super) mod handing_on;
pub(super) mod mirrors;
pub(super) mod missing;
pub(super) mod parking;
pub(super) mod replicas;
pub(super) mod requests;
pub(super) mod restart_points;
pub(super) mod seconds;
pub(super) mod securing;
pub(super) mod slow_sources;
pub(super) mod stand_ins;
mod walk;

use super::results::entry::Entry;
use super::state::OwnerState;
use super::tasks::starting;
use crate::context::Context;
use crate::services::Services;
use crate::signal::Keeping;
use crate::work::take_steps;
use crate::{CopyId, CopyPurpose, Happening, Message, NodeId, Seq};

/// The most copies that one message claims. Each message is one step of a poll.
const CLAIM_BATCH: usize = 8;

/// A lost node may leave any number of results to see to. Each kind of work takes at most this many steps in a tick.
const STEPS_PER_TICK: usize = 256;

pub(super) fn is_listed(state: &OwnerState, copy: CopyId, node: NodeId) -> bool {
    let stored = state.results.get(copy.result.seq).and_then(Entry::stored);
    stored.is_some_and(|stored| stored.checksum == copy.checksum && stored.copies.contains(&node))
}

pub(super) fn on_copied(state: &mut OwnerState, node: NodeId, copy: CopyId, cx: &mut Context) {
    cx.note(copy.result, Happening::CopiedTo(node));
    state.results.add_copy(copy, node, cx);
    replicas::on_copied(state, copy.result.seq);
    if node == cx.me.node {
        restart_points::on_arrived(state, copy.result.seq, cx.now);
    }
    state.waiters.wake(copy.result.seq);
}

/// Lists a copy that its node will not evict. If the value had one already, one of the two is now spare.
pub(super) fn add_lasting(state: &mut OwnerState, copy: CopyId, node: NodeId, cx: &mut Context) {
    let (me, was_listed) = (cx.me.node, is_listed(state, copy, node));
    let has_recipe = state.results.task_of(copy.result.seq).is_some();
    // The newcomer may be on the second copy's machine.
    if state.results.needs_precaution(copy.result.seq) {
        state.results.review_soon(copy.result.seq);
    }
    state.results.add_copy(copy, node, cx);
    let Some(stored) = state.results.stored_as(copy).filter(|stored| stored.copies[0] != node) else {
        return;
    };
    let first = stored.copies[0];
    // The newcomer is known to be alive. But if it was listed, word that it is spare may be on its way to it.
    let is_relied_on = node == me || (!was_listed && (has_recipe || first != me));
    if is_relied_on {
        stored.copies.put_first(node);
    } else if cx.suspicion.is_suspect(first) {
        return;
    }
    let spare = if is_relied_on { first } else { node };
    if state.results.second(copy.result.seq) != Some(spare) {
        cx.send_unhurried(spare, Message::Spare(copy), 0);
    }
}

fn is_first(state: &OwnerState, seq: Seq, node: NodeId) -> bool {
    state.results.get(seq).and_then(Entry::stored).is_some_and(|stored| stored.copies.first() == Some(&node))
}

/// A value with no recipe needs this only if its owner's copy was damaged, until that is repaired.
fn promote_next(state: &mut OwnerState, seq: Seq, cx: &mut Context) {
    let needed =
        state.results.get(seq).filter(|it| state.results.is_worth_a_mirror(seq) || it.needs_precaution());
    if let Some(&next) = needed.and_then(Entry::stored).and_then(|stored| stored.copies.first()) {
        requests::ask(state, seq, CopyPurpose::First, next, cx);
    }
}

pub(super) fn on_dropped(state: &mut OwnerState, node: NodeId, copy: CopyId, services: &mut Services) {
    let was_first = is_first(state, copy.result.seq, node);
    missing::note_loss(state, copy, node, &services.cx);
    if state.results.remove_copy(copy, node) {
        if was_first {
            promote_next(state, copy.result.seq, &mut services.cx);
        }
        services.cx.note(copy.result, Happening::Evicted(node));
        state.waiters.wake(copy.result.seq);
        repair(state, copy.result.seq, services);
        replicas::on_dropped(state, copy.result.seq, &services.cx);
        seconds::on_copy_lost(state, copy.result.seq, node, services);
        mirrors::on_copy_lost(state, copy.result.seq, node, services.cx.now);
    } else {
        draining::on_heir_failed(state, node, copy, services);
    }
}

/// A copy on a disk that hangs, or fails to read it, is like one on a suspect. It stays listed, and the value is rebuilt if it is wanted and
/// has no other. If it cannot be rebuilt, its readers wait.
pub(super) fn set_stuck(
    state: &mut OwnerState,
    node: NodeId,
    copy: CopyId,
    is_stuck: bool,
    services: &mut Services,
) {
    let Some(stored) = state.results.stored_as(copy).filter(|stored| stored.copies.contains(&node)) else {
        return;
    };
    stored.set_stuck(node, is_stuck);
    state.waiters.wake(copy.result.seq);
    // It may have become the first meanwhile, and a copy that is stuck cannot be adopted.
    if !is_stuck && is_first(state, copy.result.seq, node) {
        promote_next(state, copy.result.seq, &mut services.cx);
    }
    if is_stuck {
        // It can spill nothing either, so the rebuild should run elsewhere.
        services.placement.policy.shun(node, services.cx.now);
    }
}

/// The node is dead. [`lose_next`] goes through its copies.
pub(super) fn on_node_lost(state: &mut OwnerState, node: NodeId) {
    state.copy_requests.give_up_on(node);
    if state.results.stored_on(node).next().is_some() {
        restart_points::on_node_lost(state);
    }
    state.losing.push_back((node, state.results.queue_stored_on(node).unwrap_or_default()));
}

/// Forgets one copy on a dead node. Returns whether there was anything to do.
pub(super) fn lose_next(state: &mut OwnerState, services: &mut Services) -> bool {
    let Some((node, queue)) = state.losing.front_mut() else { return false };
    let node = *node;
    let Some(seq) = queue.pop() else {
        state.losing.pop_front();
        state.presumed_lost.retain(|&it| it != node);
        return true;
    };
    let Some(copy) = state.results.copy_on(seq, node) else { return true };
    let was_first = is_first(state, seq, node);
    missing::note_loss(state, copy, node, &services.cx);
    state.results.remove_copy(copy, node);
    services.cx.note(copy.result, Happening::LostWith(node));
    state.waiters.wake(seq);
    seconds::on_copy_lost(state, seq, node, services);
    mirrors::on_copy_lost(state, seq, node, services.cx.now);
    // Left until the task's turn came, the rebuild would run alone at the end of the job.
    // But a twin's readers may be waiting for their originals, whose owner rebuilds what they need.
    if state.results.entry(seq).task_holds > 0 && !seq.is_twin() {
        starting::demand_in_turn(state, seq, services);
    } else if state.results.entry(seq).stored().is_none() {
        state.lost.insert(seq);
    }
    if was_first {
        promote_next(state, seq, &mut services.cx);
    }
    churn::on_copy_lost(state, seq, node, was_first, services);
    true
}

/// The owner has outlived a verdict, and other nodes have kept what they could of its copies. It goes on listing them
/// all, so that nothing is rebuilt until a node says that its copy is gone. [`claim_next`] tells those nodes.
pub(super) fn claim_all(OwnerState { results, claiming, .. }: &mut OwnerState) {
    let others = results.nodes_with_copies().filter(|&node| node != results.owner.node);
    *claiming = others.filter_map(|node| Some((node, results.queue_stored_on(node)?))).collect();
}

/// Claims one batch of copies. Returns whether there was anything to do.
pub(super) fn claim_next(OwnerState { results, claiming, .. }: &mut OwnerState, cx: &mut Context) -> bool {
    let Some((node, mut queue)) = claiming.pop_front() else { return false };
    let batch: Vec<_> = std::iter::from_fn(|| queue.pop()).take(CLAIM_BATCH).collect();
    if batch.len() == CLAIM_BATCH {
        claiming.push_back((node, queue));
    }
    let copies: Vec<_> = batch.into_iter().filter_map(|seq| results.copy_on(seq, node)).collect();
    // Word that a disk is back may have been lost. A node whose disk still hangs will say so again.
    for &copy in &copies {
        results.stored_as(copy).expect("it is listed").set_stuck(node, false);
    }
    if !copies.is_empty() {
        cx.send(node, Message::Claim(copies));
    }
    true
}

/// A kept value whose copy here was damaged is fetched back, while some other node still has one.
pub(super) fn repair(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    let me = services.cx.me.node;
    let kept = state.results.get(seq).filter(|entry| entry.output.is_none()).and_then(Entry::stored);
    if kept.is_some_and(|stored| !stored.copies.contains(&me)) {
        securing::keep(state, seq, Keeping::Repair, services);
    }
}

/// Nothing holds the result.
pub(super) fn on_released(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    mirrors::on_released(state, seq, &mut services.cx);
    if state.results.get(seq).is_none() {
        state.missing.forget(seq);
    }
    if state.results.get(seq).is_some_and(|it| it.needs_precaution() && !it.is_kept_for_recipes()) {
        dropped::set_aside(state, seq, services);
    } else {
        state.fetching.forget(seq);
        seconds::forget(state, seq);
    }
}

pub(super) fn tick(state: &mut OwnerState, services: &mut Services) {
    requests::tick(state, services);
    replicas::presume_losses(state, &services.cx);
    take_steps(STEPS_PER_TICK, || deferring::step(state, services));
    take_steps(STEPS_PER_TICK, || seconds::step(state, services));
    stand_ins::tick(state, &services.cx);
    take_steps(STEPS_PER_TICK, || stand_ins::step(state, services));
    take_steps(STEPS_PER_TICK, || missing::step(state, services));
    fetching::call_off_unwanted(state, services);
    fetching::catch_up(state, services);
    handing_on::tick(state, services);
    mirrors::tick(state, services);
    churn::tick(state, services);
    restart_points::review(state, services.cx.now);
}
