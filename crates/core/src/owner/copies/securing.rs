//! Keeping values at their owner's node.
//!
//! Outputs that could not be rebuilt from this owner's results alone are *secured* before anybody may see
//! them: they are fetched to the owner's node, which is listed for the handles inside them. Either all of an
//! attempt's outputs are secured, or all are put back as they were.

use super::deferring;
use crate::context::Context;
use crate::owner::copies;
use crate::owner::lineage::input_snapshots::{self, Prospect};
use crate::owner::results::entry::{Entry, Stage, Value};
use crate::owner::results::exceptions;
use crate::owner::retries::failing;
use crate::owner::retries::rule::Reason;
use crate::owner::state::OwnerState;
use crate::owner::tasks::{Phase, ending, followers, starting};
use crate::owner::twins::grafting::{self, Container};
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::signal::{Gate, Keeping, Taker, Unavailable};
use crate::{AttemptId, Cause, CopyId, Extent, Message, NodeId, OwnerId, ResultId, Seq, StoreFull, TaskSeq};

/// Why an attempt's outputs could not be secured.
pub(in crate::owner) enum Insecure {
    Unavailable(Unavailable),
    Freed(ResultId),
    /// The worker that was handing over the handles inside them has gone from this node.
    LenderLost(NodeId),
    /// A value that it was handing over has found no room, and has used up its own tries.
    NoRoomForTwin(StoreFull),
}

/// Starts to get what the owner's node needs to keep an output. Returns how many things it must wait for.
/// If there is a `lender`, twins take the place of its handles inside the value.
pub(in crate::owner) fn secure(
    state: &mut OwnerState,
    ended: Ended,
    container: Container,
    lender: Option<OwnerId>,
    services: &mut Services,
) -> u32 {
    let (owner, task, attempt, result) = (ended.task.owner, ended.task.seq, ended.id, container.result);
    let has_lent =
        |lender: &OwnerId| *lender != owner && container.inner.iter().any(|it| it.owner == *lender);
    let listing = if let Some(lender) = lender.filter(has_lent) {
        grafting::begin(state, ended, lender, container)
    } else {
        let borrowed = container.fill(&mut state.results, services);
        let gate = Gate::Output { owner: owner.process, task, attempt, was_withheld: ended.was_withheld };
        services.borrows.wait(gate, &borrowed, &mut services.cx)
    };
    let fetching = keep(state, result, Keeping::Output { task, attempt }, services);
    u32::from(listing) + u32::from(fetching)
}

/// Gets a stored value a copy on the owner's node that will not be dropped. Returns whether that takes time.
pub(in crate::owner) fn keep(
    state: &mut OwnerState,
    seq: Seq,
    keeping: Keeping,
    services: &mut Services,
) -> bool {
    let Some(location) = state.results.location(seq, &mut services.cx) else { return false };
    let taker = Taker::Owner { copy: location.copy, keeping };
    let extent = services.store.acquire(&location, taker, &mut services.cx);
    if let Some(extent) = extent {
        on_fetched(state, location.copy, extent, services);
        services.store.unpin(extent);
    }
    extent.is_none()
}

/// Returns whether the copy is still wanted.
pub(in crate::owner) fn on_fetched(
    state: &mut OwnerState,
    copy: CopyId,
    extent: Extent,
    services: &mut Services,
) -> bool {
    let is_wanted = state.results.stored_as(copy).is_some();
    if is_wanted {
        services.store.keep(copy, extent, state.results.job);
        copies::add_lasting(state, copy, copy.result.owner.node, &mut services.cx);
        state.waiters.wake(copy.result.seq);
    }
    is_wanted
}

/// The input that an attempt's outputs waited for has arrived, or will not. Without it, they are kept.
pub(in crate::owner) fn on_input_fetched(
    state: &mut OwnerState,
    seq: TaskSeq,
    attempt: AttemptId,
    has_arrived: bool,
    services: &mut Services,
) {
    let Some(Phase::Securing { runner, attempt: securing, mut pending }) = state.tasks.phase(seq) else {
        return;
    };
    if securing != attempt {
        return;
    }
    if !has_arrived {
        state.input_snapshots.forget_spent();
    } else if input_snapshots::substitute(state, seq, 0, services) == Prospect::Recipe {
        return on_secured(state, seq, attempt, Ok(()), services);
    }
    state.tasks.run(seq).gives_up_recipe = true;
    let mut step = Ok(());
    for result in state.tasks.task(seq).outputs(seq) {
        match state.results.get(result).filter(|entry| matches!(entry.stage, Stage::Securing(_))) {
            Some(Entry { value: Value::Absent, .. }) => {
                step = Err(Insecure::Unavailable(Unavailable::NoSource))
            }
            Some(_) => {
                pending += u32::from(keep(state, result, Keeping::Output { task: seq, attempt }, services))
            }
            None => {}
        }
    }
    state.tasks.run(seq).phase = Phase::Securing { runner, attempt, pending };
    on_secured(state, seq, attempt, step, services);
}

