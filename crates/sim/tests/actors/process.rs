//! A fake driver or worker, which keeps to `api/channel.rs`. What it chooses to do is in `program.rs`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::history::History;

const READ_AGAIN_AFTER: Duration = Duration::from_millis(400);

/// What a process can touch.
pub struct Scene<'a> {
    pub now: Time,
    pub rng: &'a mut Rng,
    pub history: &'a mut History,
    /// The store of its node, by offset.
    pub store: &'a BTreeMap<u64, Blob>,
    /// Whether programs still do new things, and whether those include killing.
    pub is_working: bool,
    pub may_kill: bool,
}

pub enum Question {
    Answer(TaskId),
    /// It has the new actor if this is a claim.
    Name(Option<ActorId>),
    /// The value that the handle came from, if any, is held until then.
    Hold(ResultId, Option<ResultId>),
}

pub struct Process {
    pub id: OwnerId,
    pub job: Arc<Job>,
    /// What its node has yet to hear.
    pub requests: Vec<Request>,
    pub turnstile: u64,
    /// How many assignments it has claimed. Unlike the turnstile, a revocation does not move it.
    pub claims: u64,
    pub life: Option<ActorId>,
    /// The runs from which what it submits descends.
    pub origin: Vec<(TaskId, u32)>,
    /// One hold each.
    pub actors: Vec<ResultId>,
    pub values: Vec<ResultId>,
    pub questions: BTreeMap<RequestId, Question>,
    /// The calls that have shown a provisional error, and when to read them again.
    rereads: Vec<(Time, TaskId)>,
    pub steps_left: u32,
    pub numbers: u64,
    templates: BTreeMap<TemplateId, Role>,
    assignments: VecDeque<Assignment>,
    task: Option<TaskId>,
    is_serving: bool,
    calls: VecDeque<Invocation>,
    /// When the first of those ends, if it has started.
    call_ends: Option<Time>,
}

impl Process {
    pub fn new(id: OwnerId, job: Arc<Job>) -> Self {
        let (requests, turnstile, life, actors, values, questions, numbers) = Default::default();
        let (templates, assignments, task, is_serving, calls, call_ends) = Default::default();
        let steps_left = if id.process == ProcessId::DRIVER { u32::MAX } else { 0 };
        Self {
            id,
            job,
            requests,
            turnstile,
            claims: 0,
            origin: Vec::new(),
            life,
            actors,
            values,
            questions,
            rereads: Vec::new(),
            steps_left,
            numbers,
            templates,
            assignments,
            task,
            is_serving,
            calls,
            call_ends,
        }
    }

    pub fn ask(&mut self, question: Question, request: impl FnOnce(RequestId) -> Request, scene: &mut Scene) {
        let id = RequestId(scene.rng.u64(..));
        self.questions.insert(id, question);
        self.requests.push(request(id));
    }

    /// Returns whether it goes on living.
    pub fn receive(&mut self, reply: Reply, scene: &mut Scene) -> bool {
        match reply {
            Reply::Define(template) => _ = self.templates.insert(template.id, template.role),
            Reply::Run(assignment) => self.assignments.push_back(assignment),
            Reply::Actor(ActorReply::Call(call)) => self.calls.push_back(call),
            Reply::Finish if self.life.is_some() => self.exit_actor(),
            Reply::Retire if !self.is_idle() => self.requests.push(Request::Stay),
            Reply::Retire | Reply::Finish => return false,
            Reply::Got { request, .. }
            | Reply::Held { request, .. }
            | Reply::Actor(ActorReply::Holder(request, _)) => {
                let question = self.questions.remove(&request).expect("each question has one answer");
                self.on_answer(question, reply, scene);
            }
            _ => {}
        }
        true
    }

    fn exit_actor(&mut self) {
        self.requests.extend(self.life.map(|it| Request::Actor(ActorRequest::Kill(it, Killing::Exit))));
    }

    pub fn is_idle(&self) -> bool {
        self.task.is_none() && !self.is_waiting() && self.actors.is_empty() && self.values.is_empty()
    }

    fn is_waiting(&self) -> bool {
        !self.questions.is_empty() || !self.rereads.is_empty()
    }

    pub fn read_answer(&mut self, call: TaskId, scene: &mut Scene) {
        let results = vec![call.first_output()];
        self.ask(Question::Answer(call), |request| Request::Get { request, results }, scene);
    }

