//! Whether a rebuild has given the value that was handed out, and what to do if it has not.
//!
//! The same arithmetic may round differently on another kind of platform. So a recipe keeps the kind that made its
//! value, and a rebuild prefers that kind. A value that differs on any other kind only rules that kind out. The task
//! is called nondeterministic once it has differed on its own kind, or no kind is left to try.
//!
//! A task's value may also depend on where the tasks that it submitted ran. So the descendants of a rebuild prefer its
//! kind. A first run's may use any kind, and if they use another, its value is kept as one that cannot be rebuilt.

use std::sync::Arc;

use crate::context::Context;
use crate::owner::results::entry::{Entry, Stage};
use crate::owner::state::OwnerState;
use crate::policy::PlatformId;
use crate::services::Services;
use crate::{Ancestry, Cause, Failure, NodeId, Output, ProcessId, Reach, Seq, TaskSeq, Template};

/// Whether the result needs a value, and must not be given this one.
pub(in crate::owner) fn contradicts(
    entry: &Entry,
    output: &Output,
    template: &Template,
    cx: &Context,
) -> bool {
    // Of several outputs, one may have been seen and then forgotten. The rest must agree with it.
    let is_fixed = template.verify && (entry.is_seen || template.returns > 1);
    is_fixed
        && matches!(entry.stage, Stage::Finished(Some(digest)) if digest != output.digest)
        && entry.output.is_some()
        && !entry.is_available(cx)
}

/// Has a new rebuild prefer the kind of platform that made the value.
pub(in crate::owner) fn prefer_own_platform(state: &mut OwnerState, seq: TaskSeq, services: &Services) {
    let made_on = state.tasks.task(seq).made_on;
    prefer(state, seq, made_on, services);
}

/// Has a new task that descends from a rebuild prefer its parent's kind of platform.
pub(in crate::owner) fn inherit(
    state: &mut OwnerState,
    seq: TaskSeq,
    ancestry: &Ancestry,
    services: &Services,
) {
    if ancestry.is_rebuild {
        prefer(state, seq, services.placement.policy.platforms().of(services.cx.me.node), services);
        if state.tasks.task(seq).constraints().is_some_and(|it| it.platform.is_some()) {
            state.tasks.run(seq).constrain().insists_on_platform = true;
        }
    }
}

fn prefer(state: &mut OwnerState, seq: TaskSeq, kind: Option<PlatformId>, services: &Services) {
    if let Some(kind) = kind.filter(|&kind| services.placement.policy.platforms().is_a_choice(kind)) {
        state.tasks.run(seq).constrain().platform = Some(kind);
    }
}

/// Notes whether a worker's task has given it outputs that may depend on another kind of platform than the worker's.
pub(in crate::owner) fn note_platform(
    state: &mut OwnerState,
    runner: NodeId,
    outputs: &[Output],
    reach: Reach,
    services: &Services,
) {
    let (owner, platforms) = (state.results.owner, services.placement.policy.platforms());
    if owner.process != ProcessId::DRIVER
        && let Some(own) = platforms.of(owner.node)
    {
        // A handle may lead to a value from any node, and `Names` is reported in place of any other reach.
        let is_unknown = reach == Reach::Names || outputs.iter().any(|output| !output.inner.is_empty());
        state.has_used_other_platforms |= platforms.of(runner) != Some(own)
            || reach == Reach::OtherPlatforms
            || (is_unknown && platforms.is_a_choice(own));
    }
}

/// Rules out the runner's kind of platform if that may be why these outputs differ. Returns whether the task should
/// then be tried on another kind.
pub(in crate::owner) fn try_another_platform(
    state: &mut OwnerState,
    seq: TaskSeq,
    runner: NodeId,
    outputs: &[Output],
    services: &Services,
) -> bool {
    let task = state.tasks.task(seq);
    let differs = outputs.iter().enumerate().any(|(index, output)| {
        let entry = state.results.get(seq.output(index));
        entry.is_some_and(|entry| contradicts(entry, output, &task.template, &services.cx))
    });
    differs && rule_out(state, seq, runner, services)
}

/// The same, for an output or an item that is known to differ.
pub(in crate::owner) fn rule_out(
    state: &mut OwnerState,
    seq: TaskSeq,
    runner: NodeId,
    services: &Services,
) -> bool {
    let (task, policy) = (state.tasks.task(seq), &services.placement.policy);
    let Some(made_on) = task.made_on else { return false };
    let Some(ran_on) = policy.platforms().of(runner).filter(|&kind| kind != made_on) else { return false };
    let constraints = task.run.as_mut().expect("it has a run").constrain();
    constraints.platform = Some(made_on);
    constraints.ruled_out.insert(ran_on);
    policy.has_platform_left(&task.template, constraints)
}

pub(in crate::owner) fn failure(
    state: &OwnerState,
    seq: TaskSeq,
    result: Seq,
    runner: NodeId,
    (output, reach): (&Output, Reach),
    services: &Services,
) -> Arc<Failure> {
    let (task, platforms) =
        (state.tasks.get(seq).expect("it has a run"), services.placement.policy.platforms());
    let cause = match task.made_on.zip(platforms.of(runner)) {
        Some((made_on, ran_on)) if made_on != ran_on => Cause::UnlikePlatform {
            made_on: platforms.describe(made_on).clone(),
            ran_on: platforms.describe(ran_on).clone(),
        },
        _ => Cause::Nondeterministic {
            opaque_type: output.opaque_type.clone(),
            was_kept: state.results.get(result).is_some_and(|entry| entry.is_doubted),
        },
    };
    let (result, task) = (state.results.owner.result(result), Some(task.template.name.clone()));
    // If its own tasks had to use another kind, it may match once theirs is back.
    let is_provisional = matches!(cause, Cause::UnlikePlatform { .. }) || reach == Reach::OtherPlatforms;
    Arc::new(Failure {
        result,
        task,
        node: runner,
        cause,
        is_provisional,
        is_shelved: false,
        is_stalled: false,
        is_final: false,
        absent_lender: None,
        call: None,
    })
}
