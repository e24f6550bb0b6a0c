//! When each rebuild may start, so that together they need about the room that their first runs did.
//!
//! Wanting a lost result begins a run for each of its lost ancestors at once. Those runs hold their inputs, so a shared
//! ancestor is made only once. But if each started as soon as it could, every leaf of the history would be in the stores
//! at the same time. So the rebuilds stand in a *line*, in the order in which their first runs ended. That order is known
//! to fit, and has every task after all that it needs, so the *head* of the line never waits for one behind it.
//! A generator counts as having ended at its first item, in its first run and in a rebuild.
//!
//! A rebuild whose inputs are ready starts if any of these holds:
//!
//! - It is the head, or its first run overlapped the head's. The first run had room for all of those together.
//! - Something other than a rebuild wants its result, which therefore had room before it was lost.
//! - Its outputs fit in a budget for running *ahead*. They count against it until they are freed or the head passes them.
//!
//! `shortage` takes back what was made ahead if a store fills up, and `detours` goes round a head that cannot run.

mod detours;
mod shortage;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::owner::retries::rule::Reason;
use crate::owner::state::OwnerState;
use crate::owner::tasks::{Phase, Task, starting};
use crate::policy::Capacity;
use crate::services::Services;
use crate::{Map, Output, Rank, Resources, TaskSeq, Time};
use detours::Detours;
pub(in crate::owner) use shortage::give_way;

/// The budget is at most one part in so many of the stores that the task could use.
const STORES_PER_BUDGET: u64 = 4;

/// More tasks ahead than this would take room, and keep no more CPUs busy...
const AHEAD_PER_CPU: u64 = 2;

/// ...unless they are small and short, and go quickly only in batches.
const SMALL_OUTPUTS_BYTES: u64 = 16 << 20;

/// What a recipe remembers of the run that first made its results.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(in crate::owner) struct FirstRun {
    /// By the owner's clock.
    ended_us: u64,
    ran_us: u32,
    output_kib: u32,
}

impl FirstRun {
    pub fn new(outputs: &[Output], ran_us: u32, now: Time) -> Self {
        Self::of(outputs.iter().map(Output::stored_bytes).sum(), ran_us, now)
    }

    pub fn of(output_bytes: u64, ran_us: u32, now: Time) -> Self {
        let output_kib = output_bytes.div_ceil(1024).try_into().unwrap_or(u32::MAX);
        Self { ended_us: now.micros, ran_us, output_kib }
    }

    pub fn ended(self) -> Time {
        Time { micros: self.ended_us }
    }

    pub fn ran_us(self) -> u32 {
        self.ran_us
    }

    fn began_us(self) -> u64 {
        self.ended_us.saturating_sub(self.ran_us.into())
    }

    pub fn output_bytes(self) -> u64 {
        u64::from(self.output_kib.max(1)) << 10
    }
}

/// Whether a run may start once its inputs are ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::owner) enum Turn {
    Awaited,
    Given,
    /// It is a first run, or something other than a rebuild wants its result.
    Wanted,
}

/// A rebuild's place in line. Outcomes may arrive together, and then a task's ancestors have lower numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    ended_us: u64,
    task: TaskSeq,
}

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Pacing {
    /// Every rebuild, except those that a detour has set aside.
    line: BTreeSet<Place>,
    /// Those in line that wait only for their turn, by when their first runs began.
    held_back: BTreeSet<(u64, TaskSeq)>,
    /// The bytes that count against the budget, and their sum.
    ahead: BTreeMap<Place, u64>,
    ahead_bytes: u64,
    /// Once a store has been full, this bounds the budget, and an overlap of first runs is no reason to start.
    limit_bytes: Option<u64>,
    /// The highest rank of any rebuild that has had to wait. The head inherits it.
    rank: Rank,
    /// What the nodes offer to tasks with these needs, as of this tick.
    capacities: Map<Resources, Capacity>,
    /// Whether anything has happened that may give a rebuild its turn.
    has_changed: bool,
    detours: Detours,
}

