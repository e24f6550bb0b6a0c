//! Tells submitters of the attempts that have been running for a second, since those may need backup attempts.
//!
//! Only the runner knows when an attempt starts, and when it is blocked on other tasks. A short attempt costs no message.

use std::time::Duration;

use super::Runner;
use super::slots::Slots;
use crate::context::Context;
use crate::signal::{KillReason, Signal, SlotId};
use crate::timing::HICCUP;
use crate::{BackupRule, Caller, Message, ProcessId, RunState};

impl Runner {
    /// Call it on every tick.
    pub fn report_long_runs(&mut self, cx: &mut Context) {
        for worker in self.pool.iter_mut().filter(|worker| worker.reads.is_empty()) {
            let ran = cx.now - worker.running_since();
            let Some(id) = worker.attempt().filter(|_| ran >= HICCUP) else { continue };
            let slot = self.slots.slot(id);
            let is_news = !std::mem::replace(&mut slot.is_long, true);
            if slot.template.backup != BackupRule::Never && (is_news || ran >= slot.next_report) {
                // On default options the submitter forgets an attempt that is not late yet, so it needs reminding.
                slot.next_report =
                    if slot.template.backup == BackupRule::IfLate { Duration::MAX } else { ran * 3 / 2 };
                let ran_ms = ran.as_millis().try_into().unwrap_or(u32::MAX);
                let is_cold = slot.delay_us.is_none() || worker.is_new();
                let state = if slot.has_submitted {
                    RunState::Submitting
                } else {
                    RunState::Running { ran_ms, is_cold }
                };
                cx.send(id.submitter, Message::LongRun { attempt: id.attempt, state });
            }
            // The worker may have frozen before it could claim the attempt. A new one may still be setting up.
            if is_news && !worker.is_new() {
                worker.revoke(cx);
            }
        }
    }

    /// Whether a process may submit a task. A backup attempt may not, and is killed instead, because its
    /// straggler may submit the same task, which has not asked to run twice.
    pub fn allows_submit(&mut self, process: ProcessId, caller: Caller, cx: &mut Context) -> bool {
        let running = self.pool.get(process).and_then(|worker| worker.running());
        let Some(id) = running.filter(|_| caller != Caller::Idle) else { return true };
        let slot = self.slots.slot(id);
        if !std::mem::replace(&mut slot.has_submitted, true)
            && (slot.template.backup == BackupRule::IfLate || slot.is_long || slot.attempt.is_backup)
        {
            cx.send(id.submitter, Message::LongRun { attempt: id.attempt, state: RunState::Submitting });
        }
        if slot.attempt.is_backup {
            cx.signal(Signal::Kill(process, KillReason::Stopped));
        }
        !slot.attempt.is_backup
    }

    pub fn is_running_backup(&self, process: ProcessId) -> bool {
        let slot = self.pool.get(process).and_then(|worker| self.slots.get(worker.running()?));
        slot.is_some_and(|slot| slot.attempt.is_backup)
    }
}

/// The attempt is blocked, or has been taken back from its worker.
pub(super) fn on_waiting(id: SlotId, slots: &mut Slots, cx: &mut Context) {
    let slot = slots.slot(id);
    if std::mem::take(&mut slot.is_long) && slot.template.backup != BackupRule::Never {
        cx.send(id.submitter, Message::LongRun { attempt: id.attempt, state: RunState::Waiting });
    }
}
