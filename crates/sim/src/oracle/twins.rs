//! Handles that have been handed over. A twin is a result of its owner's like any other, so every promise is checked for it.
//!
//! No process makes a twin, so the cores are asked which there are. Besides the promises:
//!
//! - A twin is never lost with its original's owner.
//! - It has its original's value, unless it has run itself. Then so have the twins that were made from it.
//! - It does not run until something has gone wrong, nor ever beside an ordinary attempt of the same task. Nor do their descendants.
//! - A value that has twins inside is no reference to their originals, which must therefore be reclaimed.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use tenure_core::{Cause, Failure, Node, OwnerId, ResultId, TaskId, TwinView};

use super::{Call, Exemption, Oracle, Submission, Value};
use crate::env::Env;
use crate::shell::Machines;
use crate::violation::{Checked, ensure};

#[derive(Default)]
pub(super) struct Twins {
    all: FxHashMap<ResultId, Twin>,
    /// Each owner's twins of a result that some process has made.
    by_root: FxHashMap<(OwnerId, ResultId), Vec<ResultId>>,
}

struct Twin {
    original: ResultId,
    task: TaskId,
    /// The originals that its task holds while it is pending.
    held: Vec<ResultId>,
}

impl Oracle {
    /// Call it before a node's effects are carried out.
    pub fn note_twins(&mut self, core: &Node, env: &mut Env) {
        let mut new: Vec<_> = core.twins().filter(|it| !self.twins.all.contains_key(&it.twin)).collect();
        new.sort_unstable_by_key(|it| it.twin);
        for TwinView { twin, originals, task, parent, handles } in new {
            env.coverage.count("twin: made");
            self.twins.all.insert(twin, Twin { original: originals[0], task, held: originals.to_vec() });
            self.twins.by_root.entry((twin.owner, self.root(twin))).or_default().push(twin);
            if let Some((inputs, carried)) = handles.filter(|_| self.call_of(task).is_none()) {
                let root = self.call(self.root(twin)).expect("only a task has a recipe");
                let (inputs, carried, names_known) = (inputs.to_vec(), carried.to_vec(), root.names_known);
                let submission =
                    Submission { parent: None, task: root.task.clone(), inputs, carried, names_known };
                let sibling = self.call_of(parent).expect("it was submitted");
                self.enter(task, submission, (sibling.parent, sibling.parents_run), env.now());
            }
            let rotten_on =
                self.results.get(&originals[0]).map(|it| it.rotten_on.clone()).unwrap_or_default();
            let entry = self.results.entry(twin).or_default();
            (entry.announced, entry.rotten_on) = (Some(env.now()), rotten_on);
        }
    }

    /// The result, its original, that one's original, and so on.
    pub(super) fn with_originals(&self, result: ResultId) -> impl Iterator<Item = ResultId> + Clone {
        std::iter::successors(Some(result), |it| Some(self.twins.all.get(it)?.original))
    }

    /// The result, and the twins that may share its bytes.
    pub(super) fn with_twins(&self, result: ResultId) -> Vec<ResultId> {
        let twins =
            self.twins.all.keys().filter(|&&twin| self.with_originals(twin).skip(1).any(|it| it == result));
        twins.copied().chain([result]).collect()
    }

    /// Every owner's twins of a result that some process has made.
    pub(super) fn twins_of(&self, root: ResultId) -> impl Iterator<Item = ResultId> {
        self.twins.by_root.iter().filter(move |(key, _)| key.1 == root).flat_map(|(_, twins)| twins).copied()
    }

    /// The result that a process has made, which this one is or stands for.
    pub fn root(&self, result: ResultId) -> ResultId {
        self.with_originals(result).last().expect("it starts with the result")
    }

    /// The same for a task. Its arguments are that one's.
    pub fn root_call(&self, task: TaskId) -> Rc<Call> {
        let call = self.call_of(task).expect("it was submitted");
        let twin = call.outputs().find(|output| self.twins.all.contains_key(output));
        twin.and_then(|twin| self.call(self.root(twin))).unwrap_or(call).clone()
    }

    /// Whatever has been made for the result or its originals.
    pub(super) fn values_of(&self, result: ResultId) -> impl Iterator<Item = &Rc<Value>> {
        self.with_originals(result).filter_map(|it| self.results.get(&it)).flat_map(|entry| &entry.values)
    }