impl Pacing {
    /// A blocked task is waiting for a rebuild that has not had its turn.
    pub fn raise(&mut self, rank: Rank) {
        self.rank = self.rank.raised_to(rank);
        self.has_changed = true;
    }

    pub fn is_idle(&self) -> bool {
        !self.has_changed || self.held_back.is_empty()
    }

    pub fn len(&self) -> usize {
        self.line.len() + self.held_back.len() + self.ahead.len() + self.detours.aside.len()
    }

    /// The earliest rebuild of all, even if it has been set aside.
    fn earliest(&self) -> Option<Place> {
        self.line.first().into_iter().chain(self.detours.aside.first()).min().copied()
    }

    fn fits_budget(&mut self, task: &Task, services: &Services) -> bool {
        let needs = &task.template.needs;
        if !self.capacities.contains_key(needs) {
            self.capacities.insert(needs.clone(), services.placement.policy.capacity_for(needs));
        }
        let Capacity { store_bytes, largest_store_bytes, tasks } = self.capacities[needs];
        let bytes = self.ahead_bytes + task.first_run.output_bytes();
        // Each turn goes to the node that has just become free, so all that is made ahead may land in one store.
        bytes
            <= (store_bytes / STORES_PER_BUDGET)
                .min(largest_store_bytes / 2)
                .min(self.limit_bytes.unwrap_or(u64::MAX))
            && (bytes <= SMALL_OUTPUTS_BYTES
                || (self.ahead.len() as u64) < AHEAD_PER_CPU.saturating_mul(tasks))
    }

    fn refund(&mut self, place: Place) {
        self.ahead_bytes -= self.ahead.remove(&place).unwrap_or(0);
    }
}

/// The first rebuild in line, and how long its first run took.
pub(in crate::owner) fn head(state: &OwnerState) -> Option<(TaskSeq, Duration)> {
    let task = state.pacing.line.first()?.task;
    Some((task, Duration::from_micros(recipe(state, task).first_run.ran_us.into())))
}

fn place_of(state: &OwnerState, task: TaskSeq) -> Place {
    Place { ended_us: recipe(state, task).first_run.ended_us, task }
}

/// Its key in [`Pacing::held_back`].
fn start_of(state: &OwnerState, task: TaskSeq) -> (u64, TaskSeq) {
    (recipe(state, task).first_run.began_us(), task)
}

fn recipe(state: &OwnerState, task: TaskSeq) -> &Task {
    state.tasks.get(task).expect("it has a run")
}

/// A rebuild has begun, or a generator's is to start again. It joins the line.
pub(in crate::owner) fn on_begun(state: &mut OwnerState, seq: TaskSeq) {
    let place = place_of(state, seq);
    state.pacing.line.insert(place);
}

/// Something other than a rebuild wants a result of this task, which has a run.
pub(in crate::owner) fn on_wanted(state: &mut OwnerState, seq: TaskSeq) {
    if std::mem::replace(&mut state.tasks.run(seq).turn, Turn::Wanted) == Turn::Awaited {
        let start = start_of(state, seq);
        state.pacing.held_back.remove(&start);
        if is_held_back(state, seq) {
            state.runnable.push_back(seq);
        }
    }
}

/// Whether a task whose inputs are ready may start. If not, it is restarted when its turn comes.
pub(in crate::owner) fn may_start(state: &mut OwnerState, seq: TaskSeq) -> bool {
    if state.tasks.run(seq).turn != Turn::Awaited {
        return true;
    }
    let task = recipe(state, seq);
    let (input, rank, start) = (task.needed().len() as u32, task.rank(), start_of(state, seq));
    state.tasks.run(seq).phase = Phase::Waiting { input };
    state.pacing.raise(rank);
    if state.pacing.line.contains(&place_of(state, seq)) {
        state.pacing.held_back.insert(start);
    }
    false
}

fn is_held_back(state: &OwnerState, seq: TaskSeq) -> bool {
    let task = recipe(state, seq);
    task.phase() == Some(Phase::Waiting { input: task.needed().len() as u32 })
}

