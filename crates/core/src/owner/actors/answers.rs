//! What becomes of a call that has been sent to its actor.
//!
//! Its outputs could never be made again, so they are fetched to the caller's node before they are ready. **A call that may have
//! run is sent again only if it has a retry left**, which [the rule](crate::owner::retries::rule) decides.
//! The outputs of a task with a [home](crate::Template::home) could not be made again either, and are waited for in the same way.

use std::sync::Arc;

use super::calls;
use crate::owner::copies::securing::{self, Insecure};
use crate::owner::results::exceptions;
use crate::owner::retries::failing;
use crate::owner::retries::rule::Reason;
use crate::owner::state::OwnerState;
use crate::owner::streams;
use crate::owner::tasks::{Phase, ending, shelving, starting};
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::signal::{Keeping, Unavailable};
use crate::timing::DISK_REST;
use crate::{
    Ancestors, AttemptId, CallEnd, Cause, Happening, NodeId, Outcome, Reach, Role, Seq, TaskSeq, Time,
};

/// An output whose download has failed. Its host may only have paused, or room may yet be freed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Unfetched {
    call: TaskSeq,
    attempt: AttemptId,
    result: Seq,
    due: Time,
}

pub(super) fn on_ended(
    state: &mut OwnerState,
    host: NodeId,
    ended: Ended,
    mut end: Option<CallEnd>,
    services: &mut Services,
) {
    let call = ended.task.seq;
    if state.tasks.task(call).is_generator() {
        end = end_of_generator(state, ended, end, services);
    }
    let is_current = state.tasks.phase(call) == Some(Phase::Called(ended.id));
    if let Some(CallEnd::Abandoned(outcome)) = &end {
        ending::discard(state, host, ended, outcome, &mut services.cx);
    }
    match end {
        Some(CallEnd::Finished(outcome)) if is_current => on_finished(state, host, ended, &outcome, services),
        Some(CallEnd::Finished(outcome)) => ending::discard(state, host, ended, &outcome, &mut services.cx),
        _ if is_current => on_unfinished(state, ended, end, services),
        _ => {}
    }
    state.attempts_outstanding -= 1;
    state.tasks.uncover(call, &mut state.results, services);
}

/// A generator that has returned though some of its items were lost cannot be run again, since later calls may have run.
fn end_of_generator(
    state: &mut OwnerState,
    ended: Ended,
    end: Option<CallEnd>,
    services: &mut Services,
) -> Option<CallEnd> {
    let call = ended.task.seq;
    let Some(CallEnd::Finished(outcome)) = end else {
        streams::attempts::on_ended(state, call, ended.id, Outcome::HandedBack, services);
        return end;
    };
    let outcome = streams::attempts::on_ended(state, call, ended.id, outcome, services);
    if outcome != Outcome::HandedBack {
        return Some(CallEnd::Finished(outcome));
    }
    if state.tasks.phase(call) == Some(Phase::Called(ended.id)) {
        calls::wake_line_of(state, call).remove_sent(ended.id);
        give_up(state, call);
    }
    None
}

fn on_finished(
    state: &mut OwnerState,
    host: NodeId,
    ended: Ended,
    outcome: &Outcome,
    services: &mut Services,
) {
    let call = ended.task.seq;
    calls::wake_line_of(state, call);
    shelving::withdraw(state, call);
    services.cx.note_task(ended.task, Happening::ended(host, outcome));
    state.tasks.run(call).phase = Phase::Securing { runner: host, attempt: ended.id, pending: 0 };
    let (cause, exception) = match outcome {
        Outcome::Returned { outputs, .. } => {
            return ending::accept(state, host, ended, outputs, (Reach::Names, &[]), services);
        }
        Outcome::Raised { summary, exception, .. } => {
            (Cause::Raised { summary: summary.clone(), exception: None }, exception.as_ref())
        }
        Outcome::NoRoom(full) => (Cause::StoreFull(full.clone()), None),
        _ => unreachable!("{outcome:?} does not pass the check of limits"),
    };
    let failure = failing::failure(state, call, host, cause);
    match exception {
        Some(exception) => exceptions::secure(state, host, ended, exception, failure, services),
        None => failing::fail(state, call, failure, services),
    }
}

