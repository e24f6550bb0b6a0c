//! What an owner does with a task whose nodes fail under it, as [`Strikes`](crate::policy::Strikes) advises.

use std::sync::Arc;

use super::books::Books;
use super::tasks::Phase;
use super::{failing, starting};
use crate::context::Services;
use crate::policy::{Apart, Ruling, Strike};
use crate::timing::PING_AFTER;
use crate::{AttemptId, Cause, NodeId, ProcessId, Supervision, TaskSeq};

/// A node with an attempt of the task has fallen silent, or has had its verdict.
pub(super) fn on_strike(books: &mut Books, seq: TaskSeq, attempt: (NodeId, AttemptId), strike: Strike) {
    let Some(phase) = books.tasks.phase(seq) else { return };
    let run = books.tasks.run(seq);
    // An attempt of an earlier run may still be out.
    if !run.attempts.contains(&attempt) {
        return;
    }
    let strikes = run.strikes.get_or_insert_default();
    strikes.add(strike);
    // An attempt is otherwise given up only when another node is well, and the task may have left none.
    if phase == Phase::Ready || (phase == Phase::Placed(attempt.0, attempt.1) && strikes.call_for_hold()) {
        starting::restart(books, seq);
    }
}

/// Whether a waiting task may go on. If not, it has been failed or held back.
pub(super) fn may_run(books: &mut Books, seq: TaskSeq, services: &mut Services) -> bool {
    let (owner, now) = (books.results.owner, services.cx.now);
    let run = books.tasks.run(seq);
    let Some(strikes) = &mut run.strikes else { return true };
    match strikes.rule(&mut services.placement.outages, now) {
        None => {
            (run.strikes, run.supervision) = (None, None);
            run.constraints.iter_mut().for_each(|it| Arc::make_mut(it).apart = None);
        }
        Some(Ruling::Run(supervision)) => {
            run.supervision = Some(supervision);
            run.constrain().apart = match supervision {
                Supervision::Confirmed => (owner.process != ProcessId::DRIVER).then_some(Apart::FromOwner),
                Supervision::Isolated(_) => Some(Apart::FromAll),
            };
        }
        Some(Ruling::HoldBack) => {
            run.phase = Phase::Resting;
            books.resting.push(now + PING_AFTER, seq);
            return false;
        }
        Some(Ruling::Fail(nodes)) => {
            let last = *nodes.last().expect("it has strikes");
            let failure = failing::failure(books, seq, last, Cause::NodesCrashed(nodes));
            failing::fail(books, seq, failure, services);
            return false;
        }
    }
    true
}
