//! Passes a generator's items on to its owner, and the owner's credit back to its worker.
//!
//! An item is seen before its attempt has an outcome. So **an item is sent only if a value that the attempt returned at that
//! moment would count**. Once one is held back, so are all that follow, and the attempt does not count either.

use super::halting::Halt;
use super::slot::Slot;
use super::{Runner, outputs};
use crate::services::Services;
use crate::signal::{ReadId, SlotId};
use crate::{
    Credit, Ending, JobId, Message, ProcessId, Reach, Reply, Sealed, StreamItem, StreamMessage, StreamReply,
    TaskId,
};

/// One attempt of a generator.
#[derive(Clone, Debug, Default)]
pub(crate) struct Producer {
    sent: u32,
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
    pub fn on_credit(&mut self, credit: Credit) {
        self.credit = credit;
    }

    pub fn on_question(&mut self, id: ReadId, accepted: u32) {
        self.question = Some((id, accepted));
    }

    pub fn on_wait(&mut self, id: ReadId) {
        self.wait = Some(id);
    }

    /// Answers the worker's question if that is due. Returns its wait, if that is over.
    pub fn review(&mut self, services: &mut Services) -> Option<ReadId> {
        let stop = Credit { accepted: u32::MAX, limit: 0, is_final: !self.is_cancelled };
        let credit = if self.cut_short.is_some() { stop } else { self.credit };
        if let Some((id, _)) = self.question.take_if(|(_, accepted)| *accepted <= credit.accepted) {
            services.cx.reply(id.process, Reply::Stream(id.request, StreamReply::Credit(credit)));
        }
        self.wait.take_if(|_| credit.is_final || credit.limit > self.sent)
    }

    /// Stores the next item, and tells its owner.
    fn send(
        &mut self,
        process: ProcessId,
        (id, task, job): (SlotId, TaskId, JobId),
        (item, reach): (Sealed, Reach),
        services: &mut Services,
    ) {
        if self.cut_short.is_some() {
            return outputs::discard_value(process, &item, services);
        }
        let output = match outputs::store_all(process, task.item(self.sent), job, [item], services) {
            Ok(mut outputs) => outputs.remove(0),
            Err(full) => return self.cut_short = Some(Ending::NoRoom(full)),
        };
        // This node may be gone before a name's owner is back.
        for &name in output.inner.iter().filter(|it| services.borrows.unconfirmed().contains(it)) {
            services.cx.send(id.submitter, Message::Unconfirmed(name));
        }
        let item = StreamItem { attempt: id.attempt, task, index: self.sent, output, reach };
        services.cx.send(id.submitter, Message::Stream(StreamMessage::Item(item)));
        self.sent += 1;
    }

    pub fn has_credit(&self) -> bool {
        self.sent < self.credit.limit.min(crate::ITEMS_LIMIT)
    }
}

impl Runner {
    /// `None` unless the attempt is here and is a generator's.
    pub fn producer(&mut self, id: SlotId) -> Option<&mut Producer> {
        self.slots.get(id)?.template.stream?;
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
    pub fn producer_in(&mut self, process: ProcessId, task: TaskId) -> Option<&mut Producer> {
        let (id, _) = self.running_attempt(process).filter(|(_, running)| *running == task)?;
        self.producer(id)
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
        let reach = if loaded_names { Reach::Names } else { slot.reach };
        let producer = slot.producer.get_or_insert_default();
        if !would_count {
            producer.cut_short.get_or_insert(Ending::Abandoned);
        }
        producer.send(process, (id, slot.attempt.task, slot.template.job.id), (item, reach), services);
    }
}

/// The ending that counts in place of this one, if the attempt is a generator's and an item of it has been held back.
/// An error that may pass stands, since it makes the task rest before it runs again.
pub(super) fn instead_of_gap(slot: &mut Slot, ending: &Ending) -> Option<Ending> {
    let instead = slot.producer.as_mut()?.cut_short.take()?;
    let is_final_error = matches!(ending, Ending::Raised { .. }) && !slot.met_passing_failure;
    (is_final_error || matches!(ending, Ending::Returned { .. })).then_some(instead)
}