/// One of the things that an attempt's outputs waited for has come about, or never will.
pub(in crate::owner) fn on_secured(
    state: &mut OwnerState,
    seq: TaskSeq,
    attempt: AttemptId,
    step: Result<(), Insecure>,
    services: &mut Services,
) {
    let Some(Phase::Securing { runner, attempt: securing, pending }) = state.tasks.phase(seq) else { return };
    if securing != attempt {
        return;
    }
    let Err(why) = step else {
        if pending > 1 {
            state.tasks.run(seq).phase = Phase::Securing { runner, attempt, pending: pending - 1 };
            settle_if_secured(state, seq, &mut services.cx);
            deferring::review(state, attempt, services);
        } else if state.tasks.run(seq).raised.is_some() {
            exceptions::commit(state, seq, services);
        } else {
            services.cx.send(runner, Message::Settled(attempt));
            ending::commit(state, seq, services);
        }
        return;
    };
    let raised = state.tasks.run(seq).raised.clone();
    undo(state, seq, services);
    let may_run_again = starting::restart(state, seq, Reason::OutputsLost);
    match why {
        // It is a call, whose actor has kept a handle through a verdict on its node.
        Insecure::Freed(_) | Insecure::LenderLost(_) if !may_run_again => {
            let failure =
                failing::failure(state, seq, runner, Cause::ActorUnavailable { may_have_run: true });
            failing::fail(state, seq, failure, services)
        }
        Insecure::Unavailable(Unavailable::NoSource) => {}
        // A task that has raised has had its last try, and its error does not depend on the room.
        Insecure::Unavailable(Unavailable::NoRoom(ref full))
            if raised.is_none()
                && may_run_again
                && failing::on_no_room_to_keep(state, seq, full, services.cx.now) => {}
        Insecure::Unavailable(Unavailable::NoRoom(full)) | Insecure::NoRoomForTwin(full) => {
            let me = services.cx.me.node;
            let failure = raised.unwrap_or_else(|| failing::failure(state, seq, me, Cause::StoreFull(full)));
            failing::fail(state, seq, failure, services);
        }
        Insecure::Freed(handle) => failing::on_too_late(state, seq, handle, services),
        Insecure::LenderLost(node) => failing::on_lender_lost(state, seq, node, services),
    }
}

/// Puts back as it was each result that was being secured.
pub(in crate::owner) fn undo(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    let Some(Phase::Securing { runner, attempt, .. }) = state.tasks.phase(seq) else { return };
    let is_rebuild = state.tasks.run(seq).is_rebuild;
    state.tasks.run(seq).awaits_revocations = false;
    let exception = state.tasks.run(seq).raised.take().map(|_| state.results.owner.task(seq).exception().seq);
    for result in state.tasks.task(seq).outputs(seq).chain(exception) {
        let Some(entry) = state.results.get_mut(result) else { continue };
        let Stage::Securing(digest) = entry.stage else { continue };
        let is_pending = !is_rebuild && entry.output.is_some();
        entry.stage = if is_pending { Stage::Pending } else { Stage::Finished(Some(digest)) };
        state.results.drop_inner(result, services);
        state.results.set(result, Value::Absent, &mut services.cx);
        state.results.release(result);
    }
    services.cx.send(runner, Message::Settled(attempt));
    grafting::on_undone(state, seq);
    deferring::on_undone(state, seq, attempt, services.cx.now);
    followers::take_back(state, attempt, services);
}

/// Outputs that wait only for a silent driver to confirm a revocation may do so until its verdict, and need their runner no longer.
pub(in crate::owner) fn settle_if_secured(state: &mut OwnerState, seq: TaskSeq, cx: &mut Context) {
    if let Some(Phase::Securing { runner, attempt, pending: 1 }) = state.tasks.phase(seq)
        && state.tasks.run(seq).awaits_revocations
    {
        cx.send(runner, Message::Settled(attempt));
    }
}
