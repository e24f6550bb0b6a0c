//! Tells submitters of the attempts that have been running for a second, since those may need backup attempts.
//!
//! Only the runner knows when an attempt starts, and when it is blocked on other tasks. A short attempt costs no message.

use super::Runner;
use super::slot::SlotId;
use super::slots::Slots;
use crate::context::Context;
use crate::timing::HICCUP;
use crate::{Message, RunState};

impl Runner {
    /// Call it on every tick.
    pub fn report_long_runs(&mut self, cx: &mut Context) {
        for worker in self.pool.iter_mut().filter(|worker| worker.reads.is_empty()) {
            let ran = cx.now - worker.running_since();
            let Some(id) = worker.attempt().filter(|_| ran >= HICCUP) else { continue };
            let slot = self.slots.slot(id);
            if std::mem::replace(&mut slot.is_long, true) {
                continue;
            }
            if slot.template.backup {
                let ran_ms = ran.as_millis().try_into().unwrap_or(u32::MAX);
                let state = RunState::Running { ran_ms, is_cold: slot.delay_us.is_none() || worker.is_new() };
                cx.send(id.submitter, Message::LongRun { attempt: id.attempt, state });
            }
            // The worker may have frozen before it could claim the attempt. A new one may still be setting up.
            if !worker.is_new() {
                worker.revoke(cx);
            }
        }
    }
}

/// The attempt is blocked, or has been taken back from its worker.
pub(super) fn on_waiting(id: SlotId, slots: &mut Slots, cx: &mut Context) {
    let slot = slots.slot(id);
    if std::mem::take(&mut slot.is_long) && slot.template.backup {
        cx.send(id.submitter, Message::LongRun { attempt: id.attempt, state: RunState::Waiting });
    }
}