/// Whether a task may be sent after the attempt that makes its inputs. If so, it has had its turn.
pub(in crate::owner) fn may_follow(state: &mut OwnerState, seq: TaskSeq, services: &Services) -> bool {
    if state.tasks.run(seq).turn != Turn::Awaited {
        return true;
    }
    let task = state.tasks.get(seq).expect("it has a run");
    let fits = state.pacing.line.contains(&place_of(state, seq)) && state.pacing.fits_budget(task, services);
    if fits {
        give_turn(state, seq);
    }
    fits
}

/// Gives one rebuild its turn, and returns whether any was due. Call it only when no task has yet to look at its
/// inputs: until then the line lacks the earliest ancestors, and a late leaf would pass for its head.
pub(in crate::owner) fn step(state: &mut OwnerState, services: &mut Services) -> bool {
    if state.pacing.is_idle() {
        return false;
    }
    let head = *state.pacing.line.first().expect("those that are held back are in line");
    if let Some(seq) = next_due(state, head, services) {
        give_turn(state, seq);
        if matches!(state.tasks.phase(seq), Some(Phase::Waiting { .. })) {
            starting::restart(state, seq, Reason::Requeued);
        }
        return true;
    }
    state.pacing.has_changed = false;
    // A blocked task may hold what the head needs, and be waiting for a rebuild behind it.
    let (rank, own) = (state.pacing.rank, recipe(state, head.task).rank());
    if own.raised_to(rank) != own {
        starting::hurry_task(state, head.task, rank, services);
    }
    false
}

fn next_due(state: &mut OwnerState, head: Place, services: &Services) -> Option<TaskSeq> {
    if state.pacing.held_back.contains(&start_of(state, head.task)) {
        return Some(head.task);
    }
    let &(began_us, seq) = state.pacing.held_back.first()?;
    let overlapped = began_us < head.ended_us && state.pacing.limit_bytes.is_none();
    (overlapped || state.pacing.fits_budget(state.tasks.get(seq)?, services)).then_some(seq)
}

fn give_turn(state: &mut OwnerState, seq: TaskSeq) {
    state.tasks.run(seq).turn = Turn::Given;
    let (place, start) = (place_of(state, seq), start_of(state, seq));
    let bytes = recipe(state, seq).first_run.output_bytes();
    let pacing = &mut state.pacing;
    pacing.held_back.remove(&start);
    pacing.refund(place);
    if pacing.earliest() != Some(place) {
        pacing.ahead.insert(place, bytes);
        pacing.ahead_bytes += bytes;
    }
}

/// A rebuild has ended, with or without a value, or has yielded its first item. It leaves the line.
pub(in crate::owner) fn on_ended(state: &mut OwnerState, seq: TaskSeq) {
    let (place, start) = (place_of(state, seq), start_of(state, seq));
    let pacing = &mut state.pacing;
    pacing.line.remove(&place);
    pacing.held_back.remove(&start);
    pacing.detours.on_ended(place);
    pacing.has_changed = true;
    let Some(earliest) = pacing.earliest() else {
        *pacing = Pacing::default();
        return;
    };
    while let Some(&passed) = pacing.ahead.keys().next().filter(|&&place| place <= earliest) {
        pacing.refund(passed);
    }
}

/// Nothing holds one of this task's results any longer, so it no longer counts against the budget.
pub(in crate::owner) fn on_released(state: &mut OwnerState, seq: TaskSeq) {
    let OwnerState { pacing, tasks, .. } = state;
    let Some(task) = tasks.get(seq).filter(|_| !pacing.ahead.is_empty()) else { return };
    let place = Place { ended_us: task.first_run.ended_us, task: seq };
    let Some(bytes) = pacing.ahead.get_mut(&place) else { return };
    let share = task.first_run.output_bytes().div_ceil(task.template.returns.into());
    if share < *bytes {
        *bytes -= share;
        pacing.ahead_bytes -= share;
    } else {
        pacing.refund(place);
    }
    pacing.has_changed = true;
}

pub(in crate::owner) fn tick(state: &mut OwnerState, now: Time) {
    state.pacing.capacities.clear();
    state.pacing.has_changed = true;
    detours::review(state, now);
}
