//! Replaces the workers that a signal has stopped.
//!
//! Times alone cannot tell a frozen worker from a long task, but its node can see that it is stopped. So this needs no
//! finished tasks to compare with, and frees the CPU and resources that a backup attempt would have to wait for.
//!
//! Invariant: it uses up no retry, and a task that is only paused now and then still finishes.

use std::collections::VecDeque;
use std::time::Duration;

use super::worker::State;
use super::{Runner, time_limits};
use crate::context::Context;
use crate::signal::{KillReason, Signal};
use crate::timing::{FAR_SLOWER, FROZEN_PATIENCE};
use crate::{BackupRule, Effect, ProcessId, TaskId};

const KILLS_REMEMBERED: usize = 256;

/// The tasks whose workers were most lately killed for being frozen, once for each time.
#[derive(Clone, Debug, Default)]
pub(super) struct FrozenTasks(VecDeque<TaskId>);

impl Runner {
    pub fn on_frozen(&mut self, process: ProcessId, span: Duration, cx: &mut Context) {
        let is_draining = self.is_draining();
        let Some(worker) = self.pool.get_mut(process) else { return };
        worker.is_frozen = true;
        // A drain or a pool's shutdown waits for its exit, and killing it would lose what its threads have yet to write.
        if (is_draining || worker.is_dismissed) && worker.state == State::Retiring {
            return cx.effects.push(Effect::Continue(process));
        }
        if worker.state == State::Idle {
            return self.pool.rest(process, cx.now);
        }
        let Some(id) = worker.running().filter(|_| worker.state == State::Busy) else { return };
        let slot = self.slots.get(id).expect("it has not ended");
        // A task that started again would have a new clock, and so would outlive its limit.
        let may_restart =
            slot.template.backup != BackupRule::Never && !time_limits::is_timed(worker, &self.slots, cx.now);
        let (task, ran) = (slot.attempt.task, (cx.now - worker.since).saturating_sub(span));
        if may_restart && span >= self.frozen_tasks.patience(task, ran) {
            self.frozen_tasks.add(task);
            cx.signal(Signal::Kill(process, KillReason::Frozen));
        } else {
            worker.revoke(cx);
        }
    }
}

impl FrozenTasks {
    /// The worker may yet be continued, so the more work would be lost, the longer it is waited for.
    fn patience(&self, task: TaskId, ran: Duration) -> Duration {
        let kills = self.0.iter().filter(|&&it| it == task).count() as u32;
        FROZEN_PATIENCE.max(ran / FAR_SLOWER).saturating_mul(2_u32.saturating_pow(kills))
    }

    fn add(&mut self, task: TaskId) {
        self.0.truncate(KILLS_REMEMBERED - 1);
        self.0.push_front(task);
    }
}
