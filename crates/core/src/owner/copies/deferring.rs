//! Putting off the second copy of an output that only the next step of its chain will read.
//!
//! Such an output is not ready, so nobody has seen it, and its follower's outcome waits for it as usual (`tasks/followers.rs`).
//! **It becomes ready with no second copy only when the follower's outputs are safe, and need no recipe to stay so.** The two
//! then count together, and the output is freed. If the node dies before that, both run again. So a chain of short steps
//! copies only its last value, and a few on the way. In any other case the output gets its copy after all.

use std::collections::BTreeSet;
use std::time::Duration;

use super::seconds::{self, Goal};
use super::securing;
use crate::owner::results::entry::Entry;
use crate::owner::state::OwnerState;
use crate::owner::tasks::Phase;
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::{AttemptId, Map, NodeId, Seq, Set, TaskSeq, Time};

/// A chain copies a value at least this often, which bounds what a node's death makes it repeat.
const LONGEST: Duration = Duration::from_secs(1);

/// The same in steps. A lane is topped up only as its steps come to count, and must not run dry before that.
const MOST_STEPS: u8 = 16;

/// The outputs wait in their runner's store, and take at most one part in this many. That is less than what stops the
/// runner from starting tasks, which the followers need.
const STORE_PARTS: u64 = 8;

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Deferred {
    /// By their followers' attempts.
    outputs: Map<AttemptId, Waiting>,
    results: Set<Seq>,
    /// When to look at each again, if nothing has been heard of its follower.
    timers: BTreeSet<(Time, AttemptId)>,
    bytes: Map<NodeId, u64>,
}

#[derive(Clone, Copy, Debug)]
struct Waiting {
    task: TaskSeq,
    attempt: AttemptId,
    runner: NodeId,
    size: u64,
    follower: TaskSeq,
    /// Whether the follower has returned outputs that will not rely on its recipe.
    is_superseded: bool,
    /// How many steps of its chain have been put off, with this one, and until when they may be.
    steps: u8,
    until: Time,
    due: Time,
}

impl Deferred {
    pub fn has(&self, result: Seq) -> bool {
        self.results.contains(&result)
    }

    pub fn has_any_on(&self, runner: NodeId) -> bool {
        self.bytes.contains_key(&runner)
    }

    /// This attempt has returned outputs that will be kept or doubted, or are so small that the owner has them.
    pub fn on_self_sufficient(&mut self, attempt: AttemptId) {
        self.outputs.get_mut(&attempt).into_iter().for_each(|leader| leader.is_superseded = true);
    }

    /// Has this attempt's leader looked at then, if its copy has been put off.
    fn review_at(&mut self, due: Time, follower: AttemptId) {
        if let Some(leader) = self.outputs.get_mut(&follower) {
            self.timers.remove(&(std::mem::replace(&mut leader.due, due), follower));
            self.timers.insert((due, follower));
        }
    }

    pub fn len(&self) -> usize {
        self.outputs.len()
    }

    fn remove(&mut self, follower: AttemptId) {
        let Waiting { task, runner, size, due, .. } = self.outputs.remove(&follower).expect("it is deferred");
        self.timers.remove(&(due, follower));
        self.results.remove(&task.first_output());
        let bytes = self.bytes.get_mut(&runner).expect("it was counted");
        *bytes -= size;
        if *bytes == 0 {
            self.bytes.remove(&runner);
        }
    }
}

/// Puts off the copy of a doubted output that has just been accepted, if it may be. Returns whether it has.
pub(in crate::owner) fn defer(
    state: &mut OwnerState,
    runner: NodeId,
    ended: Ended,
    services: &Services,
) -> bool {
    let (task, cx) = (ended.task.seq, &services.cx);
    let Some((follower, follower_attempt)) = state.followers.pending_behind(ended.id) else { return false };
    let result = task.first_output();
    let Some(size) = state.results.get(result).and_then(Entry::stored).map(|it| it.size) else {
        return false;
    };
    let is_read = |it| state.tasks.get(it).is_some_and(|it| it.inputs().contains(&ended.task.first_output()));
    let has_one_output = state.tasks.get(task).is_some_and(|it| it.template.returns == 1);
    let leader = state.deferred.outputs.get(&ended.id);
    let (steps, until) = leader.map_or((1, cx.now + LONGEST), |it| (it.steps + 1, it.until));
    let store_bytes = cx.roster.get(runner).and_then(|it| it.profile.as_ref()).map_or(0, |it| it.store_bytes);
    let bytes = state.deferred.bytes.get(&runner).unwrap_or(&0) + size;
    let may_defer = runner != cx.me.node
        && has_one_output
        && is_read(follower)
        && has_one_reader(state, result)
        && !state.deferred.has(result)
        && steps <= MOST_STEPS
        && cx.now < until
        && bytes <= store_bytes / STORE_PARTS;
    if may_defer {
        let attempt = ended.id;
        let waiting =
            Waiting { task, attempt, runner, size, follower, is_superseded: false, steps, until, due: until };
        state.deferred.outputs.insert(follower_attempt, waiting);
        state.deferred.results.insert(result);
        state.deferred.timers.insert((until, follower_attempt));
        state.deferred.bytes.insert(runner, bytes);
    }
    may_defer
}

/// Whether only one pending task can ever read a result that is being secured, which itself counts as a hold.
fn has_one_reader(state: &OwnerState, seq: Seq) -> bool {
    let is_private = |entry: &Entry| (entry.holds, entry.task_holds, entry.retains) == (2, 1, 1);
    state.results.get(seq).is_some_and(is_private) && !state.results.is_named(seq)
}

/// Something has become of this attempt. If its leader's copy has been put off, decides whether that is needed.
pub(in crate::owner) fn review(state: &mut OwnerState, follower: AttemptId, services: &mut Services) {
    let Some(&waiting) = state.deferred.outputs.get(&follower) else { return };
    let Waiting { task, attempt, .. } = waiting;
    if !state.tasks.is_securing(task, attempt) {
        return state.deferred.remove(follower);
    }
    let needs_copy = match state.tasks.phase(waiting.follower) {
        Some(Phase::Placed(_, running)) if running == follower && services.cx.now < waiting.until => return,
        Some(Phase::Securing { attempt, pending, .. }) if attempt == follower && waiting.is_superseded => {
            // One of the things that the follower waits for is this output.
            if pending > 1 {
                return;
            }
            !has_one_reader(state, task.first_output())
        }
        _ => true,
    };
    state.deferred.remove(follower);
    if needs_copy {
        seconds::take(state, task.first_output(), Goal::Secure(task, attempt), services);
    } else {
        securing::on_secured(state, task, attempt, Ok(()), services);
    }
}

/// An attempt's outputs have been given up. Its task will read its inputs again, so one that was spared its copy needs that.
pub(super) fn on_undone(state: &mut OwnerState, task: TaskSeq, attempt: AttemptId, now: Time) {
    state.deferred.review_at(now, attempt);
    for input in state.tasks.task(task).inputs() {
        if state.results.own(*input).is_some_and(|it| it.is_finished() && it.needs_precaution()) {
            state.results.review_soon(input.seq);
        }
    }
}

/// Looks at one output that is due. Returns whether there was any.
pub(super) fn step(state: &mut OwnerState, services: &mut Services) -> bool {
    let now = services.cx.now;
    let Some(&(_, follower)) = state.deferred.timers.first().filter(|(due, _)| *due <= now) else {
        return false;
    };
    state.deferred.review_at(now + LONGEST, follower);
    review(state, follower, services);
    true
}
