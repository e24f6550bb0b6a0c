//! One thread of the driver. It reads a generator, and checks all that it is given.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::{
    Blob, Call, Caller, Cause, Cover, FunctionId, Got, Job, JobId, NodeAffinity, NodeId, ReaderRequest,
    Reply, Request, RequestId, Seq, SiteId, StreamEnd, StreamOptions, StreamReply, StreamRequest, TaskId,
    Template, TemplateId, Time,
};

use crate::generator::Generator;
use crate::world::{DRIVER, World};

#[derive(Debug)]
pub struct Reader {
    task: TaskId,
    generator: Generator,
    consumed: u32,
    taken: u32,
    end: Option<StreamEnd>,
    /// The items that it has consumed and still holds.
    held: VecDeque<u32>,
    /// The attempt that has made its random items.
    attempt: Option<u32>,
    doing: Doing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Doing {
    Sleeping(Time),
    Waiting(RequestId),
    Taking(RequestId),
    Getting(RequestId, u32),
    Completing(RequestId),
    Nothing,
}

impl Reader {
    pub fn submit(number: u64, world: &mut World, rng: &mut Rng) -> Self {
        let generator = Generator::draw(rng);
        let task = TaskId::of_first_output(DRIVER.result(Seq(number << 32)));
        let (id, job) = (TemplateId(number.into()), Arc::new(Job::new(JobId::of_driver(DRIVER.node))));
        let stream = Some(StreamOptions { backpressure: generator.backpressure });
        world.ask(Request::Define(Arc::new(Template {
            stream,
            max_calls: NonZeroU32::new(rng.u32(0..3)),
            node_affinity: rng.bool().then(|| NodeAffinity { node: NodeId(rng.u64(0..8)), is_soft: true }),
            ..Template::new(id, FunctionId(number), job, "f")
        })));
        let (args, inputs, carried) = (Blob::default(), Vec::new(), Vec::new());
        let call = Call { seq: task.seq, template: id, site: SiteId(0), args, inputs, carried };
        world.ask(Request::Submit(call, Caller::Idle));
        world.generators.insert(task, (generator, 0));
        let doing = Doing::Sleeping(world.now);
        Self {
            task,
            generator,
            consumed: 0,
            taken: 0,
            end: None,
            held: VecDeque::new(),
            attempt: None,
            doing,
        }
    }

    pub fn is_done(&self) -> bool {
        self.doing == Doing::Nothing
    }

    pub fn wakes_at(&self) -> Option<Time> {
        if let Doing::Sleeping(until) = self.doing { Some(until) } else { None }
    }

    pub fn step(&mut self, world: &mut World, rng: &mut Rng) {
        if self.wakes_at().is_none_or(|until| until > world.now) {
            return;
        }
        let (request, is_exhausted) =
            (world.new_request(), self.end.is_some() && self.consumed == self.taken);
        self.doing = Doing::Sleeping(world.now + Duration::from_millis(rng.u64(0..2) << rng.u32(0..9)));
        if rng.u16(0..500) == 0 {
            self.close(world);
        } else if !self.held.is_empty() && (is_exhausted || rng.bool()) {
            self.held.rotate_left(rng.usize(..self.held.len()));
            let item = self.task.item(self.held[0]);
            if rng.bool() {
                world.ask(Request::Get { request, results: vec![item] });
                self.doing = Doing::Getting(request, self.held[0]);
            } else {
                world.ask(Request::Release(vec![item]));
                self.held.pop_front();
            }
        } else if self.consumed < self.taken {
            self.held.push_back(self.consumed);
            self.consumed += 1;
            world.generators.insert(self.task, (self.generator, self.consumed));
            self.tell(ReaderRequest::Consumed(self.consumed), world);
        } else if is_exhausted {
            world.ask(Request::Get { request, results: vec![self.task.first_output()] });
            self.doing = Doing::Completing(request);
        } else {
            let (results, cover) = (vec![self.task.item(self.taken)], Cover::Value(self.task.first_output()));
            world.ask(Request::Hold { request: None, results: results.clone(), cover });
            world.ask(Request::Wait { request, results, enough: 1, fetch: false });
            self.doing = Doing::Waiting(request);
        }
    }

    pub fn on_reply(&mut self, reply: &Reply, world: &mut World) {
        match (self.doing, reply) {
            (Doing::Waiting(asked), Reply::Waited { request, .. }) if asked == *request => {
                world.ask(Request::Release(vec![self.task.item(self.taken)]));
                self.tell(ReaderRequest::Take(asked), world);
                self.doing = Doing::Taking(asked);
            }
            (Doing::Taking(asked), Reply::Stream(request, StreamReply::Items { values, end }))
                if asked == *request =>
            {
                assert!(!values.is_empty() || end.is_some(), "a wait has ended for nothing");
                for value in values {
                    value.iter().for_each(|bytes| self.check(self.taken, World::decode(bytes)));
                    self.taken += 1;
                }
                (self.end, self.doing) = (*end, Doing::Sleeping(world.now));
            }
            (Doing::Getting(asked, index), Reply::Got { request, got }) if asked == *request => {
                let may_differ = index >= self.generator.random_from && !self.generator.is_doubted;
                match got {
                    Got::Values(views) => self.check(index, world.read(&views[0])),
                    Got::Failed(it) if may_differ && matches!(it.cause, Cause::Nondeterministic { .. }) => {}
                    _ => panic!("item {index} is {got:?}: {self:?}"),
                }
                self.doing = Doing::Sleeping(world.now);
            }
            (Doing::Completing(asked), Reply::Got { request, got }) if asked == *request => {
                self.check_end(got);
                self.close(world);
            }
            _ => {}
        }
    }

    fn check(&mut self, index: u32, value: u64) {
        assert_eq!(value as u32, index, "an item is out of place");
        let attempt = (value >> 32) as u32;
        let expected =
            if index < self.generator.random_from { 0 } else { *self.attempt.get_or_insert(attempt) };
        assert_eq!(attempt, expected, "two attempts are mixed");
    }

    fn check_end(&self, got: &Got) {
        let Generator { length, raises, random_from, .. } = self.generator;
        let is_right = match (got, self.end) {
            (Got::Values(_), Some(StreamEnd::Returned)) => self.taken == length && !raises,
            (Got::Failed(failure), Some(StreamEnd::Failed)) => match failure.cause {
                Cause::Raised { .. } => self.taken == length && raises,
                Cause::StreamDiffers => self.taken > random_from,
                _ => false,
            },
            _ => false,
        };
        assert!(is_right, "it has ended with {got:?}: {self:?}");
    }

    fn close(&mut self, world: &mut World) {
        let items =
            self.held.iter().copied().chain(self.consumed..self.taken).map(|index| self.task.item(index));
        world.ask(Request::Release(items.chain([self.task.first_output()]).collect()));
        world.generators.insert(self.task, (self.generator, self.generator.length));
        self.tell(ReaderRequest::Close, world);
        self.doing = Doing::Nothing;
    }

    fn tell(&self, request: ReaderRequest, world: &mut World) {
        world.ask(Request::Stream(StreamRequest::Reader(self.task.seq, request)));
    }
}
