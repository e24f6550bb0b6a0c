//! The owners' tables as an inquirer sees them. Each view looks at a bounded number of entries.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;

use super::Owners;
use super::results::entry::{Entry, Value};
use super::state::OwnerState;
use super::tasks::stretches::Unfolded;
use super::tasks::{Phase, Task};
use crate::context::Context;
use crate::diagnostics::{Calendar, Diagnostics, Nans, seems_to_have_nan};
use crate::wire::brief_arguments;
use crate::{
    CallSketch, Condition, Cursor, Dossier, FailedCall, Failure, Happening, Holding, JobId, Label, Obstacle,
    Page, PastCall, ProcessId, Progress, Provenance, Recipe, ResultId, Seq, Set, Site, Sketch, Step, Stock,
    TaskId, TaskQuery, TaskRow, TaskSeq, TaskState, Use, UseKind, Volume,
};

/// How many entries and handles one page looks at.
const PAGE_WORK: usize = 8192;
/// A row of the answer counts as so many entries, so a page has at most 512.
const ROW_WORK: usize = 16;
const ANCESTORS: usize = 48;
const INPUTS: usize = 8;

impl Owners {
    /// Whether an attempt of the task has returned, and its owner has yet to secure the outputs.
    pub fn is_securing(&self, task: TaskId) -> bool {
        let run = self.get(task.owner).and_then(|owner| owner.state.tasks.get(task.seq)?.run.as_ref());
        run.is_some_and(|run| matches!(run.phase, Phase::Securing { .. }))
    }

    pub fn dossier(&self, result: ResultId, diagnostics: &Diagnostics, calendar: Calendar) -> Dossier {
        let Diagnostics { history, nans, .. } = diagnostics;
        let owner = self.get(result.owner).map(|owner| owner.parts());
        let state = owner.map(|(state, _)| state);
        let history = history.of(result, state.and_then(|state| state.results.task_of(result.seq)), calendar);
        let site = history.iter().find_map(|(_, what)| match *what {
            Happening::Submitted { site, .. } | Happening::Put(site) => state?.sites.get(site),
            _ => None,
        });
        let holding = owner.and_then(|(state, holders)| {
            let mut holding = holders.of(result.seq);
            let holds = state.results.get(result.seq)?.holds;
            holding.own = holds - holding.listed.len() as u32 - holding.lingering;
            Some(Holding { awaited_by: state.waiters.nodes(result.seq).collect(), ..holding })
        });
        Dossier {
            job: state.map(|state| state.results.job),
            lineage: state.map(|state| lineage(state, result)).unwrap_or_default(),
            blocker: state.and_then(|state| blocker(state, result)),
            holding: holding.unwrap_or_default(),
            site,
            history,
            calls: state.map(|state| calls(state, result, nans)).unwrap_or_default(),
            source_of_nan: nans.source_of(result).cloned(),
        }
    }

    /// Of one of the process's own results. For an inherited failure, it is the call in which that began.
    pub fn provenance(&self, process: ProcessId, result: ResultId) -> Option<Provenance> {
        let (OwnerState { tasks, results, .. }, _) =
            self.get(result.owner).filter(|_| result.owner.process == process)?.parts();
        match results.own(result).map(|entry| &entry.value) {
            Some(Value::Failed(failure)) if failure.result.owner == result.owner => {
                tasks.provenance(failure.result.seq, results)
            }
            Some(_) => tasks.provenance(result.seq, results),
            None => tasks.past_value(result.seq).or_else(|| tasks.provenance(result.seq, results)),
        }
    }

    /// What holds up the first of these results that is being made by an owner on this node.
    pub fn obstacle(&self, results: &[ResultId], cx: &Context) -> Option<Box<Obstacle>> {
        results.iter().find_map(|&asked| {
            let (state, _) = self.get(asked.owner)?.parts();
            state.tasks.get(state.results.task_of(asked.seq)?)?.phase()?;
            let Sketch { result, site, recipe, .. } =
                blocker(state, asked).or_else(|| sketch(state, asked))?;
            let Recipe { name, needs, step, .. } = recipe?;
            let host = if let Step::SentTo(node) = step? { cx.hostname_of(node) } else { None };
            Some(Box::new(Obstacle {
                result,
                is_asked_for: result == asked,
                name,
                site,
                step: step?,
                needs,
                host,
            }))
        })
    }

