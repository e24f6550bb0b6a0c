//! One thread of a process: an interpreter for [`Step`]s.

mod attempt;
mod row;

use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use tenure_core::{
    Cover, Ending, Extent, Got, INLINE_BYTES, Payload, Reply, Request, RequestId, ResultId, StoreFull, Time,
    View,
};

use self::attempt::{Abort, Attempt};
use self::row::Row;
use super::client::{Client, Handle};
use super::{Scene, ThreadId};
use crate::agenda::Action;
use crate::env::Env;
use crate::is_driver;
use crate::oracle::{Call, Submission, Value};
use crate::plan::{Contents, Nature, Program, Step};
use crate::violation::{Checked, ensure, violation};

pub enum Progress {
    Waiting,
    Forked(Box<Thread>),
    Crashed,
    Ended,
    /// The task has ended. These are the outputs that the next turn may use.
    Done(Vec<Payload>),
}

enum Role {
    /// It parks at the end of its program, still holding its handles.
    Main,
    Background,
    Task(Attempt),
}

/// Whether a read keeps its views and the handles that it finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Keep {
    All,
    Nothing,
}

#[derive(Debug)]
enum Question {
    Get(Vec<Handle>, Keep),
    Wait { results: Vec<ResultId>, enough: usize },
    Hold(Vec<ResultId>, Cover, Keep),
    RoomForPut(Rc<Value>),
    RoomForOutput,
    RoomToDiscard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Alarm {
    Off,
    /// The end of a sleep, or of the wait for an answer.
    At(Time),
    /// `Expire` has been sent.
    Expired,
}

pub struct Thread {
    role: Role,
    program: Program,
    next_step: usize,
    row: Row,
    views: Vec<Extent>,
    /// How many of the published names it knows, if not all.
    names_known: Option<usize>,
    questions: Vec<(RequestId, Question)>,
    alarm: Alarm,
}

impl Thread {
    fn new(role: Role, program: Program, handles: Vec<Handle>, views: Vec<Extent>) -> Self {
        let mut row = Row::default();
        row.extend(handles);
        let (questions, alarm) = (Vec::new(), Alarm::Off);
        Self { role, program, next_step: 0, row, views, names_known: None, questions, alarm }
    }

    pub fn main(program: Program) -> Self {
        Self::new(Role::Main, program, Vec::new(), Vec::new())
    }

    pub fn task(
        id: ResultId,
        call: &Call,
        inputs: Vec<Rc<Value>>,
        handles: Vec<Handle>,
        views: Vec<Extent>,
    ) -> Self {
        let role = Role::Task(Attempt::new(id, call, inputs));
        Self {
            names_known: Some(call.names_known),
            ..Self::new(role, call.task.steps.clone(), handles, views)
        }
    }

    pub fn is_parked(&self) -> bool {
        matches!(self.role, Role::Main) && self.next_step == self.program.len() && !self.is_waiting()
    }

    pub fn places(&self) -> impl Iterator<Item = usize> {
        self.row.places()
    }

    /// Gives a parked thread a last program, after which it drops everything.
    pub fn finish_with(&mut self, program: Program) {
        (self.role, self.program, self.next_step) = (Role::Background, program, 0);
    }

    pub fn asked(&self, request: RequestId) -> bool {
        self.questions.iter().any(|question| question.0 == request)
    }

    /// The first of the results that it waits for.
    pub fn awaited(&self) -> Option<ResultId> {
        match &self.questions.first()?.1 {
            Question::Get(handles, _) => Some(handles[0].result),
            Question::Wait { results, .. } | Question::Hold(results, ..) => Some(results[0]),
            _ => None,
        }
    }

    pub fn wake(&mut self, client: &mut Client, env: &mut Env) {
        if matches!(self.alarm, Alarm::At(time) if time <= env.now()) {
            self.stop_waiting(client, env);
        }
    }

    pub fn interrupt(&mut self, client: &mut Client, env: &mut Env) {
        self.abort(Abort::Interrupted);
        // A task may be deep in native code, and not notice at once.
        if !self.questions.is_empty() || env.rng.bool() {
            self.stop_waiting(client, env);
        }
    }