    /// What a result may hold, if its value was made with this handle inside.
    pub(super) fn held_in_place_of(&self, handle: ResultId, container: ResultId) -> Vec<ResultId> {
        let twins = self.twins.by_root.get(&(container.owner, self.root(handle)));
        let Some(twins) = twins else { return vec![handle] };
        let is_handed_over =
            self.call(container).map_or(container.seq.is_twin(), |it| it.task.hand_over == Some(true));
        let is_replaced = is_handed_over
            && handle.owner != container.owner
            && !crate::is_driver(handle.owner)
            && twins.iter().any(|&twin| self.with_originals(twin).any(|it| it == handle))
            && self
                .call(container)
                .is_none_or(|it| it.attempts.borrow().runs.iter().any(|run| run.worker == handle.owner));
        twins.iter().copied().chain((!is_replaced).then_some(handle)).collect()
    }

    /// The twins that are pending, and the originals that they hold.
    pub(super) fn awaited_originals(&self, machines: &Machines) -> impl Iterator<Item = ResultId> {
        let pending = self.twins.all.iter().filter(|(_, it)| machines.is_pending(it.task));
        pending.flat_map(|(&twin, it)| it.held.iter().copied().chain([twin]))
    }

    /// The handles inside the outputs that are being secured. The twins take their place only once those are ready.
    pub(super) fn lent_by(&self, pending: &[Rc<Call>], machines: &Machines) -> Vec<ResultId> {
        let is_securing = |call: &&Rc<Call>| {
            machines.get(call.id.owner.node).is_some_and(|it| it.core.is_securing(call.id))
        };
        let outputs = pending.iter().filter(is_securing).flat_map(|call| call.outputs());
        outputs
            .flat_map(|output| self.values_of(output))
            .flat_map(|value| value.inner.iter().copied())
            .collect()
    }

    pub(super) fn check_outlives_lender(&self, result: ResultId, failure: &Failure) -> Checked {
        let is_originals = self.with_originals(result).skip(1).any(|it| it == failure.result);
        // Only the end of a generator is neither finished nor has a recipe when it is handed over.
        let has_recipe = self.call(self.root(result)).is_none_or(|it| it.task.stream.is_none());
        let is_lost = matches!(failure.cause, Cause::OwnerLost | Cause::Freed) && is_originals && has_recipe;
        ensure!(!is_lost, ReadsRight, result, "it has been handed over, and fails with {failure:?}");
        Ok(())
    }

    /// The worker has just started the task.
    pub fn check_twin_runs_alone(&self, call: &Call, worker: OwnerId, env: &mut Env) -> Checked {
        let (root, result) = (self.root_call(call.id).id, call.id.first_output());
        if root != call.id {
            env.coverage.count("twin: run");
            let is_calm = !self.history.has_had_mishap && self.history.with_full_disks.is_empty();
            ensure!(!is_calm, RunsOnce, result, "it runs in place of {root:?}, and nothing has gone wrong");
        }
        if self.twins.all.is_empty() || self.history.life(worker).is_confined {
            return Ok(());
        }
        let is_ordinary =
            |&(&other, &task): &(&OwnerId, &TaskId)| task != call.id && !self.history.life(other).is_confined;
        for (&other, &task) in self.running.iter().filter(is_ordinary) {
            let theirs = self.call_of(task).expect("it is running");
            let Some((one, two)) = self.twinned_ancestors(call, theirs) else { continue };
            let is_left = (one.id, two.id) != (call.id, task) && (self.has_stood(one) || self.has_stood(two));
            ensure!(
                env.exemptions.grant(is_left.then_some(Exemption::ChildLeftRunning), call.id),
                OneAttemptAtATime,
                one.id.first_output(),
                "{worker:?} starts {:?} for it, while {other:?} runs {task:?} for {:?}",
                call.id,
                two.id
            );
        }
        Ok(())
    }

    /// Two tasks that are the same under different names, and that these two are or descend from.
    fn twinned_ancestors<'a>(&'a self, one: &'a Call, two: &'a Call) -> Option<(&'a Call, &'a Call)> {
        let line = |call: &'a Call| {
            let line =
                std::iter::successors(Some(call), |it| self.call_of(it.parent?).map(|parent| &**parent));
            line.map(|it| (it, self.root_call(it.id).id)).collect::<Vec<_>>()
        };
        let (ours, theirs) = (line(one), line(two));
        let mut pairs = ours.iter().flat_map(|ours| theirs.iter().map(move |theirs| (ours, theirs)));
        pairs
            .find(|(ours, theirs)| ours.1 == theirs.1 && ours.0.id != theirs.0.id)
            .map(|(ours, theirs)| (ours.0, theirs.0))
    }

    /// Whether the task's owner lives, and has had its value. The children of the run that gave it are the program's own.
    fn has_stood(&self, call: &Call) -> bool {
        let has_had_value =
            call.outputs().any(|it| self.results.get(&it).is_some_and(|it| it.handed_out.is_some()))
                || call.attempts.borrow().runs.iter().any(|run| run.was_heard);
        has_had_value && !self.history.is_dead(call.id.owner)
    }
}
