//! Histories on disk, for results whose values are too large to keep.
//!
//! The recipes that only one task descends from are serialised into a *pack*, which is kept like any
//! value, under a number that no process knows. The task then has the pack as its only input, and carries
//! the *frontier*: the results outside the pack that were named in it. So it retains all that it did before,
//! and can be forgotten without reading anything. A rebuild reads the pack, and puts the recipes back.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::pacing::FirstRun;
use crate::owner::results::entry::{Entry, Stage, Stored, Value};
use crate::owner::state::OwnerState;
use crate::owner::tasks::Task;
use crate::policy::PlatformId;
use crate::services::Services;
use crate::signal::Taker;
use crate::{
    Blob, Call, Checksum, CopyId, Digest, Effect, Map, ResultId, ResultKind, Seq, TaskSeq, Template,
};

/// Fewer recipes take no more memory than their pack would.
const LEAST_RECIPES: usize = 3;

/// A pack is made and read in one go, so more would hold the node up.
const MOST_RECIPES: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct SpilledLineage {
    all: Map<Seq, Pack>,
    made: u64,
}

#[derive(Clone, Debug)]
struct Pack {
    task: TaskSeq,
    /// Many packs share these, so they stay in memory.
    templates: Box<[Arc<Template>]>,
}

#[derive(Default, Serialize, Deserialize)]
struct History {
    /// What the packed task was given.
    inputs: Vec<ResultId>,
    carried: Vec<ResultId>,
    /// Each comes before its ancestors.
    recipes: Vec<Recipe>,
    #[serde(skip)]
    templates: Map<crate::TemplateId, Arc<Template>>,
}

