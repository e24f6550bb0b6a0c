//! The one rule for whether a task may have another attempt.
//!
//! A run begins with leave for one attempt. Whoever wants another gives a [`Reason`] to [`ask`], most often through
//! `starting::restart`. **No attempt is sent without leave**, which `starting::send` asserts.
//!
//! [`admit`] then says when and how. **An ordinary attempt starts only once nothing is left of the earlier ones**. While those are
//! out of reach or slow, a confined attempt may start, since it can spoil nothing.

use crate::owner::tasks::{Phase, Task};
use crate::policy::Strikes;
use crate::services::Services;
use crate::{BackupRule, Role, TaskId};

/// A rebuild has run once without trouble, so it gets this many more tries whatever `max_retries` says.
const REBUILD_RETRIES: u32 = 8;

/// A task that has been killed this often for higher priorities is left to finish, or it might never do so.
const EVICTIONS_LIMIT: u8 = 3;

/// Why a task is sent back to wait for its inputs, or is to have a second attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::owner) enum Reason {
    /// It has no current attempt, and only has to look at its inputs again. This gives no leave.
    Requeued,

    // Its current attempt, if it had one, has ended.
    /// The attempt gave no outputs, and `failing` has found that it has tries left or has had one refunded.
    NoOutputs,
    /// It has met a failure that may pass, and waits for that.
    Stalled,
    /// It has waited before trying again.
    Rested,
    /// Its outputs could not be kept.
    OutputsLost,
    /// It is a call, and its actor's node has said that it has not run.
    NotStarted,
    /// It is a call that may have run, and whose answer will never come.
    Interrupted,

    // Its current attempt may still be running.
    /// The attempt reads the outputs of another, and those have been given up.
    LeaderGivenUp,
    /// One of its inputs has been dropped to make room for an earlier rebuild.
    InputDropped,
    NodeSilent,
    /// It has waited for earlier attempts, and [`admit`] no longer makes it.
    Admitted,
    /// The attempt is confined, and an ordinary one can now do its work.
    NeedlesslyConfined,
    /// The attempt's node answers, but is slow or keeps failing tasks.
    NodeShunned,
    /// The attempt's node has failed, perhaps because of this task.
    NodeStruck,
    /// The attempt is far slower than others of its function. It stays current, and the new one races it.
    Late,
}

/// What the next attempt may do. It is used up when that attempt is sent, so it never reaches a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::owner) enum Leave {
    /// It waits for the earlier attempts, unless those are out of reach.
    Alone,
    /// It runs confined beside an attempt that is slow, or is on a shunned node.
    Race,
}

/// Returns whether the task may start again for this reason, and if so gives it leave for one attempt.
pub(in crate::owner) fn ask(task: &mut Task, reason: Reason) -> bool {
    let is_allowed = allows(task, reason);
    let run = task.run.as_mut().expect("it has a run");
    if is_allowed && reason != Reason::Requeued {
        let is_to_race = matches!(reason, Reason::Late | Reason::NodeShunned);
        run.leave = Some(if is_to_race { Leave::Race } else { Leave::Alone });
    }
    is_allowed
}

fn allows(task: &Task, reason: Reason) -> bool {
    let strikes = task.run.as_ref().and_then(|run| run.strikes.as_deref());
    match reason {
        Reason::Interrupted => retries_left(task) > 0,
        Reason::Stalled if matches!(task.phase(), Some(Phase::Waiting { .. } | Phase::Stalled)) => true,
        // A call changes its actor, and later calls wait behind it.
        _ if task.template.role == Role::Method => matches!(reason, Reason::Requeued | Reason::NotStarted),
        // Suspicion is not worth an actor's state.
        Reason::NodeSilent | Reason::NodeStruck if task.template.role.is_actor() => false,
        Reason::Requeued
        | Reason::NotStarted
        | Reason::NoOutputs
        | Reason::Stalled
        | Reason::Rested
        | Reason::OutputsLost
        | Reason::Admitted
        | Reason::NeedlesslyConfined
        | Reason::LeaderGivenUp
        | Reason::InputDropped => true,
        // A fault may cost only time, so this does not depend on `max_retries`.
        Reason::NodeSilent => true,
        Reason::NodeShunned => has_asked_to_race(task),
        // An attempt is otherwise given up only when another node is well, and the task may have left none.
        Reason::NodeStruck => strikes.is_some_and(Strikes::call_for_hold),
        // A task that may be bringing nodes down must not have two attempts at a time.
        Reason::Late => may_race(task) && !strikes.is_some_and(Strikes::has_own),
    }
}

/// How a task that has leave may run now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::owner) enum Admission {
    Ordinary,
    Confined,
    NotYet,
}

/// The task's outstanding attempts must have been superseded, so that they count as rivals.
pub(in crate::owner) fn admit(task: &Task, id: TaskId, services: &Services) -> Admission {
    let Services { cx, leases, placement, .. } = services;
    // Its parent may be overlapping another attempt, which submits the same task.
    if leases.has_confined_parent(id) {
        return if may_be_confined(task) { Admission::Confined } else { Admission::NotYet };
    }
    // Away from its home, a call only finds that its state is lost.
    if !placement.has_rivals(id) || task.template.home.is_some() {
        let is_confined = task.has_finished_confined && may_be_confined(task);
        return if is_confined { Admission::Confined } else { Admission::Ordinary };
    }
    let is_to_race = task.run.as_ref().is_some_and(|run| run.leave == Some(Leave::Race));
    if may_be_confined(task) && (is_to_race || placement.are_rivals_silent(id, cx)) {
        Admission::Confined
    } else {
        Admission::NotYet
    }
}

/// A worker that keeps state for later calls would stay confined for those.
pub(in crate::owner) fn may_be_confined(task: &Task) -> bool {
    !task.run.as_ref().is_some_and(|run| run.is_unconfinable)
        && !task.template.group.is_some_and(|group| group.is_stateful)
        && task.template.role == Role::Task
}

/// Whether a second attempt may be started beside one that is merely late.
pub(in crate::owner) fn may_race(task: &Task) -> bool {
    task.template.backup != BackupRule::Never
        && !task.cannot_race
        && may_be_confined(task)
        && task.template.required_node().is_none()
        && !task.is_generator()
}

/// Whether it has asked for that, and so needs less evidence.
pub(in crate::owner) fn has_asked_to_race(task: &Task) -> bool {
    task.template.backup == BackupRule::IfLate && may_race(task)
}

/// Whether its next attempt may be killed to make room for a higher priority.
pub(in crate::owner) fn may_be_evicted(task: &Task) -> bool {
    task.template.backup != BackupRule::Never
        && task.run.as_ref().is_some_and(|run| run.times_evicted < EVICTIONS_LIMIT)
}

/// How many times the task runs again after its worker's death, or after an exception that it has asked to have retried.
pub(super) fn retries(task: &Task) -> u32 {
    task.template.max_retries.map_or(u32::MAX, |limit| limit.max(retries_of_any_exception(task)))
}

pub(in crate::owner) fn retries_left(task: &Task) -> u32 {
    retries(task).saturating_sub(task.run.as_ref().map_or(0, |run| run.failures))
}

/// How many times it runs again after any other exception.
pub(super) fn retries_of_any_exception(task: &Task) -> u32 {
    if task.run.as_ref().is_some_and(|run| run.is_rebuild) { REBUILD_RETRIES } else { 0 }
}
