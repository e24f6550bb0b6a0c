//! Whether an attempt that does nothing at all is taken to hang, and is stopped to run on another node.
//!
//! A task that waits on purpose looks the same as one on a sick machine. So the stall must be far longer than any whole
//! run of its function, and there must be a sound node to go to. If it stalls there too, it is probably meant to.
//!
//! An attempt that has lived through its node's silence may await an answer that was lost meanwhile. If no confined attempt can
//! finish in its place, it is stopped on less evidence, so that the silence looks like a crash.

use std::time::Duration;

use super::overlaps;
use crate::owner::state::OwnerState;
use crate::owner::tasks::Phase;
use crate::services::Services;
use crate::timing::STALL_PATIENCE;
use crate::{AttemptId, IdleWait, Message, NodeId, Stop, TaskSeq};

/// A task's limit grows by this factor each time that it has stalled: 20 s, 10 minutes, 5 hours.
const LIMIT_GROWTH: u32 = 30;

pub(in crate::owner) fn on_stalled(
    state: &mut OwnerState,
    seq: TaskSeq,
    runner: NodeId,
    attempt: AttemptId,
    for_ms: u32,
    wait: IdleWait,
    Services { cx, placement, .. }: &mut Services,
) {
    if state.tasks.phase(seq) != Some(Phase::Placed(runner, attempt))
        || cx.suspicion.is_fleet_overloaded(cx.now)
    {
        return;
    }
    let (template, run) = (state.tasks.task(seq).template.clone(), state.tasks.run(seq));
    let stalls = run.setbacks.as_ref().map_or(&[][..], |it| &it.stalls);
    let growth = LIMIT_GROWTH.saturating_pow(stalls.len() as u32);
    let limit = STALL_PATIENCE.saturating_mul(growth).max(placement.policy.far_too_long(&template));
    let stalled_on = stalls.iter().copied().chain([runner]).collect();
    let may_await_lost_answer = run.is_unconfinable && overlaps::has_overlapped(run, attempt);
    let is_unusual = placement.policy.can_replace(&template, &stalled_on);
    let can_replace = match wait {
        IdleWait::Sleeping => is_unusual,
        IdleWait::Blocked => is_unusual || may_await_lost_answer,
        // Many sound tasks poll, so there must also be a failure that the attempt keeps from being reported.
        IdleWait::Polling => may_await_lost_answer && run.has_failed_confined,
    };
    if Duration::from_millis(for_ms.into()) >= limit && can_replace {
        super::avoid_stalls(state, seq, runner, cx.now);
        placement.policy.on_stalled(runner, cx.now);
        cx.send(runner, Message::Stop { attempt, how: Stop::IfStalled { for_ms, wait } });
    }
}
