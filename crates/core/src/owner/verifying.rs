//! Whether a rebuild has given the value that was handed out, and what to do if it has not.
//!
//! The same arithmetic may round differently on another kind of platform. So a recipe keeps the kind that made its
//! value, and a rebuild prefers that kind. A value that differs on any other kind only rules that kind out. The task
//! is called nondeterministic once it has differed on its own kind, or no kind is left to try.

use std::sync::Arc;

use super::books::Books;
use super::entry::{Entry, Stage};
use crate::context::{Context, Services};
use crate::{Cause, Failure, NodeId, Output, Seq, TaskSeq, Template};

/// Whether the result needs a value, and must not be given this one.
pub(super) fn contradicts(entry: &Entry, output: &Output, template: &Template, cx: &Context) -> bool {
    // Of several outputs, one may have been seen and then forgotten. The rest must agree with it.
    let is_fixed = template.verify && (entry.is_seen || template.returns > 1);
    is_fixed
        && matches!(entry.stage, Stage::Finished(Some(digest)) if digest != output.digest)
        && entry.output.is_some()
        && !entry.is_available(cx)
}

/// Has a new rebuild prefer the kind of platform that made the value.
pub(super) fn prefer_own_platform(books: &mut Books, seq: TaskSeq, services: &Services) {
    let platforms = services.placement.policy.platforms();
    if let Some(kind) = books.tasks.task(seq).made_on.filter(|&kind| platforms.is_a_choice(kind)) {
        books.tasks.run(seq).constrain().platform = Some(kind);
    }
}

/// Rules out the runner's kind of platform if that may be why these outputs differ. Returns whether the task should
/// then be tried on another kind.
pub(super) fn try_another_platform(
    books: &mut Books,
    seq: TaskSeq,
    runner: NodeId,
    outputs: &[Output],
    services: &Services,
) -> bool {
    let (task, policy) = (books.tasks.task(seq), &services.placement.policy);
    let Some(made_on) = task.made_on else { return false };
    let Some(ran_on) = policy.platforms().of(runner).filter(|&kind| kind != made_on) else { return false };
    let differs = outputs.iter().enumerate().any(|(index, output)| {
        let entry = books.results.get(seq.output(index));
        entry.is_some_and(|entry| contradicts(entry, output, &task.template, &services.cx))
    });
    if !differs {
        return false;
    }
    let constraints = task.run.as_mut().expect("it has a run").constrain();
    constraints.platform = Some(made_on);
    constraints.ruled_out.insert(ran_on);
    policy.has_platform_left(&task.template, constraints)
}

pub(super) fn failure(
    books: &Books,
    seq: TaskSeq,
    result: Seq,
    runner: NodeId,
    output: &Output,
    services: &Services,
) -> Arc<Failure> {
    let (task, platforms) =
        (books.tasks.get(seq).expect("it has a run"), services.placement.policy.platforms());
    let cause = match task.made_on.zip(platforms.of(runner)) {
        Some((made_on, ran_on)) if made_on != ran_on => Cause::UnlikePlatform {
            made_on: platforms.describe(made_on).clone(),
            ran_on: platforms.describe(ran_on).clone(),
        },
        _ => Cause::Nondeterministic { opaque_type: output.opaque_type.clone() },
    };
    let task = Some(task.template.name.clone());
    Arc::new(Failure { result: books.results.owner.result(result), task, node: runner, cause })
}
