//! A thread's side of a stream, as its generator or as its reader. Both do as `crates/python/src/streams` does.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use tenure_core::{
    Blob, CARRIED_BYTES, Cover, Credit, Extent, Generator, INLINE_BYTES, ProducerRequest, ReaderRequest,
    Request, RequestId, StreamEnd, StreamOptions, StreamRequest, TaskId, Time,
};

use super::questions::Question;
use super::{Role, Thread};
use crate::env::Env;
use crate::oracle::Value;
use crate::process::Scene;
use crate::process::client::{Client, Handle};
use crate::violation::Checked;

const RENEW_AFTER: Duration = Duration::from_millis(100);

pub struct Producer {
    task: TaskId,
    items: Vec<Rc<Value>>,
    must_be_accepted: u32,
    credit: Credit,
    last_asked: Time,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    /// It must ask for credit, and wait until so many items have been accepted.
    Asking(u32),
    Answered,
    /// No more items are wanted.
    Stopped,
}

impl Producer {
    pub fn new(task: TaskId) -> Self {
        let (items, must_be_accepted, credit, last_asked) = Default::default();
        Self { task, items, must_be_accepted, credit, last_asked, stage: Stage::Asking(0) }
    }

    fn has_credit(&self) -> bool {
        self.items.len() < self.credit.limit as usize
    }

    fn ask(
        &self,
        ask: impl Fn(RequestId) -> ProducerRequest,
        client: &mut Client,
        env: &mut Env,
    ) -> RequestId {
        client.ask(|id| Request::Stream(StreamRequest::Producer(Generator::Task(self.task), ask(id))), env)
    }
}

pub struct Reader {
    completion: Handle,
    has_backpressure: bool,
    has_waited: bool,
    consumed: u32,
    taken: VecDeque<Handle>,
    end: Option<StreamEnd>,
}

impl Reader {
    pub fn new(completion: Handle, options: StreamOptions) -> Self {
        let (has_waited, consumed, taken, end) = Default::default();
        Self {
            completion,
            has_backpressure: options.backpressure.is_some(),
            has_waited,
            consumed,
            taken,
            end,
        }
    }

    pub(super) fn task(&self) -> TaskId {
        TaskId::of_first_output(self.completion.result)
    }

    fn request(&self, request: ReaderRequest) -> Request {
        Request::Stream(StreamRequest::Reader(self.task().seq, request))
    }
}

impl Thread {
    /// Call it before each step, and before the end. Returns whether the generator has to wait first.
    pub(super) fn awaits_credit(&mut self, client: &mut Client, env: &mut Env) -> bool {
        let is_aborted = self.attempt().is_some_and(|attempt| attempt.abort.is_some());
        let Some(producer) = &mut self.producer else { return false };
        let is_spent = matches!(producer.stage, Stage::Answered) && !producer.has_credit();
        if is_aborted || is_spent && producer.credit.is_final {
            (producer.stage, self.next_step) = (Stage::Stopped, self.program.len());
        } else if is_spent {
            producer.stage = Stage::Asking(0);
            self.questions
                .push((producer.ask(ProducerRequest::AwaitCredit, client, env), Question::MoreCredit));
            return true;
        }
        let is_ending = self.next_step == self.program.len();
        let accepted = match producer.stage {
            Stage::Asking(accepted) => accepted,
            _ if is_ending && producer.credit.accepted < producer.must_be_accepted => {
                producer.must_be_accepted
            }
            _ => return false,
        };
        let request = producer.ask(|request| ProducerRequest::AskCredit { request, accepted }, client, env);
        self.questions.push((request, Question::Credit));
        true
    }

    pub(super) fn on_credit(&mut self, credit: Credit, now: Time) {
        let producer = self.producer.as_mut().expect("it has asked");
        (producer.credit, producer.last_asked) = (credit, now);
        if let Stage::Asking(_) = producer.stage {
            producer.stage = Stage::Answered;
        }
    }

    pub(super) fn make_item(&mut self, client: &mut Client, scene: &mut Scene) {
        let (Role::Task(attempt), Some(producer)) = (&self.role, &self.producer) else {
            panic!("only a generator yields")
        };
        let item = attempt.make_value(producer.items.len() + 1, producer.items.last(), &self.row, scene);
        if item.size > CARRIED_BYTES {
            self.create(item.size, Question::RoomForItem(item), client, scene.env);
        } else {
            self.send_item(item, None, client, scene);
        }
    }

