//! Routes what generators' workers, readers, runners and owners say.

use super::Node;
use crate::runner::Producer;
use crate::signal::{ReadId, SlotId};
use crate::wire::require;
use crate::{
    Generator, Message, NodeId, OwnerId, ProcessId, ProducerRequest, ReadMode, Sealed, StreamMessage,
    StreamRequest, Violation,
};

impl Node {
    pub(super) fn vet_stream(&mut self, worker: OwnerId, request: &StreamRequest) -> Result<(), Violation> {
        let &StreamRequest::Producer(generator, ref request) = request else { return Ok(()) };
        match request {
            ProducerRequest::Yield { item, .. } => {
                let producer = self.runner.producer_in(worker.process, generator);
                require(producer.is_some_and(|it| it.has_credit()), "an item for which it has no credit")?;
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
            StreamRequest::Producer(of, request) => self.on_producer_request(process, of, request),
            StreamRequest::Reader(task, request) => {
                let owner = self.owners.of(process).expect("it is alive");
                owner.on_reader_request(task, request, &mut self.services);
            }
        }
    }

    fn on_producer_request(&mut self, process: ProcessId, generator: Generator, request: ProducerRequest) {
        let (id, accepted) = match request {
            ProducerRequest::Yield { item, loaded_names } => {
                return self.on_yield(process, generator, item, loaded_names);
            }
            ProducerRequest::AskCredit { request, accepted } => (ReadId { process, request }, Some(accepted)),
            ProducerRequest::AwaitCredit(request) => {
                self.on_read(ReadId { process, request }, ReadMode::Wait { fetch: false }, 1, Vec::new());
                (ReadId { process, request }, None)
            }
        };
        // An async actor asks from another thread, which may come after the end of a call that was cancelled.
        let (mut ended, cx) = (Producer::default(), &mut self.services.cx);
        ended.stop(cx);
        let producer = self.runner.producer_in(process, generator).unwrap_or(&mut ended);
        match accepted {
            Some(accepted) => producer.on_question(id, accepted, cx),
            None => producer.on_wait(id, cx),
        }
    }

    fn on_yield(&mut self, process: ProcessId, generator: Generator, mut item: Sealed, loaded_names: bool) {
        if let Generator::Call(turn) = generator {
            return self.runner.on_call_yield(process, turn, item, &mut self.services);
        }
        let owner = self.owners.of(process).expect("it is alive");
        owner.pass_doubt_on(std::slice::from_mut(&mut item));
        if owner.take_used_other_platforms() {
            self.runner.on_other_platforms(process);
        }
        let had_state = self.runner.has_state(process);
        self.runner.on_yield(process, item, loaded_names, &mut self.services);
        if !had_state && self.runner.has_state(process) {
            self.note_state(process);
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
                if let Some(producer) = self.runner.producer(SlotId { submitter: from, attempt }) {
                    producer.on_credit(credit, &mut services.cx);
                }
            }
            StreamMessage::Stop(attempt) => {
                if let Some(producer) = self.runner.producer(SlotId { submitter: from, attempt }) {
                    producer.stop(&mut services.cx);
                }
            }
        }
    }
}