    fn on_answer(&mut self, question: Question, reply: Reply, scene: &mut Scene) {
        match (question, reply) {
            (Question::Answer(call), Reply::Got { got: Got::Values(views), .. }) => {
                let (result, value) = (call.first_output(), self.read(&views[0], scene));
                scene.history.on_answered(call, &value);
                let (_, _, inner): (TaskId, u64, Option<ResultId>) =
                    postcard::from_bytes(&value).expect("it is ours");
                let cover = Cover::Value(result);
                let hold = |request| Request::Hold { request, results: Vec::from_iter(inner), cover };
                if let Some(inner) = inner.filter(|_| cover.must_wait(self.id, inner)) {
                    return self.ask(Question::Hold(inner, Some(result)), |it| hold(Some(it)), scene);
                }
                self.requests.push(hold(None));
                self.actors.extend(inner);
                self.requests.push(Request::Release(vec![result]));
            }
            (Question::Answer(call), Reply::Got { got: Got::Failed(failure), .. })
                if failure.is_provisional =>
            {
                scene.history.on_provisional_error(call, scene.now);
                self.rereads.push((scene.now + READ_AGAIN_AFTER, call));
            }
            (Question::Answer(call), Reply::Got { got: Got::Failed(failure), .. }) => {
                scene.history.on_failed(call, &failure);
                self.requests.push(Request::Release(vec![call.first_output()]));
            }
            (Question::Name(claim), Reply::Actor(ActorReply::Holder(_, holder))) => {
                let holder = if let NameHolder::Actor(it) = holder { Some(it.actor) } else { None };
                match (claim, holder) {
                    (Some(new), Some(holder)) if new == holder => self.actors.push(new.first_output()),
                    (Some(new), _) => {
                        holder.inspect(|_| scene.history.count("name taken"));
                        self.requests.push(Request::Release(vec![new.first_output()]));
                    }
                    (None, Some(holder)) => {
                        let (results, cover) = (vec![holder.first_output()], Cover::Name);
                        let question = Question::Hold(holder.first_output(), None);
                        self.ask(question, |it| Request::Hold { request: Some(it), results, cover }, scene);
                    }
                    (None, None) => {}
                }
            }
            (Question::Hold(actor, container), Reply::Held { refused, .. }) => {
                self.actors.extend(refused.is_empty().then_some(actor));
                self.requests.push(Request::Release(Vec::from_iter(container)));
            }
            (_, reply) => panic!("{reply:?} answers another question"),
        }
    }

    fn read(&mut self, view: &View, scene: &Scene) -> Blob {
        let View::Inline(bytes) = view else {
            let extent = view.extent().expect("it is stored");
            self.requests.push(Request::Unpin(vec![extent]));
            return scene.store[&extent.offset].clone();
        };
        bytes.clone()
    }

    /// Does what is due, and says when to be woken again.
    pub fn wake(&mut self, may_step: bool, scene: &mut Scene) -> Option<Duration> {
        while self.task.is_none()
            && let Some(assignment) = self.assignments.pop_front()
        {
            self.claim(assignment, scene);
        }
        if self.life.is_some() && !self.is_serving && scene.rng.bool() {
            self.is_serving = true;
            self.requests.push(Request::Actor(ActorRequest::Serve { concurrency: 1 }));
        }
        while self.serve(scene) {}
        for (_, call) in self.rereads.extract_if(.., |(due, _)| *due <= scene.now).collect::<Vec<_>>() {
            self.read_answer(call, scene);
        }
        if self.steps_left > 0 && scene.is_working && may_step {
            self.steps_left -= 1;
            self.take_step(scene);
        }
        if (self.steps_left == 0 || !scene.is_working) && !self.is_waiting() {
            self.end_program(scene);
        }
        let is_building = self.life.is_some() && !self.is_serving;
        let is_busy =
            is_building || !self.assignments.is_empty() || (self.steps_left > 0 && scene.is_working);
        let next_step = is_busy.then(|| Duration::from_millis(scene.rng.u64(..600)));
        let due = self.call_ends.into_iter().chain(self.rereads.iter().map(|&(due, _)| due));
        next_step.into_iter().chain(due.map(|due| due - scene.now)).min()
    }

    fn claim(&mut self, Assignment { turn, task, template, inputs, .. }: Assignment, scene: &mut Scene) {
        if turn != self.turnstile {
            return;
        }
        assert!(self.life.is_none(), "{:?} is an actor, and is given {task:?}", self.id);
        self.turnstile += 1;
        self.claims += 1;
        self.origin = scene.history.on_claimed(task);
        let views =
            inputs.into_iter().filter_map(|it| if let Argument::View(view) = it { Some(view) } else { None });
        self.load_arguments(task, &views.collect::<Vec<_>>(), scene);
        if self.templates[&template].is_actor() {
            assert_eq!(self.numbers, 0, "{task:?} is given a worker that may own results");
            self.life = Some(task);
            scene.history.on_built(task, self.id);
        } else {
            self.task = Some(task);
        }
    }