    /// The tasks and values that have this result inside them.
    pub fn uses(&self, result: ResultId, from: Cursor) -> Page<Use> {
        let mut found = BTreeMap::new();
        let next = self.walk(from, |state, seq| {
            let rows = found.len();
            let mut count = |kind, site| {
                let example = state.results.owner.result(seq);
                let first = || Use { kind, site: state.sites.get(site), example, count: 0 };
                found.entry((example.owner, kind, site)).or_insert_with(first).count += 1;
            };
            let mut work = 0;
            if let Some(task) = state.tasks.get(TaskSeq::of_first_output(seq)) {
                let kind = if task.is_covering() { UseKind::PendingTask } else { UseKind::Recipe };
                task.handles().iter().filter(|&&each| each == result).for_each(|_| count(kind, task.site));
                work += task.handles().len();
            }
            if let Some(entry @ Entry { site, .. }) = state.results.get(seq)
                && let Some(inner) = &entry.inner
            {
                let own = inner.own.iter().map(|&own| state.results.owner.result(own));
                let kind = if inner.is_holding { UseKind::HeldValue } else { UseKind::Recipe };
                let inside = own.chain(inner.borrowed.iter().copied());
                inside.filter(|&each| each == result).for_each(|_| count(kind, *site));
                work += inner.own.len() + inner.borrowed.len();
            }
            work + ROW_WORK * (found.len() - rows)
        });
        Page { items: found.into_values().collect(), next }
    }

    pub fn census(&self, from: Cursor) -> Page<Stock> {
        let mut stocks = BTreeMap::new();
        let next = self.walk(from, |state, seq| {
            let Some(entry) = state.results.get(seq) else { return 0 };
            let (owner, volume, rows) = (state.results.owner, volume(entry), stocks.len());
            let stock = stocks.entry((owner, entry.site)).or_insert_with(|| Stock {
                job: state.results.job,
                owner,
                site: state.sites.get(entry.site),
                volume: Volume::default(),
                largest: (0, seq),
            });
            stock.volume += volume;
            stock.largest = stock.largest.max((volume.stored_bytes + volume.inline_bytes, seq));
            ROW_WORK * (stocks.len() - rows)
        });
        Page { items: stocks.into_values().collect(), next }
    }

    /// The tasks that wait for an input, or for room on any node.
    pub fn waiting(&self, query: &TaskQuery, from: Cursor) -> Page<TaskRow> {
        let mut items = Vec::new();
        let may_have_any = self
            .living
            .values()
            .any(|it| it.pending_tasks() > 0 && query.job.is_none_or(|job| job == it.job()));
        let visit = |state: &OwnerState, seq| {
            let id = state.results.owner.task(TaskSeq::of_first_output(seq));
            let rows = items.len();
            for (task, call) in
                state.tasks.get(id.seq).iter().flat_map(|&it| it.unfold(id.seq).map(move |call| (it, call)))
            {
                let id = id.owner.task(call.seq);
                if query.matches(state.results.job, &call.template.name, id)
                    && let Some(step @ (Step::AwaitsInput(_) | Step::AwaitsRoom | Step::AwaitsActor(_))) =
                        step_of_call(state, task, &call)
                {
                    let unsent = TaskState::Unsent(step, call.template.needs.clone());
                    items.push(TaskRow::new(id, Label::of(call.template), call.args, unsent));
                }
            }
            if let Some((template, args)) = state.bundles.waiting(seq)
                && query.matches(state.results.job, &template.name, id)
            {
                let unsent = TaskState::Unsent(Step::AwaitsRoom, template.needs.clone());
                items.push(TaskRow::new(id, Label::of(template), args, unsent));
            }
            ROW_WORK * (items.len() - rows)
        };
        let next = may_have_any.then(|| self.walk(from, visit)).flatten();
        Page { items, next }
    }

    pub fn progress(&self) -> impl Iterator<Item = (JobId, Option<Arc<Site>>, Progress)> {
        self.living
            .values()
            .map(|owner| owner.parts().0)
            .flat_map(|state| state.sites.rows(state.results.job))
    }