fn on_unfinished(state: &mut OwnerState, ended: Ended, mut end: Option<CallEnd>, services: &mut Services) {
    let call = ended.task.seq;
    // An actor ends with an attempt that is given up, unless others share it. So this one has outlived its ancestors.
    // If it had retired by then, its calls have been withdrawn, and are not sent again.
    if end == Some(CallEnd::Overtaken) && state.actors.is_of_actor {
        let origin = Arc::make_mut(state.actors.caller.origin.get_or_insert_default());
        let life = origin.attempts.names().last().copied();
        origin.attempts = life.map(|life| Ancestors::default().followed_by(life)).unwrap_or_default();
        end = Some(CallEnd::HandedBack);
    }
    let line = calls::wake_line_of(state, call);
    line.remove_sent(ended.id);
    if end == Some(CallEnd::Overtaken) {
        return give_up(state, call);
    }
    if end == Some(CallEnd::Unread) {
        let host = line.sent_to.map_or(line.actor.owner.node, |it| it.host);
        let failure = failing::failure(state, call, host, Cause::ActorUnavailable { may_have_run: true });
        return failing::fail(state, call, failure, services);
    }
    if end == Some(CallEnd::HandedBack) {
        line.handed_back.get_or_insert(ended.id);
    } else {
        // After this node's own verdict, another job's actor may still be in the same epoch.
        line.ended = line.sent_to.filter(|_| end.is_some()).map_or(line.ended, |it| it.epoch);
        if line.address() == line.sent_to {
            line.ask_afresh(&mut services.cx);
        }
    }
    if matches!(end, Some(CallEnd::HandedBack | CallEnd::NoActor)) {
        line.put_back(call);
        starting::restart(state, call, Reason::NotStarted);
    } else {
        on_interrupted(state, call);
    }
}

/// The call is no longer among the sent. It may have run, and no answer will come.
pub(super) fn on_interrupted(state: &mut OwnerState, call: TaskSeq) {
    if starting::restart(state, call, Reason::Interrupted) {
        let run = state.tasks.run(call);
        run.failures = run.failures.saturating_add(1);
        calls::wake_line_of(state, call).put_back(call);
    } else {
        give_up(state, call);
    }
}

fn give_up(state: &mut OwnerState, call: TaskSeq) {
    state.tasks.run(call).phase = Phase::AwaitingActor;
    calls::wake_line_of(state, call).failing.push(call);
}

/// An output could not be fetched from its runner. Returns whether it cannot be made again, and so will be fetched later.
pub(in crate::owner) fn fetch_later(
    state: &mut OwnerState,
    (call, attempt): (TaskSeq, AttemptId),
    result: Seq,
    why: &Unavailable,
    now: Time,
) -> bool {
    if !state.tasks.is_securing(call, attempt) {
        return false;
    }
    let template = &state.tasks.task(call).template;
    if template.role != Role::Method && template.home.is_none() {
        return false;
    }
    let due = match why {
        Unavailable::NoSource => now,
        Unavailable::NoRoom(full) => {
            let run = state.tasks.run(call);
            // An error's summary is at hand already.
            if run.raised.is_some() || now - *run.passing_shortage_since.get_or_insert(now) >= full.patience()
            {
                return false;
            }
            now + DISK_REST
        }
    };
    state.actors.unfetched.push(Unfetched { call, attempt, result, due });
    true
}

pub(super) fn fetch_again(state: &mut OwnerState, services: &mut Services) {
    for unfetched @ Unfetched { call, attempt, result, due } in std::mem::take(&mut state.actors.unfetched) {
        if !state.tasks.is_securing(call, attempt) {
            continue;
        }
        if services.cx.now < due {
            state.actors.unfetched.push(unfetched);
            continue;
        }
        let (stored, cx) = (state.results.entry(result).stored(), &services.cx);
        let is_readable = stored.map(|it| it.copies.iter().any(|&node| it.is_readable_on(node, cx)));
        let home = state.tasks.task(call).template.home;
        let has_lost_host = match home {
            Some(home) => cx.roster.is_dead(home),
            None => calls::wake_line_of(state, call).has_lost_host(cx),
        };
        if is_readable == Some(true) {
            if !securing::keep(state, result, Keeping::Output { task: call, attempt }, services) {
                securing::on_secured(state, call, attempt, Ok(()), services);
            }
        } else if is_readable.is_some() && !has_lost_host {
            state.actors.unfetched.push(unfetched);
        } else if home.is_some() {
            securing::on_secured(
                state,
                call,
                attempt,
                Err(Insecure::Unavailable(Unavailable::NoSource)),
                services,
            );
        } else {
            let line = calls::wake_line_of(state, call);
            // In the same epoch, a second run would come after later calls.
            let is_epoch_over = line.address().filter(|it| !cx.roster.is_dead(it.host)) != line.sent_to;
            line.remove_sent(attempt);
            securing::undo(state, call, services);
            if is_epoch_over { on_interrupted(state, call) } else { give_up(state, call) }
        }
    }
}
