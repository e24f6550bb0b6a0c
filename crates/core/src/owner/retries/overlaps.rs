//! Carries out what [the rule](rule) says of a task whose earlier attempts may still be running.
//!
//! A confined attempt supersedes nothing: an earlier one's value counts until its lease ends, and whichever comes first is taken.
//! An error counts only from an attempt that overlapped no other, since it may be the other's doing.
//!
//! Invariant: when an ordinary attempt is sent, no earlier one's outcome can count any more.

use super::failing;
use super::rule::{self, Admission, Reason};
use crate::owner::copies::securing;
use crate::owner::state::OwnerState;
use crate::owner::tasks::{Phase, Run, Task, followers, repeats, starting};
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::timing::{FAR_SLOWER, LEASE};
use crate::{AttemptId, ChildOrder, Message, Stop, TaskId, TaskSeq};

/// A confined attempt is replaced by an ordinary one only if its task takes this many times as long as it has had.
const REPLACED_IF_LONGER_BY: u32 = 10;

/// Asks the rule, having given up the earlier attempts whose outcomes cannot count.
pub(in crate::owner) fn admit(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) -> Admission {
    crate::owner::twins::families::note_rivals(state, seq, services);
    let (id, task) = (state.results.owner.task(seq), state.tasks.task(seq));
    let Services { cx, placement, .. } = services;
    if placement.has_rivals(id) || task.run.as_ref().is_some_and(|it| it.was_sent) {
        let Run { attempts, sent_at, .. } = state.tasks.run(seq);
        let before = attempts.clone();
        attempts.retain(|&mut (node, attempt)| placement.supersede(node, attempt, id, cx));
        // Two confined attempts would each keep the other's children waiting, and the oldest has done the most work. The others
        // first have time to fail, which would show that the task has stalled their nodes.
        if cx.now - *sent_at >= LEASE {
            attempts.truncate(1);
        }
        let wanted = attempts.clone();
        placement.give_up_rivals(id, |attempt| wanted.iter().any(|&(_, it)| it == attempt), cx);
        if placement.has_remains(id) {
            repeats::tell_driver(state, cx);
        }
        for (_, attempt) in before.into_iter().filter(|it| !wanted.contains(it)) {
            followers::take_back(state, attempt, services);
        }
    }
    rule::admit(state.tasks.task(seq), id, services)
}

/// Returns whether the task may not run yet. If so it waits, and an earlier attempt whose value would count is current again.
pub(in crate::owner) fn hold_back(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) -> bool {
    if admit(state, seq, services) != Admission::NotYet {
        return false;
    }
    let run = state.tasks.run(seq);
    let likeliest = run.attempts.iter().min_by_key(|&&(node, _)| services.cx.suspicion.is_suspect(node));
    run.phase = likeliest.map_or(Phase::Resting, |&(node, attempt)| Phase::Placed(node, attempt));
    run.held_back_in = Some(run.phase);
    // This wait must not use up the time for which a suspected task keeps away from its ancestors' nodes.
    run.strikes.iter_mut().for_each(|strikes| strikes.apart_until = None);
    true
}

/// Starts a task that was held back, or lets its outputs become ready, if its rivals no longer prevent that.
pub(in crate::owner) fn review(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    let Some(phase) = state.tasks.phase(seq) else { return };
    if let Phase::Securing { attempt, .. } = phase {
        let (id, run) = (state.results.owner.task(seq), state.tasks.run(seq));
        if run.awaits_revocations && !services.placement.has_unrevoked_loser(id, &services.cx) {
            run.awaits_revocations = false;
            securing::on_secured(state, seq, attempt, Ok(()), services);
        }
    } else if state.tasks.run(seq).held_back_in == Some(phase) && !hold_back(state, seq, services) {
        starting::restart(state, seq, Reason::Admitted);
    } else {
        end_if_needless(state, seq, services);
    }
}

/// Gives up a confined attempt that has lost its purpose.
fn end_if_needless(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    let (id, task) = (state.results.owner.task(seq), &*state.tasks.task(seq));
    let Some(run @ &Run { phase: Phase::Placed(node, attempt), .. }) = task.run.as_deref() else { return };
    if run.confined.last() != Some(&attempt) {
        return;
    }
    let (admission, Services { cx, placement, .. }) = (rule::admit(task, id, services), services);
    let age = cx.now - run.sent_at;
    let is_needless = match admission {
        // A task that computes for an hour and then writes a file would lose that hour to its confinement.
        Admission::Ordinary => run.longest_out >= LEASE.max(REPLACED_IF_LONGER_BY * age),
        // The earlier attempt's node is back, and that attempt may need what this one holds.
        Admission::NotYet => {
            let is_back = |&(node, other): &(_, AttemptId)| {
                other != attempt && !cx.suspicion.is_suspect(node) && placement.supersede(node, other, id, cx)
            };
            age >= LEASE && run.attempts.iter().any(is_back)
        }
        Admission::Confined => false,
    };
    if is_needless {
        placement.supersede(node, attempt, id, cx);
        placement.give_up((id, attempt), cx);
        starting::restart(state, seq, Reason::NeedlesslyConfined);
    }
}

