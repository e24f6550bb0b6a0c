//! Going round a rebuild that cannot run, such as one whose only node is away.
//!
//! Waiting for it would hang the reads that do not depend on it. But passing over it alone would make all that it and
//! its descendants are to read, and fill the stores. So only the rebuilds that lead to a wanted result without it stay
//! in line, and the rest are *set aside*.
//!
//! A head that is running may take hours too. But that is no reason to risk the room, so only one such is gone round, only
//! by rebuilds that share nothing with it, and only until a store is full.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Place, Turn, is_held_back, recipe, start_of};
use crate::owner::state::OwnerState;
use crate::owner::tasks::{Phase, Tasks};
use crate::timing::HICCUP;
use crate::{Map, Set, TaskSeq, Time};

/// A review looks at every rebuild, so a long line is reviewed less often.
const PAUSE_PER_REBUILD: Duration = Duration::from_micros(20);

#[derive(Clone, Debug, Default)]
pub(super) struct Detours {
    pub aside: BTreeSet<Place>,
    /// Each has been the head from one review to the next.
    stuck: Vec<Place>,
    last_head: Option<Place>,
    review_at: Time,
}

impl Detours {
    pub fn on_ended(&mut self, place: Place) {
        self.aside.remove(&place);
        if self.stuck.extract_if(.., |stuck| *stuck == place).count() > 0 {
            self.review_at = Time::default();
        }
    }
}

pub(super) fn review(state: &mut OwnerState, now: Time) {
    let OwnerState { pacing, tasks, .. } = state;
    if pacing.len() == 0 || now < pacing.detours.review_at {
        return;
    }
    let pause = HICCUP + PAUSE_PER_REBUILD * pacing.len().try_into().unwrap_or(u32::MAX);
    let may_be_running = pacing.earliest().filter(|_| pacing.limit_bytes.is_none());
    let (head, detours) = (pacing.line.first().copied(), &mut pacing.detours);
    detours.review_at = now + pause;
    if std::mem::replace(&mut detours.last_head, head) == head && !pacing.held_back.is_empty() {
        detours.stuck.extend(head.filter(|head| !detours.stuck.contains(head)));
    }
    detours.stuck.retain(|&place| !is_on_a_node(tasks, place) || Some(place) == may_be_running);
    bring_back(state);
    if !state.pacing.detours.stuck.is_empty() {
        set_aside(state);
    }
}

/// Ends a detour round a head that is running, and returns whether there was one.
pub(super) fn give_up(state: &mut OwnerState) -> bool {
    let detours = &mut state.pacing.detours;
    let was_optional = detours.stuck.extract_if(.., |place| is_on_a_node(&state.tasks, *place)).count() > 0;
    if was_optional {
        detours.review_at = Time::default();
        bring_back(state);
    }
    was_optional
}

fn is_on_a_node(tasks: &Tasks, place: Place) -> bool {
    matches!(tasks.phase(place.task), Some(Phase::Placed(..) | Phase::Securing { .. }))
}

fn bring_back(state: &mut OwnerState) {
    for place in std::mem::take(&mut state.pacing.detours.aside) {
        state.pacing.line.insert(place);
        if state.tasks.run(place.task).turn == Turn::Awaited && is_held_back(state, place.task) {
            let start = start_of(state, place.task);
            state.pacing.held_back.insert(start);
        }
    }
}

fn set_aside(state: &mut OwnerState) {
    let useful = useful(state, &blocked(state));
    if useful.is_empty() {
        return;
    }
    let pacing = &mut state.pacing;
    (pacing.line, pacing.detours.aside) = pacing.line.iter().partition(|place| useful.contains(&place.task));
    pacing.held_back.retain(|(_, task)| useful.contains(task));
}

/// The rebuilds that are stuck, those with the needs of one that finds no node, and all that wait for any of them.
fn blocked(state: &OwnerState) -> Set<TaskSeq> {
    let mut blocked: Set<_> = state.pacing.detours.stuck.iter().map(|place| place.task).collect();
    let without_node =
        blocked.iter().map(|&seq| recipe(state, seq)).filter(|it| it.phase() == Some(Phase::Ready));
    let unmet: Set<_> = without_node.map(|task| &task.template.needs).collect();
    let running = state.pacing.detours.stuck.iter().filter(|&&place| is_on_a_node(&state.tasks, place));
    blocked.extend(running.flat_map(|place| connected(state, place.task)));
    for &Place { task, .. } in &state.pacing.line {
        if unmet.contains(&recipe(state, task).template.needs)
            || makers(state, task).any(|maker| blocked.contains(&maker))
        {
            blocked.insert(task);
        }
    }
    blocked
}

/// The rebuilds that are linked to this one, through what they wait for or what waits for them.
fn connected(state: &OwnerState, from: TaskSeq) -> Set<TaskSeq> {
    let mut readers = Map::<TaskSeq, Vec<TaskSeq>>::default();
    for &Place { task, .. } in &state.pacing.line {
        makers(state, task).for_each(|maker| readers.entry(maker).or_default().push(task));
    }
    let (mut found, mut frontier) = (Set::default(), vec![from]);
    while let Some(task) = frontier.pop() {
        if found.insert(task) {
            frontier.extend(makers(state, task).chain(readers.remove(&task).unwrap_or_default()));
        }
    }
    found
}

/// The wanted rebuilds that are not blocked, and those that they wait for.
fn useful(state: &OwnerState, blocked: &Set<TaskSeq>) -> Set<TaskSeq> {
    let mut useful = Set::default();
    for &Place { task, .. } in state.pacing.line.iter().rev() {
        let is_wanted = recipe(state, task).run.as_ref().is_some_and(|run| run.turn == Turn::Wanted);
        if useful.contains(&task) || (is_wanted && !blocked.contains(&task)) {
            useful.insert(task);
            useful.extend(makers(state, task));
        }
    }
    useful
}

/// The runs that are making what this task needs.
fn makers(state: &OwnerState, task: TaskSeq) -> impl Iterator<Item = TaskSeq> {
    let makers = recipe(state, task).needed().iter().filter_map(|input| state.results.task_of(input.seq));
    makers.filter(|&maker| state.tasks.phase(maker).is_some())
}