    fn stop_waiting(&mut self, client: &mut Client, env: &mut Env) {
        match self.questions.first() {
            None => self.alarm = Alarm::Off,
            Some((_, Question::Hold(..))) => {}
            Some(&(request, _)) => {
                self.alarm = Alarm::Expired;
                client.send(Request::Expire(request), env);
            }
        }
    }

    fn is_waiting(&self) -> bool {
        self.alarm != Alarm::Off || !self.questions.is_empty()
    }

    fn attempt(&mut self) -> Option<&mut Attempt> {
        if let Role::Task(attempt) = &mut self.role { Some(attempt) } else { None }
    }

    /// Ends a task early. Any other thread shrugs, and carries on.
    fn abort(&mut self, abort: Abort) {
        if let Some(attempt) = self.attempt() {
            attempt.abort.get_or_insert(abort);
            self.next_step = self.program.len();
        }
    }

    pub fn advance(&mut self, id: ThreadId, client: &mut Client, scene: &mut Scene) -> Checked<Progress> {
        let program = self.program.clone();
        while !self.is_waiting() {
            scene.oracle.progress_at = scene.env.now();
            let Some(step) = program.get(self.next_step) else { return Ok(self.end(client, scene)) };
            self.next_step += 1;
            if let Some(progress) = self.step(step, client, scene) {
                return Ok(progress);
            }
            if let Alarm::At(time) = self.alarm {
                scene.env.agenda.at(time, Action::Wake(client.id, id));
            }
        }
        Ok(Progress::Waiting)
    }

    fn step(&mut self, step: &Step, client: &mut Client, scene: &mut Scene) -> Option<Progress> {
        let names_known = self.names_known.unwrap_or(scene.oracle.names.len());
        let earlier_runs = self.attempt().map_or(u32::MAX, |attempt| attempt.earlier_runs);
        match *step {
            Step::Sleep(span) if span.is_zero() => {}
            Step::Sleep(span) => self.set_alarm(Some(span), scene.env),
            Step::Submit { ref task, ref inputs, ref carried } => {
                let (inputs, carried) = (self.row.results(inputs), self.row.results(carried));
                let submission = Submission { task: task.clone(), inputs, carried, names_known };
                self.row.extend(client.submit(submission, scene));
            }
            Step::Put(ref contents) => self.begin_put(contents, client, scene),
            Step::Discard(size) => self.create(size, Question::RoomToDiscard, client, scene.env),
            Step::Get(ref picks) => self.get(self.row.handles(picks), None, client, scene),
            Step::Peek(ref picks, timeout) => self.get(self.row.handles(picks), Some(timeout), client, scene),
            Step::Wait { ref picks, enough, fetch, timeout } => {
                self.wait(self.row.results(picks), enough, fetch, timeout, client, scene.env);
            }
            Step::Drop(pick) => client.release(self.row.take(pick), scene),
            Step::DropViews => client.unpin(std::mem::take(&mut self.views), scene),
            Step::Publish(pick) => scene.oracle.names.extend(self.row.result(pick)),
            Step::Load(index) if names_known > 0 => {
                self.attempt().into_iter().for_each(|attempt| attempt.loaded_names = true);
                self.hold(
                    vec![scene.oracle.names[index % names_known]],
                    Cover::Name,
                    Keep::All,
                    client,
                    scene.env,
                );
            }
            Step::Cancel { pick, force, recursive } => {
                let result = self.row.result(pick)?;
                scene.oracle.cancelled(result, recursive);
                client.send(Request::Cancel { result, force, recursive }, scene.env);
            }
            Step::Fork(ref picks, ref program) => {
                let views = std::mem::take(&mut self.views);
                let child = Self::new(Role::Background, program.clone(), self.row.handles(picks), views);
                return Some(Progress::Forked(Box::new(Self { names_known: Some(names_known), ..child })));
            }
            Step::Raise { runs } if earlier_runs < runs => self.abort(Abort::Raised),
            Step::Crash { runs } if earlier_runs < runs => return Some(Progress::Crashed),
            Step::Leave => scene.env.agenda.after(Duration::ZERO, Action::Stop(client.id.node)),
            Step::Load(_) | Step::Raise { .. } | Step::Crash { .. } => {}
        }
        None
    }

    fn set_alarm(&mut self, span: Option<Duration>, env: &Env) {
        self.alarm = span.map_or(Alarm::Off, |span| Alarm::At(env.now() + span));
    }