    /// Visits each number that has a result or a task, until a page's work is done. A visit says how much
    /// more work it did. Returns where to go on from.
    fn walk(&self, from: Cursor, mut visit: impl FnMut(&OwnerState, Seq) -> usize) -> Option<Cursor> {
        let mut work = 0;
        let walk = self.living.range(from.process..).try_for_each(|(&process, owner)| {
            let (state, _) = owner.parts();
            let start = if process == from.process { from.seq } else { Seq(0) };
            let (mut result, mut task) = (state.results.next_from(start), state.tasks.next_from(start));
            while let Some(seq) = result.into_iter().chain(task).min() {
                if work >= PAGE_WORK {
                    return ControlFlow::Break(Cursor { process, seq });
                }
                work += 1 + visit(state, seq);
                if result == Some(seq) {
                    result = state.results.next_from(seq.nth(1));
                }
                if task == Some(seq) {
                    task = state.tasks.next_from(seq.nth(1));
                }
            }
            ControlFlow::Continue(())
        });
        walk.break_value()
    }
}

/// Adds the call to a failure that began in this task, for the error's message.
pub(super) fn with_call(
    state: &OwnerState,
    seq: TaskSeq,
    mut failure: Arc<Failure>,
    cx: &Context,
) -> Arc<Failure> {
    if let Some(task) = state.tasks.get(seq).filter(|_| failure.began_in(state.results.owner.task(seq))) {
        let (site, args, host) =
            (state.sites.get(task.site), brief_arguments(&task.args), cx.hostname_of(failure.node));
        Arc::make_mut(&mut failure).call = Some(Box::new(FailedCall { site, args, host }));
    }
    failure
}

/// A result is about to give up its recipe. If it seems to have a NaN, its call is remembered for longer than others.
pub(super) fn note_dropped_recipe(state: &mut OwnerState, result: Seq, cx: &mut Context) {
    if !matches!(&state.results.entry(result).value, Value::Inline(bytes) if seems_to_have_nan(bytes)) {
        return;
    }
    state.tasks.remember_well(result, &state.results);
    if let Some(Provenance::Call(call)) = state.tasks.provenance(result, &state.results) {
        cx.diagnostics
            .nans
            .note(call_sketch(state, state.results.owner.result(result), &call), &call.handles);
    }
}

fn call_sketch(state: &OwnerState, result: ResultId, call: &PastCall) -> CallSketch {
    let (site, args) = (state.sites.get(call.site), brief_arguments(&call.args));
    CallSketch {
        result,
        site,
        args,
        inputs: call.handles.iter().take(INPUTS).copied().collect(),
        has_nan: false,
    }
}

/// The nearest first.
fn calls(state: &OwnerState, result: ResultId, nans: &Nans) -> Vec<CallSketch> {
    let call_of = |result: ResultId| {
        nans.call_of(result).cloned().or_else(|| {
            match state.tasks.provenance(result.seq, &state.results)? {
                Provenance::Call(call) if result.owner == state.results.owner => {
                    Some(call_sketch(state, result, &call))
                }
                _ => None,
            }
        })
    };
    ancestors(result, call_of, |call| &call.inputs)
}

fn volume(entry: &Entry) -> Volume {
    let is_held = entry.holds > 0;
    let (copies, size) = entry.stored().map_or((0, 0), |stored| (stored.copies.len() as u64, stored.size));
    Volume {
        held_results: is_held.into(),
        retained_results: (!is_held).into(),
        copies,
        stored_bytes: copies * size,
        retained_bytes: if is_held { 0 } else { copies * size },
        inline_bytes: if let Value::Inline(bytes) = &entry.value { bytes.len() as u64 } else { 0 },
    }
}

fn lineage(state: &OwnerState, result: ResultId) -> Vec<Sketch> {
    ancestors(
        result,
        |result| sketch(state, result),
        |it| it.recipe.as_ref().map_or(&[], |recipe| &recipe.inputs),
    )
}

/// The result and its ancestors, the nearest first.
fn ancestors<T>(
    result: ResultId,
    describe: impl Fn(ResultId) -> Option<T>,
    inputs_of: impl Fn(&T) -> &[ResultId],
) -> Vec<T> {
    let (mut sketches, mut seen, mut frontier) = (Vec::new(), Set::default(), VecDeque::from([result]));
    while let Some(result) = frontier.pop_front().filter(|_| sketches.len() < ANCESTORS) {
        let Some(sketch) = describe(result) else { continue };
        frontier.extend(inputs_of(&sketch).iter().filter(|&&input| seen.insert(input)));
        sketches.push(sketch);
    }
    sketches
}

