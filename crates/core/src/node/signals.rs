//! What one part of the node has to tell another. Every signal is routed before the next event is taken.

use super::Node;
use crate::runner::Runner;
use crate::signal::{Asker, Gate, ReadEnd, ReadId, Signal, Taker, Unavailable};
use crate::{
    Blob, ChildOrder, CopyId, Effect, Extent, Message, ProcessId, Refusal, Reply, RequestId, ResultId,
    StoreFull,
};

impl Node {
    pub(super) fn route_signals(&mut self) {
        while let Some(signal) = self.services.cx.signals.pop_front() {
            let services = &mut self.services;
            match signal {
                Signal::Loopback(message) => self.on_message(self.services.cx.me.node, message),
                Signal::Opened { gate, refused } => self.on_opened(gate, refused),
                Signal::Located { asker: Asker::Read(item), answer, .. } => {
                    self.reads.on_located(item, answer, services)
                }
                Signal::Located { asker: Asker::TimeLimit(item), answer, .. } => {
                    self.reads.on_finished(item, &answer)
                }
                Signal::Located { asker: Asker::Task { owner, task }, result, answer } => {
                    if let Some(owner) = self.owners.of(owner) {
                        owner.on_located(task, result, answer, services);
                    }
                }
                Signal::KeptOnDisk(copy) => {
                    if let Some(owner) = self.owners.get_mut(copy.result.owner) {
                        owner.on_kept_on_disk(copy.result.seq, services);
                    }
                }
                Signal::Acquired { taker, extent } => self.on_acquired(taker, extent),
                Signal::Created { process, request, extent } => self.on_created(process, request, extent),
                Signal::ReadEnded(read, end) => self.on_read_ended(read, end),
                Signal::Resumed(read) => self.reads.answer(read, services),
                Signal::ShownProvisionalLoss { read, loss, has_waited } => {
                    self.runner.on_told(read, &loss, has_waited, &services.cx)
                }
                Signal::PassingFailure(read, failure) => {
                    self.runner.on_passing_failure(read, failure, &services.cx);
                    self.void_children_if_misled(read.process);
                }
                Signal::WithheldFailure { item, failure, since } => {
                    self.on_withheld_failure(item, &failure, since)
                }
                Signal::LenderLost => self.owners.withdraw_attempts_with_lost_inputs(services),
                Signal::Kill(process, reason) => self.kill(process, reason),
                Signal::CancelChildren(slot, how) => self.order_children(slot, ChildOrder::Cancel(how)),
                Signal::Twinned(task, twin) => self.on_twinned(task, twin),
                Signal::CancelBranches(task, how) => {
                    services.placement.order_children(task, ChildOrder::Cancel(how), &mut services.cx)
                }
            }
        }
    }

    fn on_read_ended(&mut self, read: ReadId, end: ReadEnd) {
        if !self.runner.hold_answer(read, end, self.services.cx.now) {
            self.reads.answer(read, &mut self.services);
        } else if end == ReadEnd::Expired {
            let now = self.services.cx.now;
            self.hurry_for(read.process, |runner, result| {
                runner.should_hurry_for_poll(read.process, result, now)
            });
        }
    }

    /// Tells the owners of what a worker's task is waiting for.
    pub(super) fn hurry_for(&mut self, process: ProcessId, is_due: impl Fn(&mut Runner, ResultId) -> bool) {
        let Some((reads, page, rank)) = self.runner.awaited_reads(process, self.services.cx.now) else {
            return;
        };
        for result in reads.into_iter().flat_map(|read| self.reads.awaited(read, page)) {
            if is_due(&mut self.runner, result) {
                self.services.cx.send(result.owner.node, Message::Hurry { result, rank });
            }
        }
    }

    fn on_opened(&mut self, gate: Gate, refused: Vec<(ResultId, Refusal)>) {
        let services = &mut self.services;
        match gate {
            Gate::Container(container) => services.borrows.release(container, &mut services.cx),
            Gate::Outcome(slot) => self.runner.on_listed(slot, services),
            Gate::Output { owner, task, attempt, was_withheld: true }
                if refused.iter().any(|(result, _)| {
                    result.owner.process != ProcessId::DRIVER || self.uncovered.contains(result)
                }) =>
            {
                if let Some(owner) = self.owners.of(owner) {
                    owner.on_withheld_too_long(task, attempt, services);
                }
            }
            Gate::Output { owner, task, attempt, .. } => {
                let freed =
                    refused.into_iter().find(|(_, why)| *why == Refusal::Freed).map(|(result, _)| result);
                if let Some(owner) = self.owners.of(owner) {
                    owner.on_listed(task, attempt, freed, services);
                }
            }
            Gate::Item { task, attempt, index } => {
                let freed = refused.into_iter().find(|(_, why)| *why == Refusal::Freed);
                if let Some(owner) = self.owners.get_mut(task.owner) {
                    owner.on_item_listed(task.seq, (attempt, index), freed.map(|it| it.0), services);
                }
            }
            Gate::Reply { process, request, by_name } => self.answer_hold(process, request, by_name, refused),
        }
    }

    fn on_acquired(&mut self, taker: Taker, extent: Result<Extent, Unavailable>) {
        let services = &mut self.services;
        match taker {
            Taker::Read(item) | Taker::LongWait(item) => self.reads.on_acquired(item, extent, services),
            Taker::Input { slot, index } => self.runner.on_input(slot, index, extent, services),
            Taker::CallInput { life, number, index } => {
                self.runner.on_call_input((life, number, index), extent, services)
            }
            Taker::Upload(transfer) => services.store.upload(transfer, extent.ok(), &mut services.cx),
            Taker::Owner { copy, keeping } => {
                if let Some(owner) = self.owners.get_mut(copy.result.owner) {
                    owner.on_fetched(copy, keeping, extent.clone(), services);
                }
                services.store.unpin_if_acquired(extent);
            }
            Taker::Asked { has_refused: true, .. } if extent.is_err() => {}
            Taker::Asked { purpose, copy, job, .. } => {
                services.store.on_copy_fetched(purpose, copy, job, extent.ok(), &mut services.cx)
            }
            Taker::Heir(copy) => services.store.on_inherited(copy, extent.ok(), &mut services.cx),
            Taker::InputSnapshot { task, attempt } => {
                if let Some(owner) = self.owners.get_mut(task.owner) {
                    owner.on_input_fetched(task.seq, attempt, extent.is_ok(), services);
                }
                services.store.unpin_if_acquired(extent);
            }
            Taker::Unpacker(copy) => match extent {
                Ok(extent) => services.cx.effects.push(Effect::Read(copy, extent)),
                Err(_) => self.on_pack_read(copy, None),
            },
            Taker::Twin { question, original, twin, job } => {
                self.duplicate(question, (original, twin), job, extent)
            }
            Taker::Borrower | Taker::Nobody => services.store.unpin_if_acquired(extent),
        }
    }

    pub(super) fn on_pack_read(&mut self, copy: CopyId, bytes: Option<Blob>) {
        if let Some(owner) = self.owners.get_mut(copy.result.owner) {
            owner.on_pack_read(copy, bytes, &mut self.services);
        }
    }

    fn on_created(&mut self, process: ProcessId, request: RequestId, extent: Result<Extent, StoreFull>) {
        let services = &mut self.services;
        if self.owners.of_running(process).is_none() {
            return services.store.unpin_if_acquired(extent);
        }
        if let Ok(extent) = extent {
            services.store.prepare_pages(process, extent, &mut services.cx);
        }
        services.processes.account(process).drafts.extend(&extent);
        services.cx.reply(process, Reply::Created { request, extent: Some(extent) });
    }
}
