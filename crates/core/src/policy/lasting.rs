//! Which tasks keep off spot nodes, and for how long they wait for a node that lasts.
//!
//! A lost parent takes its children's work along, and a lost actor its state. But the nodes that last may be few and full, so
//! **a function's tasks wait for them for at most a tenth of the time**. For the rest they go anywhere if none has room.

use std::time::Duration;

use crate::{FunctionId, Map, Set, Template, Time};

const PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_RETURNS_AFTER: Duration = Duration::from_secs(20);

/// The table starts again when it has this many functions.
const PARENTS_LIMIT: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(super) struct Lasting {
    /// The functions whose tasks have submitted others on a spot node, though their code did not show it.
    parents: Set<FunctionId>,
    waits: Map<FunctionId, Wait>,
}

#[derive(Clone, Debug)]
struct Wait {
    began: Time,
    total: Duration,
    /// It is set while the function has tasks that are held back.
    since: Option<Time>,
}

impl Lasting {
    pub fn on_parent(&mut self, function: FunctionId) {
        if self.parents.len() >= PARENTS_LIMIT {
            self.parents.clear();
        }
        self.parents.insert(function);
    }

    /// A task that says where it should run is left to that.
    pub fn is_wanted_by(&self, template: &Template) -> bool {
        let has_much_to_lose = template.submits
            || template.has_sole_worker
            || template.role.is_actor()
            || self.parents.contains(&template.function);
        has_much_to_lose && !template.spread && template.node_affinity.is_none()
    }

    pub fn is_patient(&self, function: FunctionId) -> bool {
        self.waits.get(&function).is_none_or(|wait| wait.total < PATIENCE)
    }

    /// Call it as a round of placement begins.
    pub fn count_waits(&mut self, now: Time) {
        self.waits.retain(|_, wait| {
            wait.total += wait.since.take().map_or(Duration::ZERO, |since| now - since);
            now < wait.began + PATIENCE_RETURNS_AFTER
        });
    }

    /// A round has left some of the function's tasks unplaced. Returns when they stop waiting, if that is still to come.
    pub fn hold_back(&mut self, function: FunctionId, now: Time) -> Option<Time> {
        let wait =
            self.waits.entry(function).or_insert(Wait { began: now, total: Duration::ZERO, since: None });
        wait.since = Some(now);
        (wait.total < PATIENCE).then(|| now + (PATIENCE - wait.total))
    }
}