fn blocker(state: &OwnerState, result: ResultId) -> Option<Sketch> {
    let awaited = |result: &ResultId| {
        let task = state.tasks.get(state.results.task_of(result.seq)?)?;
        let Some(Step::AwaitsInput(input)) = step(state, task) else { return None };
        state.results.own(input).map(|_| input)
    };
    sketch(state, std::iter::successors(awaited(&result), awaited).take(PAGE_WORK).last()?)
}

fn sketch(state: &OwnerState, result: ResultId) -> Option<Sketch> {
    let Some(entry) = state.results.own(result) else { return sketch_of_step(state, result) };
    let condition = match &entry.value {
        Value::Failed(failure) => Condition::Failed(failure.clone()),
        _ if !entry.is_finished() => Condition::Pending,
        Value::Absent => Condition::Absent,
        Value::Inline(bytes) => Condition::Inline { size: bytes.len() as u64 },
        Value::Stored(stored) => {
            Condition::Stored { size: stored.size, checksum: stored.checksum, copies: stored.copies.to_vec() }
        }
    };
    let recipe = state.results.task_of(result.seq).and_then(|seq| {
        let task = state.tasks.get(seq)?;
        Some(recipe(state, task, &task.unfold(seq).last()?))
    });
    Some(Sketch { result, site: state.sites.get(entry.site), is_held: entry.holds > 0, condition, recipe })
}

/// A result that is passed on inside a stretch.
fn sketch_of_step(state: &OwnerState, result: ResultId) -> Option<Sketch> {
    let (_, task, call) =
        state.tasks.earlier_step(result.seq).filter(|_| result.owner == state.results.owner)?;
    let is_held = task.run.is_some();
    let condition = if is_held { Condition::Pending } else { Condition::Absent };
    Some(Sketch {
        result,
        site: state.sites.get(call.site),
        is_held,
        condition,
        recipe: Some(recipe(state, task, &call)),
    })
}

fn recipe(state: &OwnerState, task: &Task, call: &Unfolded) -> Recipe {
    let (owner, is_packed) = (state.results.owner, task.is_packed());
    let previous = call.previous.map(|step| owner.result(step.seq.first_output()));
    let inputs = call.inputs_in(task).filter_map(|input| input.or(previous));
    let input_count = if is_packed { 0 } else { call.inputs.len() + usize::from(previous.is_some()) };
    Recipe {
        task: owner.task(call.seq),
        name: call.template.name.clone(),
        needs: call.template.needs.clone(),
        inputs: inputs.take(input_count.min(INPUTS)).collect(),
        input_count: input_count as u32,
        is_packed,
        step: step_of_call(state, task, call),
    }
}

/// A later step of a pending stretch waits for the one before it. If the stretch has been sent, only its runner knows more.
fn step_of_call(state: &OwnerState, task: &Task, call: &Unfolded) -> Option<Step> {
    match (step(state, task)?, call.previous) {
        (Step::AwaitsInput(_) | Step::AwaitsRoom, Some(previous)) => {
            Some(Step::AwaitsInput(state.results.owner.result(previous.seq.first_output())))
        }
        (step, _) => Some(step),
    }
}

fn step(state: &OwnerState, task: &Task) -> Option<Step> {
    // A task that has been sent ahead to follow another still waits for that one's output.
    let is_being_made = |input: &&ResultId| {
        state
            .results
            .own(**input)
            .is_some_and(|entry| !entry.is_finished() || matches!(entry.value, Value::Absent))
    };
    Some(match task.phase()? {
        Phase::Waiting { input } => {
            task.needed().get(input as usize).map_or(Step::AwaitsRoom, |&input| Step::AwaitsInput(input))
        }
        Phase::AwaitingActor if !task.template.role.is_actor() => {
            Step::AwaitsActor(task.actor().first_output())
        }
        Phase::Called(_) => Step::SentToActor(task.actor().first_output()),
        Phase::Resting | Phase::Stalled | Phase::Ready | Phase::AwaitingActor => Step::AwaitsRoom,
        Phase::Placed(node, _) => {
            let followed = task.inputs().iter().take(INPUTS).find(is_being_made);
            followed.map_or(Step::SentTo(node), |&input| Step::AwaitsInput(input))
        }
        Phase::Securing { runner, .. } => Step::Securing(runner),
    })
}
