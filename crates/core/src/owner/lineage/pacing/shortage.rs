//! What was rebuilt ahead of its turn gives way when a store and its disk are full.
//!
//! The budget is a guess, since the stores may be nearly full of other values, or one node may get all the work. So no
//! task fails for lack of room that the guess has taken. Each time, the budget is halved until the line is empty, so the
//! same values are not made and dropped for ever.

use super::{Place, Turn, detours, place_of, recipe};
use crate::context::Context;
use crate::owner::retries::rule::Reason;
use crate::owner::state::OwnerState;
use crate::owner::tasks::{Phase, starting};
use crate::{Map, NodeId, Seq, Set, TaskSeq};

/// An attempt of this task has found no room on the runner. Returns whether running ahead may have been the cause, in
/// which case the attempt does not count.
pub(in crate::owner) fn give_way(
    state: &mut OwnerState,
    seq: TaskSeq,
    runner: NodeId,
    cx: &mut Context,
) -> bool {
    if state.pacing.ahead.is_empty() {
        return false;
    }
    let half = state.pacing.ahead_bytes / 2;
    state.pacing.limit_bytes = Some(state.pacing.limit_bytes.map_or(half, |limit| limit.min(half)));
    let was_detour = detours::give_up(state);
    let place = place_of(state, seq);
    let was_early = state.tasks.run(seq).turn == Turn::Given && state.pacing.line.first() != Some(&place);
    if was_early {
        state.tasks.run(seq).turn = Turn::Awaited;
        state.pacing.refund(place);
    }
    drop_early_values(state, runner, cx) || was_early || was_detour
}

/// Frees the runner's copies of the values that were made ahead, and that only waiting rebuilds hold. Returns whether
/// there were any.
fn drop_early_values(state: &mut OwnerState, runner: NodeId, cx: &mut Context) -> bool {
    // All that a detour makes is ahead of the rebuild that it goes round, and it must keep what it needs itself.
    let is_detour = !state.pacing.detours.aside.is_empty();
    let places = if is_detour { &state.pacing.detours.aside } else { &state.pacing.line };
    let is_waiting = |task: &TaskSeq| matches!(state.tasks.phase(*task), Some(Phase::Waiting { .. }));
    let holders: Vec<_> = places.iter().map(|place| place.task).filter(is_waiting).collect();
    let early = early_values(state, &holders, runner);
    for &(place, seq) in &early {
        state.results.free_copies(seq, |node| node == runner, cx);
        state.pacing.refund(place);
    }
    // Those that are set aside ask again when their turn comes. The others ask now, so that their rebuilds are merged.
    let dropped: Set<_> = early.iter().map(|&(_, seq)| seq).collect();
    for task in holders.into_iter().filter(|_| !is_detour) {
        if recipe(state, task).needed().iter().any(|input| dropped.contains(&input.seq)) {
            starting::restart(state, task, Reason::InputDropped);
        }
    }
    !early.is_empty()
}

fn early_values(state: &OwnerState, holders: &[TaskSeq], runner: NodeId) -> Vec<(Place, Seq)> {
    let mut holds = Map::<Seq, u32>::default();
    for handle in holders.iter().flat_map(|&task| recipe(state, task).held()) {
        *holds.entry(handle.seq).or_default() += 1;
    }
    let is_spare = |seq: &Seq| {
        let Some(entry) = state.results.get(*seq) else { return false };
        let is_there = entry.stored().is_some_and(|it| it.copies.contains(&runner) && !it.is_irreplaceable);
        is_there && entry.output.is_some() && holds.get(seq) == Some(&entry.holds)
    };
    let outputs = |&place: &Place| {
        let task = state.tasks.get(place.task).into_iter();
        task.flat_map(move |task| task.outputs(place.task)).map(move |seq| (place, seq))
    };
    state.pacing.ahead.keys().flat_map(outputs).filter(|(_, seq)| is_spare(seq)).collect()
}
