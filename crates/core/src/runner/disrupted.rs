//! Attempts and workers that a fault, a shutdown or a cancel has disrupted.
//!
//! What such an attempt returns might differ from what an undisturbed one would, so it does not count. What it keeps for
//! later tasks may be half made, so its worker declines them all, and is retired. That worker is still the owner of its
//! results, so it stays for as long as another process holds one of them.

use super::Runner;
use super::slot::Slot;
use super::worker::{Declined, State, Worker};
use crate::context::Context;
use crate::signal::{KillReason, Signal};
use crate::{Blob, Ending, ProcessId, UNIT};

/// Besides one for each CPU, this many stay for their results. A job whose every task is disrupted would otherwise keep
/// a process for each handle that it holds.
const SPARE_OWNERS: usize = 12;

/// A worker that has declined may refuse to retire, as for a busy daemon thread. Beyond this many, the oldest must exit.
/// Otherwise a job with a heartbeat could keep a process for each of its tasks.
const MOST_LINGERING: usize = 128;

impl Runner {
    /// A signal has reached the node, and perhaps every process on its machine.
    pub fn note_shutdown(&mut self) {
        self.is_shutting_down = true;
    }

    /// In a shutdown, that subprocess may have been ended half-way, and neither its output nor its status need show it.
    /// An actor may have kept that output in its state, so it ends.
    pub fn on_had_subprocess(&mut self, process: ProcessId, cx: &mut Context) {
        self.pool.worker(process).has_met_shutdown |= self.is_shutting_down;
        if self.is_shutting_down && self.is_actor(process) {
            cx.signal(Signal::Kill(process, KillReason::Stopped));
        }
    }

    pub fn on_caught(&mut self, process: ProcessId, summary: Blob) {
        if let Some(id) = self.pool.worker(process).running() {
            self.slots.slot(id).caught = Some(summary);
        }
    }

    /// An attempt with state counts even so, since another could not repeat it.
    pub fn on_item_raised(&self, process: ProcessId, cx: &mut Context) {
        let running = self.running_attempt(process).filter(|_| !self.has_state(process));
        if let Some((id, _)) = running.filter(|&(id, _)| self.has_submitter(id)) {
            cx.send(id.submitter, crate::Message::HasItemErrors(id.attempt));
        }
    }

    /// The worker will claim nothing more, so its line goes to others.
    pub fn on_declined(&mut self, process: ProcessId, is_after_fault: bool, cx: &mut Context) {
        let worker = self.pool.worker(process);
        let why = if is_after_fault { Declined::AfterFault } else { Declined::AfterInterrupt };
        worker.declined = worker.declined.max(Some(why));
        worker.revoke(cx);
        if worker.state == State::Idle {
            self.pool.rest(process, cx.now);
        }
    }

    /// Retires those whose results are not `in_use` elsewhere. If too many are left, the oldest go too, and the node
    /// inherits their tables.
    pub fn retire_declined(&mut self, in_use: impl Fn(ProcessId) -> bool, cx: &mut Context) {
        let most = SPARE_OWNERS + self.pool.offer.cpu.div_ceil(UNIT) as usize;
        let idle = self.pool.iter().filter(|it| it.state == State::Suspended && it.declined.is_some());
        let (mut owners, unneeded): (Vec<_>, Vec<_>) =
            idle.filter(|it| !it.keeps_name()).map(|it| it.id).partition(|&process| in_use(process));
        for &process in &unneeded[..unneeded.len().saturating_sub(MOST_LINGERING)] {
            self.pool.worker(process).is_spent = true;
        }
        owners.truncate(owners.len().saturating_sub(most));
        for process in unneeded.into_iter().chain(owners) {
            self.retire(process, cx);
        }
    }
}

impl Worker {
    pub(super) fn note_name(&mut self) {
        let is_in_task = self.running().is_some();
        self.is_naming |= is_in_task;
        self.has_named |= !is_in_task;
    }

    /// A task that was interrupted has returned no name to anybody, and its handles end with it.
    pub(super) fn settle_names(&mut self, ending: &Ending) {
        self.has_named |= std::mem::take(&mut self.is_naming) && *ending != Ending::Abandoned;
    }

    /// It may have the only handle behind a name, which no fault has given it cause to drop.
    fn keeps_name(&self) -> bool {
        self.has_named && self.declined.is_some_and(|why| why != Declined::AfterFault)
    }
}

/// The ending that counts in place of a value which was returned after an error that may yet pass. The value may be a
/// fallback, and a pause would then have decided it.
pub(super) fn instead_of_fallback(slot: &mut Slot, ending: &Ending, has_stray_reads: bool) -> Option<Ending> {
    let summary = slot.caught.take()?;
    if !slot.met_passing_failure || !matches!(ending, Ending::Returned { .. }) {
        return None;
    }
    // The error may be that of an earlier task's thread, and must not be shown as this task's. A new worker has none.
    // If the loss was only presumed, the attempt waits for the verdict. Once that has come, it has no reason to rest.
    Some(if has_stray_reads || slot.missed.is_some() {
        Ending::Abandoned
    } else {
        Ending::Raised { summary, exception: None, retry: false }
    })
}