/// A task, and the only one of its results that depends on it.
#[derive(Serialize, Deserialize)]
struct Recipe {
    call: Call,
    depth: u32,
    made_on: Option<PlatformId>,
    first_run: FirstRun,
    nested_reads: u32,
    result: Seq,
    digest: Option<Digest>,
    is_seen: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(in crate::owner) struct Packed {
    pub recipes: usize,
    /// The task's part of the history that is left in memory, because others descend from it too.
    pub shared_bytes: u64,
}

impl SpilledLineage {
    /// An entry has gone.
    pub fn forget(&mut self, seq: Seq) {
        if is_pack(seq) {
            self.all.remove(&seq);
        }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }
}

pub(in crate::owner) fn is_pack(seq: Seq) -> bool {
    seq.kind() == ResultKind::SpilledLineage
}

/// SpilledLineage as much of a finished task's history as is its own, if that is worth it.
pub(in crate::owner) fn pack(state: &mut OwnerState, task: TaskSeq, services: &mut Services) -> Packed {
    let Some((history, frontier)) = trace(state, task) else { return Packed::default() };
    let shared = frontier.iter().map(|handle| state.results.own(*handle).expect("it was traced"));
    let shared = shared.filter(|entry| {
        entry.holds == 0
            && (matches!(entry.value, Value::Absent) || entry.is_replicated() || entry.needs_precaution())
    });
    let shared_bytes = shared.map(|entry| u64::from(entry.lineage_bytes / entry.retains)).sum();
    let recipes = history.recipes.len();
    let is_packed = recipes >= LEAST_RECIPES && write(state, task, history, frontier, services).is_some();
    Packed { recipes: if is_packed { recipes } else { 0 }, shared_bytes }
}

fn write(
    state: &mut OwnerState,
    task: TaskSeq,
    history: History,
    frontier: Vec<ResultId>,
    services: &mut Services,
) -> Option<()> {
    let bytes = postcard::to_stdvec(&history).expect("a history can be serialised");
    let (checksum, size) = (Checksum(xxh3_64(&bytes)), bytes.len() as u64);
    let extent = services.store.write(bytes.into(), &mut services.cx).ok()?;

    let OwnerState { results, tasks, spilled_lineage, .. } = state;
    let seq = ResultKind::SpilledLineage.nth(spilled_lineage.made);
    spilled_lineage.made += 1;
    spilled_lineage.all.insert(seq, Pack { task, templates: history.templates.into_values().collect() });

    let copy = results.copy(seq, checksum);
    services.store.insert_kept(copy, extent, results.job);
    services.store.park(copy, &mut services.cx);
    results.insert(seq, Entry { stage: Stage::Finished(None), ..Entry::new(None, tasks.task(task).site) });
    let stored = Stored::kept_on(results.owner.node, checksum, size);
    results.set(seq, Value::Stored(stored), &mut services.cx);
    // Nothing retains the ancestors after this, so they go by themselves.
    tasks.replace_handles(task, vec![copy.result], frontier, results);
    tasks.forget_steps(task);
    results.release(seq);
    Some(())
}

/// The recipes that nothing but this task descends from, and their frontier.
fn trace(OwnerState { results, tasks, .. }: &OwnerState, task: TaskSeq) -> Option<(History, Vec<ResultId>)> {
    let packed = tasks.get(task).filter(|task| !task.is_covering())?;
    let (mut history, mut frontier) = (History::default(), Map::<ResultId, u32>::default());
    Call { inputs: history.inputs, carried: history.carried, .. } =
        history.add_steps(task, packed, results.owner);
    let mut named = packed.handles().to_vec();
    while let Some(handle) = named.pop() {
        let times_named = frontier.entry(handle).or_default();
        *times_named += 1;
        let entry = results.own(handle).expect("a recipe names only its owner's results");
        let is_private = entry.holds == 0 && entry.retains == *times_named;
        if let (true, Value::Absent, Stage::Finished(digest)) =
            (is_private && history.recipes.len() < MOST_RECIPES, &entry.value, entry.stage)
            && let Some(seq) = results.task_of(handle.seq)
            && let Some(ancestor) = tasks.get(seq).filter(|it| it.serves_one_result() && !it.is_generator())
        {
            frontier.remove(&handle);
            named.extend(ancestor.handles());
            let place = history.recipes.len();
            let call = history.add_steps(seq, ancestor, results.owner);
            let (depth, made_on) = (ancestor.depth, ancestor.made_on);
            let (first_run, nested_reads) = (ancestor.first_run, ancestor.nested_reads());
            let (result, is_seen) = (handle.seq, entry.is_seen);
            let recipe = Recipe { call, depth, made_on, first_run, nested_reads, result, digest, is_seen };
            history.recipes.insert(place, recipe);
            history.templates.insert(ancestor.template.id, ancestor.template.clone());
        }
    }
    Some((history, frontier.into_keys().collect()))
}

impl History {
    /// Adds a recipe for each earlier step of the task, if it is a stretch. Returns the task's own call.
    fn add_steps(&mut self, seq: TaskSeq, task: &Task, owner: crate::OwnerId) -> Call {
        let mut calls: Vec<_> = task.unfold(seq).map(|step| step.call_in(task, owner)).collect();
        let last = calls.pop().expect("a task is its own last step");
        for (call, step) in calls.into_iter().zip(task.earlier.iter()).rev() {
            self.templates.entry(call.template).or_insert_with(|| step.template.clone());
            self.recipes.push(Recipe {
                result: call.seq.first_output(),
                call,
                depth: task.depth,
                made_on: task.made_on,
                first_run: step.first_run(task),
                nested_reads: 0,
                digest: Some(step.digest),
                is_seen: true,
            });
        }
        last
    }
}

/// Starts to read a pack that a task is waiting for. It is checked first, like any copy on disk.
pub(in crate::owner) fn fetch(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    let Some(location) = state.results.location(seq, &mut services.cx) else { return };
    if let Some(extent) = services.store.acquire(&location, Taker::Unpacker(location.copy), &mut services.cx)
    {
        services.cx.effects.push(Effect::Read(location.copy, extent));
    }
}

/// A pack has been read, or could not be. One bad read proves nothing, so the store checks the pack, and it is
/// fetched again. If the store drops it, its task fails as for any input that is lost.
pub(in crate::owner) fn on_read(
    state: &mut OwnerState,
    copy: CopyId,
    bytes: Option<Blob>,
    services: &mut Services,
) {
    let seq = copy.result.seq;
    let is_awaited = |pack: &&Pack| {
        state.tasks.get(pack.task).is_some_and(|task| task.run.is_some() && task.inputs() == [copy.result])
    };
    let Some(pack) = state.spilled_lineage.all.get(&seq).filter(is_awaited).cloned() else { return };
    let intact = bytes.filter(|bytes| Checksum(xxh3_64(bytes)) == copy.checksum);
    match intact.map(|bytes| postcard::from_bytes(&bytes).expect("this node wrote it")) {
        Some(history) => unpack(state, &pack, history),
        None => services.store.doubt(copy, &mut services.cx),
    }
    state.waiters.wake(seq);
}

fn unpack(OwnerState { results, tasks, .. }: &mut OwnerState, pack: &Pack, history: History) {
    for recipe in history.recipes.into_iter().rev() {
        let Recipe { call, depth, made_on, first_run, nested_reads, result, digest, is_seen } = recipe;
        // It may have been packed so lately that it has not gone yet.
        if results.get(result).is_some() {
            continue;
        }
        let template = pack.templates.iter().find(|each| each.id == call.template).expect("it was packed");
        let (task, entry) = (call.seq, Entry::new(Some(call.seq.index_of(result)), call.site));
        tasks.insert(call, template.clone(), depth, results);
        tasks.task(task).made_on = made_on;
        tasks.task(task).first_run = first_run;
        tasks.set_nested_reads(task, nested_reads);
        (1..template.returns).for_each(|_| tasks.lose_dependent(task, results));
        results.insert(
            result,
            Entry { stage: Stage::Finished(digest), is_seen, is_unverified: !template.verify, ..entry },
        );
        results.release(result);
    }
    tasks.replace_handles(pack.task, history.inputs, history.carried, results);
}