    pub(super) fn send_item(
        &mut self,
        value: Rc<Value>,
        extent: Option<Extent>,
        client: &mut Client,
        scene: &mut Scene,
    ) {
        let (Role::Task(attempt), Some(producer)) = (&self.role, &mut self.producer) else {
            panic!("only a generator yields")
        };
        let item = attempt.seal(&value, extent, client, scene);
        if item.doubt.is_some() || !item.inner.is_empty() {
            scene.oracle.note_state(client.id);
        }
        let request = ProducerRequest::Yield { item, loaded_names: attempt.loaded_names };
        client
            .send(Request::Stream(StreamRequest::Producer(Generator::Task(attempt.id), request)), scene.env);
        scene.env.coverage.count(if attempt.earlier_runs == 0 {
            "item: yielded"
        } else {
            "item: of a later run"
        });
        let (sent, has_handles) = (producer.items.len() as u32 + 1, !value.inner.is_empty());
        if has_handles || value.size >= INLINE_BYTES {
            producer.must_be_accepted = sent;
        }
        producer.items.push(value);
        if has_handles || !producer.has_credit() || scene.env.now() >= producer.last_asked + RENEW_AFTER {
            producer.stage = Stage::Asking(if has_handles { sent } else { 0 });
        }
    }

    /// The step is taken again after each answer, until there is an item or an end.
    pub(super) fn next_item(&mut self, client: &mut Client, scene: &mut Scene) {
        let Some(reader) = &mut self.reader else { return };
        if let Some(item) = reader.taken.pop_front() {
            self.row.extend([item]);
            reader.consumed += 1;
            if reader.has_backpressure {
                client.send(reader.request(ReaderRequest::Consumed(reader.consumed)), scene.env);
            }
        } else if reader.end.is_some() {
            let completion = reader.completion.clone();
            self.get(vec![completion], None, client, scene);
        } else {
            if reader.has_backpressure && !std::mem::replace(&mut reader.has_waited, true) {
                client.send(reader.request(ReaderRequest::Waiting), scene.env);
            }
            let (item, cover) = (reader.task().item(reader.consumed), Cover::Value(reader.completion.result));
            client.send(Request::Hold { request: None, results: vec![item], cover }, scene.env);
            let wait = |request| Request::Wait { request, results: vec![item], enough: 1, fetch: false };
            self.questions.push((client.ask(wait, scene.env), Question::Upcoming(item, scene.env.now())));
            self.next_step -= 1;
        }
    }

    pub(super) fn take_items(&mut self, client: &mut Client, env: &mut Env) {
        let reader = self.reader.as_ref().expect("it has waited");
        let request = client.ask(|request| reader.request(ReaderRequest::Take(request)), env);
        self.questions.push((request, Question::Items));
    }

    pub(super) fn on_items(
        &mut self,
        values: &[Option<Blob>],
        end: Option<StreamEnd>,
        client: &mut Client,
        scene: &mut Scene,
    ) -> Checked {
        let reader = self.reader.as_mut().expect("it has asked");
        let task = reader.task();
        if values.is_empty() && end.is_none() {
            // A failure that may pass has ended the wait. A task raises it if it still stands, and any other thread moves on.
            let completion = reader.completion.clone();
            self.next_step += usize::from(self.attempt().is_none());
            self.get(vec![completion], Some(Duration::ZERO), client, scene);
            self.stop_waiting(client, scene.env);
            return Ok(());
        }
        for (index, blob) in (reader.consumed..).zip(values) {
            reader.taken.push_back(client.adopt(task.item(index), false, scene));
            if let Some(blob) = blob {
                let value = scene.oracle.read(task.item(index), Value::checksum_in(blob))?;
                scene.oracle.hand_out(task.item(index), &value, scene.env)?;
            }
        }
        reader.end = end;
        scene.oracle.took_items(task, reader.consumed as usize + values.len(), end, scene.env)
    }

    pub(super) fn close_stream(&mut self, client: &mut Client, scene: &mut Scene) {
        let Some(mut reader) = self.reader.take() else { return };
        client.release(reader.taken.drain(..), scene);
        if reader.end.is_none() {
            client.send(reader.request(ReaderRequest::Close), scene.env);
        }
        scene.oracle.closed_stream(reader.task(), scene.env.now());
        client.release([reader.completion], scene);
    }
}
