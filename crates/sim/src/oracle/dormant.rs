//! A dormant task runs only once its group has been used or woken, and a group is replaced only if none of it has run.

use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::{DormantGroup, DormantRequest, OwnerId, Reply, Request, RequestId, ResultId, Seq, TaskId};

use super::{Call, Oracle, Submission};
use crate::env::Env;
use crate::violation::{Checked, ensure};

type Group = (OwnerId, DormantGroup);
/// Each has a result, and the load that is to make it.
type Pairs = Vec<(Seq, Seq)>;

#[derive(Default)]
pub(super) struct Dormant {
    /// The tasks of the groups that their drivers have yet to end.
    groups: FxHashMap<TaskId, Group>,
    /// The groups of which some process has read, cancelled or passed on a result.
    used: FxHashSet<Group>,
    /// The `Replace` of each driver's that its node has yet to answer.
    asked: FxHashMap<(OwnerId, RequestId), (Group, Pairs)>,
    dropped: FxHashSet<TaskId>,
    /// Each load, with the task whose place it is to take.
    originals: FxHashMap<TaskId, TaskId>,
}

impl Dormant {
    pub fn contains(&self, task: TaskId) -> bool {
        self.groups.contains_key(&task)
    }
}

impl Oracle {
    pub fn made_dormant(&mut self, task: TaskId, group: DormantGroup, original: Option<TaskId>) {
        self.dormant.groups.insert(task, (task.owner, group));
        self.dormant.originals.extend(original.map(|original| (task, original)));
    }

    /// The task that this one's arguments name. A load runs under its own name if its group is not replaced.
    pub fn named_in_args(&self, task: TaskId) -> TaskId {
        self.dormant.originals.get(&task).copied().unwrap_or(task)
    }

    pub fn dormant_tasks(&self, driver: OwnerId, group: DormantGroup) -> Vec<Rc<Call>> {
        self.calls
            .iter()
            .filter(|it| self.dormant.groups.get(&it.id) == Some(&(driver, group)))
            .cloned()
            .collect()
    }

    pub(super) fn note_dormant_request(&mut self, process: OwnerId, request: &Request) {
        let handles = |call: &tenure_core::Call| [&call.inputs[..], &call.carried].concat();
        let (used, user): (Vec<ResultId>, _) = match request {
            Request::Get { results, .. } | Request::Wait { results, .. } => (results.clone(), None),
            Request::Cancel(result, _) => (vec![*result], None),
            Request::Submit(call, _) => (handles(call), None),
            Request::Dormant(DormantRequest::Submit(group, call)) => (handles(call), Some((process, *group))),
            Request::Dormant(DormantRequest::Wake(group)) => {
                return self.dormant.groups.retain(|_, it| *it != (process, *group));
            }
            Request::Dormant(DormantRequest::Replace(request, group, pairs)) => {
                self.dormant.asked.insert((process, *request), ((process, *group), pairs.clone()));
                return;
            }
            _ => return,
        };
        let groups = used.into_iter().filter_map(|it| self.dormant.groups.get(&self.call(it)?.id).copied());
        let groups: Vec<_> = groups.filter(|&group| Some(group) != user).collect();
        self.dormant.used.extend(groups);
    }

    /// The task has just started.
    pub fn check_is_awake(&self, task: TaskId) -> Checked {
        let Dormant { groups, used, dropped, .. } = &self.dormant;
        let is_awake = !dropped.contains(&task) && groups.get(&task).is_none_or(|group| used.contains(group));
        ensure!(is_awake, DormantUntilUsed, task.first_output(), "it runs, and nobody has woken it");
        Ok(())
    }

    /// A node answers a process, which may be a driver that has asked for a group to be replaced.
    pub fn note_reply(&mut self, driver: OwnerId, reply: &Reply, env: &mut Env) -> Checked {
        let Reply::Waited { request, ready } = reply else { return Ok(()) };
        let Some((group, pairs)) = self.dormant.asked.remove(&(driver, *request)) else { return Ok(()) };
        let members = self.dormant_tasks(driver, group.1);
        self.dormant.groups.retain(|_, it| *it != group);
        if ready.is_empty() {
            env.coverage.count("dormant: used before its end");
            let first = members.first().map(|it| it.id.first_output());
            ensure!(
                self.dormant.used.contains(&group),
                DormantUntilUsed,
                first,
                "its unused group is not replaced"
            );
            return Ok(());
        }
        for call in members {
            let result = call.id.first_output();
            ensure!(call.runs.get() == 0, DormantUntilUsed, result, "it has run, and its group is replaced");
            let Some(&(_, load)) = pairs.iter().find(|&&(original, _)| original == result.seq) else {
                env.coverage.count("dormant: dropped");
                self.dormant.dropped.insert(call.id);
                self.update(call.id, |fate| fate.cancelled = true);
                continue;
            };
            env.coverage.count("dormant: replaced");
            let (task, (inputs, carried)) =
                (self.call(driver.result(load)).expect("it was submitted").task.clone(), Default::default());
            self.calls.retain(|it| it.id != call.id);
            self.submitted(call.id, Submission { parent: None, task, inputs, carried, names_known: 0 }, env);
        }
        Ok(())
    }
}