    fn begin_put(&mut self, contents: &Contents, client: &mut Client, scene: &mut Scene) {
        let (result, inner) = (client.name(1), self.row.results(&contents.inner));
        let value =
            Value::new(result, contents.size, inner, Vec::new(), Nature::Deterministic, &mut scene.env.rng);
        let value = scene.oracle.made(value);
        if value.size < INLINE_BYTES {
            self.put(&value, None, client, scene);
        } else {
            self.create(value.size, Question::RoomForPut(value), client, scene.env);
        }
    }

    fn put(&mut self, value: &Value, extent: Option<Extent>, client: &mut Client, scene: &mut Scene) {
        let sealed = client.seal(value, extent, scene.store);
        client.send(Request::Put { seq: value.result.seq, value: sealed }, scene.env);
        self.row.extend([client.adopt(value.result, false, scene)]);
    }

    fn create(&mut self, size: u64, question: Question, client: &mut Client, env: &mut Env) {
        self.questions.push((client.ask(|request| Request::Create { request, size }, env), question));
    }

    fn get(
        &mut self,
        handles: Vec<Handle>,
        timeout: Option<Duration>,
        client: &mut Client,
        scene: &mut Scene,
    ) {
        if handles.is_empty() {
            return;
        }
        let results: Vec<_> = handles.iter().map(|handle| handle.result).collect();
        let request = client.ask(|request| Request::Get { request, results: results.clone() }, scene.env);
        scene.oracle.asked(client.id, request, results, scene.env);
        let keep = if timeout.is_some() { Keep::Nothing } else { Keep::All };
        self.questions.push((request, Question::Get(handles, keep)));
        self.set_alarm(timeout, scene.env);
    }

    fn wait(
        &mut self,
        mut results: Vec<ResultId>,
        enough: usize,
        fetch: bool,
        timeout: Option<Duration>,
        client: &mut Client,
        env: &mut Env,
    ) {
        results.sort();
        results.dedup();
        let enough = enough.min(results.len());
        if enough > 0 {
            let wait =
                |request| Request::Wait { request, results: results.clone(), enough: enough as u32, fetch };
            self.questions.push((client.ask(wait, env), Question::Wait { results, enough }));
            self.set_alarm(timeout, env);
        }
    }

    fn hold(&mut self, results: Vec<ResultId>, cover: Cover, keep: Keep, client: &mut Client, env: &mut Env) {
        let hold = |request| Request::Hold { request: Some(request), results: results.clone(), cover };
        self.questions.push((client.ask(hold, env), Question::Hold(results, cover, keep)));
    }

    pub fn answer(&mut self, reply: Reply, client: &mut Client, scene: &mut Scene) -> Checked {
        let place = self.questions.iter().position(|question| Some(question.0) == request_of(&reply));
        let (request, question) = self.questions.remove(place.expect("this thread asked"));
        let may_expire = std::mem::replace(&mut self.alarm, Alarm::Off) == Alarm::Expired;
        match (question, reply) {
            (Question::Get(handles, keep), Reply::Got { got, .. }) => {
                let asked = scene.oracle.answered(client.id, request, &got, scene.env)?;
                match got {
                    Got::Values(views) => self.got(&handles, &views, keep, client, scene)?,
                    Got::Failed(failure) => {
                        let given = handles.iter().find(|it| it.was_given && it.result == failure.result);
                        let task = self.attempt().map(|attempt| attempt.id);
                        task.zip(given)
                            .into_iter()
                            .for_each(|(task, it)| scene.oracle.missed(task, it.result));
                        self.abort(Abort::Raised);
                    }
                    Got::Expired => {
                        ensure!(may_expire, ShellContract, asked, "a read expired unasked");
                    }
                }
            }
            (Question::Wait { results, enough }, Reply::Waited { ready, .. }) => {
                let is_sound = ready.is_sorted_by(|a, b| a < b) && (may_expire || ready.len() >= enough);
                ensure!(is_sound, ShellContract, results[0], "a wait for {enough} is told {ready:?}");
                scene.env.coverage.count("wait: answered");
            }
            (Question::Hold(results, cover, keep), Reply::Held { refused, .. }) => {
                refused
                    .iter()
                    .try_for_each(|&result| scene.oracle.refused(result, client.id, cover, scene.env))?;
                let listed = results.into_iter().filter(|result| !refused.contains(result));
                let handles = listed.map(|result| client.adopt(result, false, scene)).collect();
                self.keep(handles, keep, client, scene);
            }
            (question, Reply::Created { extent: Some(room), .. }) => {
                self.created(question, room, client, scene)?
            }
            (_, Reply::Created { extent: None, .. }) if may_expire => {}
            (question, reply) => {
                return Err(violation!(ShellContract, None, "{reply:?} answers {question:?}"));
            }
        }
        Ok(())
    }

