//! Copies of a coupled job's whole state on its owner's node, so that the loss of many nodes does not replay its history.
//!
//! In a stencil, or in rounds of broadcast and gather, every value soon depends on every earlier one. So if a single value
//! loses all its replicas, the whole job runs again from its start. A *restart point* is a [replica](super::replicas), on the
//! owner's node, of each coupled value that is held at one time. Every later value can be made from those. It is kept
//! until the next one is complete. No promise depends on it, and the store may drop it.
//!
//! The values are counted first, since a part of a restart point is of little use. Those that are made while the copies
//! are being asked for are included, because their inputs may have been dropped before their turn.

use std::collections::BTreeSet;

use super::replicas;
use super::walk::Walk;
use crate::context::Context;
use crate::owner::results::Results;
use crate::owner::results::entry::Entry;
use crate::owner::state::OwnerState;
use crate::policy::LinkShare;
use crate::services::Services;
use crate::timing::HICCUP;
use crate::{ResultId, Seq, TaskSeq, Time};

/// A value with this [order](Entry::order) belongs in a restart point. A tree would need 32,768 leaves to reach it.
const COUPLED_ORDER: u8 = 16;

/// One with this order begins a restart point. By then the values beside it are coupled too.
const STARTING_ORDER: u8 = 32;

/// The messages for a copy, and a look at a value, cost about as much as so many bytes.
const BYTES_PER_COPY: u64 = 8 << 10;
const BYTES_PER_LOOK: u64 = 64;

/// A restart point takes no more than one part in so many of the owner's store.
const STORES_PER_POINT: u64 = 8;

/// Its copies are given up when they have taken this many times as long as they should.
const PATIENCE: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct RestartPoints {
    link: Option<LinkShare>,
    next: Option<Box<Point>>,
    /// The values of the last complete one.
    latest: Vec<Seq>,
    /// Those of earlier or incomplete ones, which have yet to be let go.
    outdated: Vec<Seq>,
}

#[derive(Clone, Debug)]
struct Point {
    phase: Phase,
    walk: Walk,
    limit_bytes: u64,
    /// What the present walk has come to, with its looks.
    cost_bytes: u64,
    fetched_bytes: u64,
    began: Time,
    values: Vec<Seq>,
    awaited: BTreeSet<Seq>,
    is_whole: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Counting,
    Asking,
    Awaiting,
}

/// The Strahler number of a task's outputs: that of its highest input, and one more if another task's output is as high.
pub(super) fn order_after(inputs: &[ResultId], results: &Results) -> u8 {
    let (mut highest, mut maker, mut is_tied) = (0, None, false);
    for &input in inputs {
        let Some(&Entry { order, output: Some(output), is_doubted: false, .. }) = results.own(input) else {
            continue;
        };
        let task = Some(TaskSeq::of_output(input.seq, output));
        if order > highest {
            (highest, maker, is_tied) = (order, task, false);
        }
        is_tied |= order == highest && task != maker;
    }
    highest.saturating_add(is_tied.into()).max(1)
}

/// A task's outputs have been accepted, and have this order.
pub(super) fn on_made(state: &mut OwnerState, task: TaskSeq, order: u8, services: &mut Services) {
    let (RestartPoints { link, next, .. }, now) = (&mut state.restart_points, services.cx.now);
    match next {
        Some(point) if point.phase == Phase::Asking => {
            state.tasks.task(task).outputs(task).for_each(|seq| include(state, seq, &mut services.cx))
        }
        None if order >= STARTING_ORDER => {
            let link = link.get_or_insert_with(|| LinkShare::new(now));
            *next = link.take_turn(now).map(|allowed_bytes| {
                Box::new(Point {
                    // Until the link has been timed, even a part is worth fetching.
                    phase: if link.is_timed() { Phase::Counting } else { Phase::Asking },
                    walk: Walk::of_all(&state.results),
                    limit_bytes: allowed_bytes.min(services.store.budget_bytes() / STORES_PER_POINT),
                    cost_bytes: 0,
                    fetched_bytes: 0,
                    began: now,
                    values: Vec::new(),
                    awaited: BTreeSet::new(),
                    // A value that is being rebuilt has no copy, so no walk finds it.
                    is_whole: state.pacing.len() == 0,
                })
            });
        }
        _ => {}
    }
}