/// A backup is confined more strictly than an attempt after a fault, so its end rules out only more backups.
pub(in crate::owner) fn on_unconfinable(task: &mut Task, attempt: AttemptId, has_failed: bool) {
    task.cannot_race = true;
    if let Some(run) = task.run.as_mut().filter(|run| run.confined.contains(&attempt)) {
        run.is_unconfinable = true;
        run.has_failed_confined |= has_failed;
    }
}

/// Whether a confined attempt was sent while this one was out.
pub(in crate::owner) fn has_overlapped(run: &Run, attempt: AttemptId) -> bool {
    run.confined.last().is_some_and(|&latest| latest > attempt)
}

/// An attempt's outputs are being accepted, which may take a while. From now on no other attempt's descendants are freed, or
/// they would reopen the finished task's files. A confined attempt may finish, since it may be filling a file that it created.
pub(in crate::owner) fn on_accepting(state: &mut OwnerState, winner: Ended, services: &mut Services) {
    let (task, Services { cx, leases, placement, .. }) = (winner.task, services);
    placement.give_up_ended_besides((task, winner.id), cx);
    if state.tasks.run(task.seq).backup == Some(winner.id) {
        // The straggler may be filling a file which the backup found there and skipped. It is killed only if it seems endless.
        let far_too_long = placement.policy.far_too_long(&state.tasks.task(task.seq).template);
        let due = cx.now + LEASE.max(FAR_SLOWER * far_too_long);
        for &(node, attempt) in &state.tasks.run(task.seq).attempts {
            placement.let_end_by(due, node, (task, attempt), cx);
        }
    }
    if state.tasks.run(task.seq).confined.is_empty() {
        return;
    }
    state.tasks.task(task.seq).has_finished_confined |= leases.has_confined_parent(task);
    let due = cx.now + repeats::patience(state, task.seq, &placement.policy);
    let Run { attempts, confined, .. } = state.tasks.run(task.seq);
    for &(node, attempt) in attempts.iter() {
        if confined.contains(&attempt) {
            placement.let_end_by(due, node, (task, attempt), cx);
        } else {
            placement.on_beaten(node, (task, attempt));
        }
    }
    for attempt in confined.drain(..).filter(|&it| it != winner.id) {
        placement.on_confined_lost((task, attempt), cx);
    }
}

/// Returns whether the winner's outputs must wait until the driver knows which confined attempts have lost. If they were read
/// first and this node then died, a loser's children would be freed, and could rewrite the files of a finished task.
pub(in crate::owner) fn await_revocations(
    state: &mut OwnerState,
    winner: Ended,
    services: &Services,
) -> bool {
    let must_wait = services.placement.has_unrevoked_loser(winner.task, &services.cx);
    state.tasks.run(winner.task.seq).awaits_revocations = must_wait;
    must_wait
}

/// The attempt that submitted the task cannot count. The task may finish, unless it waits to be freed from its confinement.
pub(in crate::owner) fn on_parent_lost(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    let Some(task @ Task { run: Some(run), .. }) = state.tasks.get(seq) else { return };
    if services.leases.has_confined_parent(state.results.owner.task(seq)) && !rule::may_be_confined(task) {
        return failing::give_up(state, seq, services);
    }
    for &(node, attempt) in run.attempts.iter().filter(|_| !run.is_rebuild) {
        services.cx.send(node, Message::ToChildren { attempt, order: ChildOrder::Lose });
    }
}

/// An attempt has been ended for something that it may not do. If that is because its parent has lost, so would the next be.
pub(in crate::owner) fn give_up_if_parent_lost(
    state: &mut OwnerState,
    task: TaskId,
    services: &mut Services,
) {
    let is_first_run =
        state.tasks.get(task.seq).and_then(|it| it.run.as_ref()).is_some_and(|run| !run.is_rebuild);
    if is_first_run && services.leases.has_lost_parent(task) {
        failing::give_up(state, task.seq, services);
    }
}

/// If the run has failed, a confined attempt that is still out is killed, unless a cancel is to interrupt it. An ordinary one
/// may finish, since it may be in the middle of a file that the winner has found and skipped. The winner's children and a
/// rebuild stay confined meanwhile.
pub(in crate::owner) fn on_run_ended(
    task: TaskId,
    run: &Run,
    how: Stop,
    Services { cx, placement, .. }: &mut Services,
) {
    placement.on_run_ended(task);
    for &(node, attempt) in &run.attempts {
        placement.supersede(node, attempt, task, cx);
        let has_confined_children = placement.is_confined((task, attempt));
        if matches!(how, Stop::Cancel(_)) {
            // Its descendants may be waiting to be freed, and now never will be.
            if has_confined_children {
                placement.let_end_by(cx.now + LEASE, node, (task, attempt), cx);
            }
        } else if has_confined_children || run.confined.contains(&attempt) {
            placement.give_up((task, attempt), cx);
        }
    }
}