    fn got(
        &mut self,
        handles: &[Handle],
        views: &[View],
        keep: Keep,
        client: &mut Client,
        scene: &mut Scene,
    ) -> Checked {
        ensure!(views.len() == handles.len(), ShellContract, handles[0].result, "a read gets {views:?}");
        let mut pinned = Vec::new();
        for (handle, view) in handles.iter().zip(views) {
            let value = client.read(handle.result, view, &mut pinned, scene)?;
            scene.oracle.hand_out(&value)?;
            let cover = Cover::Value(handle.result);
            if is_driver(client.id) && !value.inner.is_empty() {
                self.hold(value.inner.clone(), cover, keep, client, scene.env);
            } else {
                let inner = client.unpack(&value.inner, cover, handle.was_given, scene);
                self.keep(inner, keep, client, scene);
            }
        }
        match keep {
            Keep::All => self.views.extend(pinned),
            Keep::Nothing => client.unpin(pinned, scene),
        }
        Ok(())
    }

    fn keep(&mut self, handles: Vec<Handle>, keep: Keep, client: &mut Client, scene: &mut Scene) {
        match keep {
            Keep::All => self.row.extend(handles),
            Keep::Nothing => client.release(handles, scene),
        }
    }

    fn created(
        &mut self,
        question: Question,
        room: Result<Extent, StoreFull>,
        client: &mut Client,
        scene: &mut Scene,
    ) -> Checked {
        match room {
            Ok(extent) => client.begin_write(extent, scene.store)?,
            Err(full) => scene.oracle.no_room(None, full)?,
        }
        match (question, room) {
            (Question::RoomForPut(value), Ok(extent)) => self.put(&value, Some(extent), client, scene),
            (Question::RoomForOutput, Ok(extent)) => {
                self.attempt().expect("it is a task").write_output_at(extent)
            }
            (_, Ok(extent)) => client.discard(extent, scene),
            (Question::RoomForOutput, Err(full)) => self.abort(Abort::NoRoom(full)),
            (_, Err(_)) => self.abort(Abort::Raised),
        }
        Ok(())
    }

    fn end(&mut self, client: &mut Client, scene: &mut Scene) -> Progress {
        let attempt = match &mut self.role {
            Role::Main => return Progress::Waiting,
            Role::Background => {
                client.release(self.row.take_all(), scene);
                client.unpin(std::mem::take(&mut self.views), scene);
                return Progress::Ended;
            }
            Role::Task(attempt) => attempt,
        };
        if let Some(size) = attempt.make_outputs(&self.row, scene) {
            self.create(size, Question::RoomForOutput, client, scene.env);
            return Progress::Waiting;
        }
        let (returned, unused): (Vec<_>, _) = self.row.take_all().partition(|it| attempt.returns(it.result));
        client.release(unused, scene);
        client.unpin(std::mem::take(&mut self.views), scene);
        let ending = attempt.end(client, scene);
        scene.oracle.ended(attempt.id, &ending, scene.env);
        let reusable = match &ending {
            Ending::Returned { outputs, loaded_names: false } if returned.is_empty() => {
                outputs.iter().map(|output| output.payload.clone()).collect()
            }
            _ => Vec::new(),
        };
        client.send(Request::Done(ending), scene.env);
        client.release(returned, scene);
        Progress::Done(reusable)
    }
}

pub fn request_of(reply: &Reply) -> Option<RequestId> {
    match *reply {
        Reply::Created { request, .. }
        | Reply::Held { request, .. }
        | Reply::Got { request, .. }
        | Reply::Waited { request, .. } => Some(request),
        _ => None,
    }
}

impl fmt::Display for Thread {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if let Role::Task(attempt) = &self.role {
            write!(f, "task {:?} ", attempt.id)?;
        }
        write!(f, "waits for {:?}", self.questions)
    }
}