/// Returns whether there was anything to do.
pub(in crate::owner) fn step(state: &mut OwnerState, cx: &mut Context) -> bool {
    let OwnerState { restart_points: RestartPoints { next, outdated, .. }, results, .. } = state;
    if let Some(seq) = outdated.pop() {
        results.leave_restart_point(seq);
        return true;
    }
    let Some(point) = next.as_mut().filter(|it| it.phase != Phase::Awaiting) else { return false };
    point.cost_bytes += BYTES_PER_LOOK;
    let Some((node, seq)) = point.walk.next(results) else {
        if point.phase == Phase::Counting {
            // The job may hold a little more by the time that its values are asked for.
            point.limit_bytes += point.limit_bytes / 2;
            (point.phase, point.walk, point.cost_bytes) = (Phase::Asking, Walk::of_all(results), 0);
        } else {
            point.phase = Phase::Awaiting;
        }
        return true;
    };
    if point.cost_bytes > point.limit_bytes {
        point.cut_short();
    } else if super::is_first(state, seq, node) {
        include(state, seq, cx);
    }
    true
}

impl Point {
    fn cut_short(&mut self) {
        (self.phase, self.is_whole) = (Phase::Awaiting, false);
    }
}

/// Counts the value or asks for it, if it is held and coupled.
fn include(state: &mut OwnerState, seq: Seq, cx: &mut Context) {
    let Some(point) = state.restart_points.next.as_mut().filter(|it| it.phase != Phase::Awaiting) else {
        return;
    };
    let coupled = state.results.get(seq).filter(|entry| entry.order >= COUPLED_ORDER);
    let Some(stored) = coupled.and_then(replicas::rebuildable) else { return };
    if !stored.copies.contains(&cx.me.node) {
        let bytes = stored.size + BYTES_PER_COPY;
        point.cost_bytes += bytes;
        if point.cost_bytes > point.limit_bytes {
            point.cut_short();
        } else if point.phase == Phase::Asking && point.awaited.insert(seq) {
            point.fetched_bytes += bytes;
        }
    }
    if point.phase == Phase::Asking {
        point.values.push(seq);
        replicas::replicate(state, seq, cx.me.node, cx);
        state.results.enter_restart_point(seq);
    }
}

/// The owner's node has a copy of the value.
pub(super) fn on_arrived(state: &mut OwnerState, seq: Seq, now: Time) {
    if state.restart_points.next.as_mut().is_some_and(|point| point.awaited.remove(&seq)) {
        review(state, now);
    }
}

/// A node has been lost, perhaps with a value that the next restart point has yet to come to.
pub(super) fn on_node_lost(state: &mut OwnerState) {
    let RestartPoints { next, outdated, .. } = &mut state.restart_points;
    outdated.extend(next.take().into_iter().flat_map(|point| point.values));
}

/// Ends the wait for a restart point if its copies have all come, or are overdue.
pub(super) fn review(state: &mut OwnerState, now: Time) {
    let RestartPoints { link: Some(link), next, latest, outdated } = &mut state.restart_points else {
        return;
    };
    let Some(point) = next.as_mut().filter(|it| it.phase == Phase::Awaiting) else { return };
    // No recipe needs a value whose entry has gone.
    while point.awaited.first().is_some_and(|&seq| state.results.get(seq).is_none()) {
        point.awaited.pop_first();
    }
    let took = now - point.began;
    if point.awaited.is_empty() {
        if point.fetched_bytes > 0 {
            link.on_arrived(point.fetched_bytes, took, now);
        }
        if point.is_whole {
            std::mem::swap(latest, &mut point.values);
        }
    } else if took > HICCUP + PATIENCE * link.time_for(point.fetched_bytes) {
        link.on_overdue(took, now);
    } else {
        return;
    }
    outdated.append(&mut point.values);
    *next = None;
}