    /// Code that is given handles makes some use of them.
    fn load_arguments(&mut self, task: TaskId, inputs: &[View], scene: &mut Scene) {
        inputs.iter().for_each(|view| _ = self.read(view, scene));
        let results = scene.history.carried[&task].clone();
        if !results.is_empty() {
            self.steps_left += scene.rng.u32(..4);
            self.actors.extend(&results);
            self.requests.push(Request::Hold { request: None, results, cover: Cover::Attempt });
        }
    }

    /// Starts or ends one call. Returns whether it could.
    fn serve(&mut self, scene: &mut Scene) -> bool {
        let Some(Invocation { turn, task, inputs, .. }) = self.calls.front().cloned() else { return false };
        match self.call_ends {
            None => {
                scene.history.check_name(task);
                scene.history.on_started(task, self.life.expect("only an actor gets calls"), self.id);
                self.load_arguments(task, &inputs, scene);
                // Some calls end their actor often enough to use up any limited retries.
                let is_fatal = scene.may_kill
                    && task.first_output().seq.0 % 100 == 50
                    && scene.history.calls[&task].runs.len() < 6;
                let kill = |life| Request::Actor(ActorRequest::Kill(life, Killing::AllowingRestart));
                self.requests.extend(self.life.filter(|_| is_fatal).map(kill));
                let takes_ms = if is_fatal || scene.rng.u8(..8) == 0 { scene.rng.u64(..1500) } else { 0 };
                self.call_ends = Some(scene.now + Duration::from_millis(takes_ms));
            }
            Some(end) if end > scene.now => return false,
            Some(_) => {
                let (ending, value) = self.ending(task, scene);
                value.into_iter().for_each(|value| scene.history.on_returned(task, value));
                self.requests.push(Request::Actor(ActorRequest::Done(turn, ending)));
                self.calls.pop_front();
                self.call_ends = None;
            }
        }
        true
    }

    /// A value that no other run gives, small or stored, and perhaps with an actor's handle inside.
    fn ending(&self, task: TaskId, scene: &mut Scene) -> (Ending, Option<Blob>) {
        let inner = scene.rng.choice(&self.actors).copied().filter(|_| scene.rng.u8(..4) == 0);
        let (sealed, value) = seal(&(task, scene.rng.u64(..), inner), scene.rng.u8(..3) == 0, inner);
        if scene.rng.u8(..16) == 0 {
            let exception = scene.rng.bool().then_some(sealed);
            return (Ending::Raised { summary: Blob::default(), exception, retry: false }, None);
        }
        (Ending::Returned { outputs: vec![sealed], loaded_names: false, ran_us: 1, build_us: 0 }, Some(value))
    }

    fn end_program(&mut self, scene: &mut Scene) {
        self.steps_left = 0;
        let held = [std::mem::take(&mut self.actors), std::mem::take(&mut self.values)].concat();
        if !held.is_empty() {
            self.requests.push(Request::Release(held));
        }
        if self.task.take_if(|_| scene.is_working && scene.rng.u8(..6) == 0).is_some() {
            scene.history.raised.extend(self.origin.last());
            let summary = Blob::default();
            self.requests.push(Request::Done(Ending::Raised { summary, exception: None, retry: true }));
        } else if let Some(task) = self.task.take() {
            let outputs = vec![seal(&(task, 0, None), true, None).0];
            self.requests.push(Request::Done(Ending::Returned {
                outputs,
                loaded_names: false,
                ran_us: 1,
                build_us: 0,
            }));
            scene.history.count("tasks run");
        }
    }
}

fn seal(
    contents: &(TaskId, u64, Option<ResultId>),
    is_stored: bool,
    inner: Option<ResultId>,
) -> (Sealed, Blob) {
    let mut bytes = postcard::to_stdvec(contents).expect("it is plain data");
    bytes.resize(if is_stored { INLINE_BYTES as usize } else { bytes.len() }, 0);
    let (hash, value) = (xxh3_64(&bytes), Blob::from(bytes));
    let (payload, checksum, digest) = (Payload::Bytes(value.clone()), Checksum(hash), Digest(hash));
    (
        Sealed { payload, checksum, digest, opaque_type: None, doubt: None, inner: Vec::from_iter(inner) },
        value,
    )
}
