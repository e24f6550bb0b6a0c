//! Routes what generators' workers, readers, runners and owners say.

use super::Node;
use crate::signal::{ReadId, SlotId};
use crate::wire::require;
use crate::{
    Message, NodeId, OwnerId, ProcessId, ProducerRequest, ReadMode, StreamMessage, StreamRequest, TaskId,
    Violation,
};

impl Node {
    pub(super) fn vet_stream(&mut self, worker: OwnerId, request: &StreamRequest) -> Result<(), Violation> {
        let StreamRequest::Producer(task, request) = request else { return Ok(()) };
        let producer = self.runner.producer_in(worker.process, *task);
        let producer = producer.ok_or(Violation("news of a generator that it is not running"))?;
        match request {
            ProducerRequest::Yield { item, .. } => {
                require(producer.has_credit(), "an item beyond its credit")?;
                self.vet_values(worker, std::slice::from_ref(item))
            }
            ProducerRequest::AskCredit { .. } => Ok(()),
            &ProducerRequest::AwaitCredit(request) => {
                let is_open = self.reads.is_open(ReadId { process: worker.process, request });
                require(!is_open, "a read that is open already")
            }
        }
    }

    pub(super) fn on_stream_request(&mut self, process: ProcessId, request: StreamRequest) {
        match request {
            StreamRequest::Producer(task, request) => self.on_producer_request(process, task, request),
            StreamRequest::Reader(task, request) => {
                let owner = self.owners.of(process).expect("it is alive");
                owner.on_reader_request(task, request, &mut self.services);
            }
        }
    }

    fn on_producer_request(&mut self, process: ProcessId, task: TaskId, request: ProducerRequest) {
        let producer = self.runner.producer_in(process, task).expect("it was vetted");
        match request {
            ProducerRequest::Yield { mut item, loaded_names } => {
                let owner = self.owners.of(process).expect("it is alive");
                owner.pass_doubt_on(std::slice::from_mut(&mut item));
                if owner.take_used_other_platforms() {
                    self.runner.on_other_platforms(process);
                }
                self.runner.on_yield(process, item, loaded_names, &mut self.services);
            }
            ProducerRequest::AskCredit { request, accepted } => {
                producer.on_question(ReadId { process, request }, accepted)
            }
            ProducerRequest::AwaitCredit(request) => {
                producer.on_wait(ReadId { process, request });
                self.on_read(ReadId { process, request }, ReadMode::Wait { fetch: false }, 1, Vec::new());
            }
        }
        let producer = self.runner.producer_in(process, task).expect("it was vetted");
        if let Some(wait) = producer.review(&mut self.services) {
            self.reads.unblock(wait, &mut self.services);
        }
    }

    pub(super) fn on_stream_message(&mut self, from: NodeId, message: StreamMessage) {
        let services = &mut self.services;
        match message {
            StreamMessage::Item(item) => match self.owners.get_mut(item.task.owner) {
                Some(owner) => owner.on_item(from, &item, services),
                None => item.copy().into_iter().for_each(|copy| services.cx.send(from, Message::Free(copy))),
            },
            StreamMessage::Credit(attempt, credit) => {
                let Some(producer) = self.runner.producer(SlotId { submitter: from, attempt }) else {
                    return;
                };
                producer.on_credit(credit);
                if let Some(wait) = producer.review(services) {
                    self.reads.unblock(wait, services);
                }
            }
        }
    }
}
