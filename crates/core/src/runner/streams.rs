//! Passes a generator's items on to its owner, and the owner's credit back to its worker.
//!
//! An item is seen before its attempt has an outcome. So **an item is sent only if a value that the attempt returned at that
//! moment would count**. Once one is held back, so are all that follow, and the attempt does not count either.

use super::halting::Halt;
use super::slot::Slot;
use super::{Runner, outputs};
use crate::context::Context;
use crate::services::Services;
use crate::signal::{ReadEnd, ReadId, Signal, SlotId};
use crate::{
    Credit, Ending, Generator, JobId, Message, Output, OwnerId, ProcessId, Reach, Reply, Sealed, StreamItem,
    StreamMessage, StreamReply, TaskId,
};

/// One attempt of a generator.
#[derive(Clone, Debug, Default)]
pub(crate) struct Producer {
    sent: u32,
    /// By earlier tries of the same call, which [`Credit::accepted`] counts too.
    sent_earlier: u32,
    credit: Credit,
    /// How the attempt is to end, once an item has been held back.
    cut_short: Option<Ending>,
    /// An interrupt is on its way. If the generator were told to stop first, that would strike its `finally` blocks.
    is_cancelled: bool,
    /// The worker's unanswered `AskCredit`, and how many items that wants accepted.
    question: Option<(ReadId, u32)>,
    /// Its unanswered `AwaitCredit`.
    wait: Option<ReadId>,
}

impl Producer {
    pub(super) fn for_call() -> Self {
        Self { credit: Credit::OF_NEW_CALL, ..Self::default() }
    }

    pub fn on_credit(&mut self, credit: Credit, cx: &mut Context) {
        // After `start_again` the owner's window is further back, but the worker may have been given the earlier one.
        self.credit = Credit { limit: credit.limit.max(self.credit.limit), ..credit };
        self.review(cx);
    }

    pub fn on_question(&mut self, id: ReadId, accepted: u32, cx: &mut Context) {
        self.question = Some((id, accepted));
        self.review(cx);
    }

    pub fn on_wait(&mut self, id: ReadId, cx: &mut Context) {
        self.wait = Some(id);
        self.review(cx);
    }

    /// Its owner will accept nothing more.
    pub fn stop(&mut self, cx: &mut Context) {
        self.cut_short.get_or_insert(Ending::Abandoned);
        self.review(cx);
    }

    /// An actor is about to call the method again, within the same attempt.
    pub(super) fn start_again(&mut self) {
        self.sent_earlier = self.sent_earlier.saturating_add(std::mem::take(&mut self.sent));
    }

    /// The ending for want of room, if that has cut it short.
    pub(super) fn lack_of_room(self) -> Option<Ending> {
        self.cut_short.filter(|ending| matches!(ending, Ending::NoRoom(_)))
    }

    /// Answers the worker's question and ends its wait, as far as those are due.
    pub(super) fn review(&mut self, cx: &mut Context) {
        let credit = match self.cut_short {
            Some(_) => Credit { accepted: u32::MAX, limit: 0, is_final: !self.is_cancelled },
            None => {
                Credit { accepted: self.credit.accepted.saturating_sub(self.sent_earlier), ..self.credit }
            }
        };
        if let Some((id, _)) = self.question.take_if(|(_, accepted)| *accepted <= credit.accepted) {
            cx.reply(id.process, Reply::Stream(id.request, StreamReply::Credit(credit)));
        }
        if let Some(id) = self.wait.take_if(|_| credit.is_final || credit.limit > self.sent) {
            cx.signal(Signal::ReadEnded(id, ReadEnd::Enough));
        }
    }

    /// Stores the next item, and tells its owner.
    pub(super) fn send(
        &mut self,
        process: ProcessId,
        (id, task, job): (SlotId, TaskId, JobId),
        (item, reach, lender): (Sealed, Reach, Option<OwnerId>),
        services: &mut Services,
    ) {
        if self.cut_short.is_some() {
            return outputs::discard_value(process, &item, services);
        }
        let output = match outputs::store_all(process, task.item(self.sent), job, [item], services) {
            Ok(mut outputs) => Output { lender, ..outputs.remove(0) },
            Err(full) => return self.cut_short = Some(Ending::NoRoom(full)),
        };
        let item = StreamItem { attempt: id.attempt, task, index: self.sent, output, reach };
        services.cx.send(id.submitter, Message::Stream(StreamMessage::Item(item)));
        self.sent += 1;
    }

    pub(super) fn has_sent(&self) -> bool {
        self.sent > 0
    }

    pub fn has_credit(&self) -> bool {
        self.sent < self.credit.limit.min(crate::ITEMS_LIMIT)
    }
}

impl Runner {
    /// `None` unless the attempt is here and is a generator's.
    pub fn producer(&mut self, id: SlotId) -> Option<&mut Producer> {
        let Some(slot) = self.slots.get(id) else { return self.actors.producer(id) };
        slot.template.stream?;
        let slot = self.slots.slot(id);
        let producer = slot.producer.get_or_insert_default();
        // Its owner will accept nothing more, so its worker must not wait for that.
        if slot.halt > Some(Halt::Superseded) {
            producer.is_cancelled = matches!(slot.halt, Some(Halt::Cancelled(_)));
            producer.cut_short.get_or_insert(Ending::Abandoned);
        }
        Some(producer)
    }

    /// `None` unless the worker is running this generator.
    pub fn producer_in(&mut self, process: ProcessId, generator: Generator) -> Option<&mut Producer> {
        let (id, running) = self.running_attempt(process)?;
        match generator {
            Generator::Task(task) => self.producer(id).filter(|_| running == task),
            Generator::Call(turn) => self.actors.producer_in(id, turn),
        }
    }

    pub fn on_yield(
        &mut self,
        process: ProcessId,
        item: Sealed,
        loaded_names: bool,
        services: &mut Services,
    ) {
        let worker = self.pool.worker(process);
        let id = worker.running().expect("only a running task yields");
        let slot = self.slots.slot(id);
        let would_count = worker.doubts.is_empty() && !worker.has_met_shutdown && !slot.met_passing_failure;
        let reach = if loaded_names || slot.has_used_actors { Reach::Names } else { slot.reach };
        // Another attempt would make other handles, and might not give the same value where this one is kept.
        slot.has_state |= would_count && (item.doubt.is_some() || !item.inner.is_empty());
        let lender = slot.lender(process, self.is_spot, &services.cx).filter(|_| !item.inner.is_empty());
        let producer = slot.producer.get_or_insert_default();
        if !would_count {
            producer.cut_short.get_or_insert(Ending::Abandoned);
        }
        producer.send(
            process,
            (id, slot.attempt.task, slot.template.job.id),
            (item, reach, lender),
            services,
        );
    }
}

/// The ending that counts in place of this one, if the attempt is a generator's and an item of it has been held back.
/// An error that may pass stands, since it makes the task rest before it runs again.
pub(super) fn instead_of_gap(slot: &mut Slot, ending: &Ending) -> Option<Ending> {
    let instead = slot.producer.as_mut()?.cut_short.take()?;
    let is_final_error = matches!(ending, Ending::Raised { .. }) && !slot.met_passing_failure;
    (is_final_error || matches!(ending, Ending::Returned { .. })).then_some(instead)
}
