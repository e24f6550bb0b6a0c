//! Tasks that a driver has submitted, but that may never have to run, because a saved run may have their results.
//!
//! A dormant task has its recipe and holds its inputs, and its results have no value. Dormant tasks come in groups.
//! **A group is woken as a whole as soon as a reader, or a task outside it, has one of its results.** So a group can be replaced only
//! while nobody has depended on it, and no reader ever gets a loaded value beside one that was computed again.

use super::{Phase, critical};
use crate::owner::results::entry::{Stage, Value};
use crate::owner::retries::failing;
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::{Cause, DormantGroup, Happening, Map, ResultId, Seq, Set, TaskSeq};

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Dormant {
    /// The tasks of each group, in the order of their submission.
    members: Map<DormantGroup, Vec<TaskSeq>>,
    groups: Map<TaskSeq, DormantGroup>,
    /// Those that a use has woken, until the driver ends them. Their later tasks may depend on the woken ones.
    used: Set<DormantGroup>,
}

impl Dormant {
    pub fn add(&mut self, group: DormantGroup, task: TaskSeq) {
        self.members.entry(group).or_default().push(task);
        self.groups.insert(task, group);
    }

    pub fn contains(&self, task: TaskSeq) -> bool {
        !self.groups.is_empty() && self.groups.contains_key(&task)
    }

    pub fn len(&self) -> usize {
        self.groups.len()
    }

    fn remove(&mut self, group: DormantGroup) -> Vec<TaskSeq> {
        let members = self.members.remove(&group).unwrap_or_default();
        members.iter().for_each(|task| _ = self.groups.remove(task));
        members
    }
}

/// Wakes the groups that would make these results, apart from the group of whoever uses them.
pub(in crate::owner) fn on_used(
    state: &mut OwnerState,
    results: impl IntoIterator<Item = ResultId>,
    user: Option<DormantGroup>,
    services: &mut Services,
) {
    if state.dormant.groups.is_empty() {
        return;
    }
    for result in results {
        let task = state.results.own(result).and_then(|_| state.results.task_of(result.seq));
        let group = task.and_then(|task| state.dormant.groups.get(&task).copied());
        if let Some(group) = group.filter(|&group| Some(group) != user) {
            wake(state, group, services);
            state.dormant.used.insert(group);
        }
    }
}

pub(in crate::owner) fn wake(state: &mut OwnerState, group: DormantGroup, services: &mut Services) {
    state.dormant.used.remove(&group);
    for task in state.dormant.remove(group) {
        start(state, task, services);
    }
}

/// Gives the first task of each pair the recipe of the second, starts those, and drops the group's other tasks unrun.
/// If the group has been used, it wakes all its tasks instead, and returns false.
pub(in crate::owner) fn replace(
    state: &mut OwnerState,
    group: DormantGroup,
    pairs: &[(Seq, Seq)],
    services: &mut Services,
) -> bool {
    let member = |result: Seq| {
        let task = state.results.get(result).and_then(|_| state.results.task_of(result))?;
        (state.dormant.groups.get(&task) == Some(&group)).then_some(task)
    };
    let returns = |task: TaskSeq| state.tasks.get(task).map(|task| task.template.returns);
    let tasks_of = |&(original, load): &(Seq, Seq)| {
        Some((member(original)?, member(load)?))
            .filter(|&(original, load)| returns(original) == returns(load))
    };
    let loads = pairs.iter().map(tasks_of).collect::<Option<Map<_, _>>>();
    let Some(loads) = loads.filter(|_| !state.dormant.used.contains(&group)) else {
        wake(state, group, services);
        return false;
    };
    for (&original, &load) in &loads {
        state.tasks.swap_recipes(original, load);
    }
    for task in state.dormant.remove(group) {
        if loads.contains_key(&task) {
            start(state, task, services)
        } else {
            drop_unrun(state, task, services)
        }
    }
    true
}

/// Only now does the task count as submitted, so that a job's figures leave out the tasks that never ran.
fn start(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    let task = state.tasks.task(seq);
    let (site, returns) = (task.site, task.template.returns);
    state.sites.progress(site).submitted += 1;
    services.cx.note_task(state.results.owner.task(seq), Happening::Submitted { site, returns });
    // No promoted task needs a new ticket to be right, and the caller may be in the middle of placing one.
    critical::judge(state, seq);
    state.runnable.push_back(seq);
}

fn drop_unrun(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    assert_eq!(state.tasks.phase(seq), Some(Phase::Waiting { input: 0 }), "{seq:?} was not dormant");
    let failure = failing::failure(state, seq, services.cx.me.node, Cause::Cancelled);
    for result in state.tasks.task(seq).outputs(seq) {
        if let Some(entry) = state.results.get_mut(result) {
            (entry.stage, entry.value, entry.output) =
                (Stage::Finished(None), Value::Failed(failure.clone()), None);
            state.tasks.lose_dependent(seq, &mut state.results);
        }
    }
    state.tasks.task(seq).run = None;
    state.tasks.uncover(seq, &mut state.results, services);
}
