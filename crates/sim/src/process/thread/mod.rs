//! One thread of a process: an interpreter for [`Step`]s.

mod actors;
mod attempt;
mod dormant;
mod questions;
mod row;
mod streams;

use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use tenure_core::timing::STALL_CHECK_EVERY;
use tenure_core::{
    ActorRequest, Cancellation, Cover, DormantGroup, DormantRequest, Ending, Event, Extent, Request,
    RequestId, ResultId, Sealed, TaskId, Time,
};

use self::attempt::{Abort, Attempt};
use self::questions::{Keep, Question};
use self::row::Row;
use self::streams::{Producer, Reader};
use super::client::{Client, Handle};
use super::{Scene, ThreadId};
use crate::agenda::Action;
use crate::env::Env;
use crate::oracle::{Call, Submission, Value};
use crate::plan::{Duty, Harm, Part, Program, Sickness, Step};
use crate::violation::Checked;

pub enum Progress {
    Waiting,
    Forked(Box<Thread>),
    Crashed,
    /// It is confined, and has tried to write.
    Forbidden,
    Ended,
    /// The task has ended. These are the outputs that the next turn may use.
    Done(Vec<Sealed>),
    /// The task has ended, and its worker waits to be killed.
    FilesChanged,
    /// An actor's constructor has returned or a call has ended, which makes room for this many calls.
    Served(u32),
}

enum Role {
    /// It parks at the end of its program, still holding its handles.
    Main,
    Background,
    Task(Attempt),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Alarm {
    Off,
    /// The end of a sleep, or of the wait for an answer.
    At(Time),
    /// `Expire` has been sent.
    Expired,
}

/// How far a thread is through one round of a [`Step::Poll`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Round {
    Due,
    Asked,
    TimedOut,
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
    /// When it last asked for room.
    asked_for_room: Time,
    /// For how long that request must wait for a disk that is at fault.
    waits_for_disk: Duration,
    alarm: Alarm,
    round: Round,
    producer: Option<Producer>,
    reader: Option<Reader>,
    dormant: Option<DormantGroup>,
}

impl Thread {
    fn new(role: Role, program: Program, handles: Vec<Handle>, views: Vec<Extent>) -> Self {
        let mut row = Row::default();
        row.extend(handles);
        let (questions, alarm) = (Vec::new(), Alarm::Off);
        Self {
            role,
            program,
            next_step: 0,
            row,
            views,
            names_known: None,
            questions,
            asked_for_room: Time::default(),
            waits_for_disk: Duration::ZERO,
            alarm,
            round: Round::Due,
            producer: None,
            reader: None,
            dormant: None,
        }
    }

    pub fn main(program: Program) -> Self {
        Self::new(Role::Main, program, Vec::new(), Vec::new())
    }

    pub fn task(
        id: TaskId,
        call: &Call,
        inputs: Vec<Rc<Value>>,
        handles: Vec<Handle>,
        views: Vec<Extent>,
        now: Time,
    ) -> Self {
        let role = Role::Task(Attempt::new(id, call, inputs, now));
        Self {
            names_known: Some(call.names_known),
            producer: call.task.stream.map(|_| Producer::new(id)),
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

    pub fn is_reading(&self) -> bool {
        self.questions.iter().any(|(_, question)| {
            matches!(
                question,
                Question::Get(..) | Question::Wait { .. } | Question::Upcoming(..) | Question::MoreCredit
            )
        })
    }

    pub fn has_questions(&self) -> bool {
        !self.questions.is_empty()
    }

    /// Results of which any one can hold it up. A `wait` that needs only some of its results has just its first.
    pub fn awaited(&self) -> Vec<ResultId> {
        match self.questions.first().map(|(_, question)| question) {
            Some(Question::Get(handles, _)) => handles.iter().map(|it| it.result).collect(),
            Some(Question::Wait { results, enough, .. }) if *enough < results.len() => vec![results[0]],
            Some(Question::Wait { results, .. } | Question::Hold(results, ..)) => results.to_vec(),
            Some(&Question::Upcoming(item, _)) => vec![item],
            _ => Vec::new(),
        }
    }

    pub fn wake(&mut self, client: &mut Client, env: &mut Env) {
        if matches!(self.alarm, Alarm::At(time) if time <= env.now()) {
            self.stop_waiting(client, env);
        }
    }

    pub fn interrupt(&mut self, client: &mut Client, env: &mut Env) {
        client.is_disrupted = true;
        self.abort(Abort::Interrupted);
        // A task may be deep in native code, and not notice at once.
        if !self.questions.is_empty() || env.rng.bool() {
            self.stop_waiting(client, env);
        }
    }

    fn stop_waiting(&mut self, client: &mut Client, env: &mut Env) {
        match self.questions.first() {
            None => self.alarm = Alarm::Off,
            Some((_, Question::Hold(..) | Question::Name(_) | Question::Credit | Question::Items)) => {}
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
        if let Role::Task(attempt) = &mut self.role
            && std::mem::take(&mut attempt.is_new)
        {
            if scene.env.is_sick(client.id.node, Sickness::Crashes) {
                scene.env.coverage.count("task: failed on a sick node");
                return Ok(Progress::Crashed);
            } else if attempt.retries_exceptions() && scene.env.is_sick(client.id.node, Sickness::Raises) {
                scene.env.coverage.count("task: failed on a sick node");
                self.abort(Abort::Raised);
            }
        }
        while !self.is_waiting() {
            scene.oracle.progress_at = scene.env.now();
            if matches!(self.role, Role::Main) {
                scene.oracle.history.last_driver_step = scene.env.now();
            }
            if self.awaits_credit(client, scene.env) {
                break;
            }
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
            Step::Sleep(span) if self.attempt().is_some() => {
                let drag = scene.env.drag(client.id.node, Part::Cpu, span);
                self.set_alarm(Some(span + drag), scene.env);
            }
            Step::Sleep(span) => self.set_alarm(Some(span), scene.env),
            Step::Submit { ref task, ref inputs, ref carried } => {
                if task.duty == Duty::Call {
                    scene
                        .oracle
                        .reached_actor(TaskId::of_first_output(self.row.result(carried[0])?), client.id);
                }
                let (inputs, carried) = (self.row.results(inputs), self.row.results(carried));
                let parent = self.attempt().map(|attempt| attempt.id);
                let submission = Submission { parent, task: task.clone(), inputs, carried, names_known };
                // A real driver never submits a generator dormant.
                let dormant = self.dormant.filter(|_| task.stream.is_none());
                let handles = client.submit(submission, dormant.map(|group| (group, None)), scene);
                if let Some(options) = task.stream {
                    self.close_stream(client, scene);
                    self.reader = Some(Reader::new(handles[0].clone(), options));
                }
                match &task.duty {
                    Duty::Life { name: Some(name), .. } => {
                        self.ask_for_name(name.clone(), handles.into_iter().next(), client, scene)
                    }
                    _ => self.row.extend(handles),
                }
            }
            Step::BeginDormant => self.dormant = Some(DormantGroup(self.next_step as u64)),
            Step::Wake => {
                client.send(Request::Dormant(DormantRequest::Wake(self.dormant.take()?)), scene.env)
            }
            Step::Replace { every } => {
                let group = self.dormant.take()?;
                self.replace(group, every, client, scene)
            }
            Step::Find(ref name) => self.ask_for_name(name.clone(), None, client, scene),
            Step::Kill(pick, how) => {
                let actor = TaskId::of_first_output(self.row.result(pick)?);
                scene.oracle.used_actors(client.id);
                scene.oracle.asked_to_kill(actor);
                client.send(Request::Actor(ActorRequest::Kill(actor, how)), scene.env);
            }
            Step::Yield => self.make_item(client, scene),
            Step::Next => self.next_item(client, scene),
            Step::Close => self.close_stream(client, scene),
            Step::Put(ref contents) => self.begin_put(contents, client, scene),
            Step::Discard(size) => self.create(size, Question::RoomToDiscard, client, scene.env),
            Step::Get(ref picks) => self.get(self.row.handles(picks), None, client, scene),
            Step::Peek(ref picks, timeout) => self.get(self.row.handles(picks), Some(timeout), client, scene),
            Step::Wait { ref picks, enough, fetch, timeout } => {
                self.wait(self.row.results(picks), enough, fetch, timeout, client, scene.env);
            }
            Step::Poll { ref picks, timeout, pause } => {
                self.poll(self.row.results(picks), timeout, pause, client, scene.env)
            }
            Step::Drop(pick) => client.release(self.row.take(pick), scene),
            Step::WriteFile if scene.oracle.history.life(client.id).is_confined => {
                return Some(Progress::Forbidden);
            }
            Step::WriteFile => {}
            Step::Output => {
                self.questions.push((client.ask(Request::ConfirmAttempt, scene.env), Question::Output))
            }
            Step::Catch => self.attempt()?.catches = true,
            Step::DropViews => client.unpin(std::mem::take(&mut self.views), scene),
            Step::Publish(pick) => {
                let result = self.row.result(pick)?;
                client.send(Request::Name(result), scene.env);
                self.publish(result, client, scene.env)
            }
            Step::Load(index) if names_known > 0 => {
                self.attempt().into_iter().for_each(|attempt| attempt.loaded_names = true);
                let result = scene.oracle.names[names_known - 1 - index % names_known];
                scene.oracle.names_loaded.push((client.id.node, result));
                self.hold(vec![result], Cover::Name, Keep::All, client, scene.env);
            }
            Step::Cancel { pick, force, recursive } => {
                let result = self.row.result(pick)?;
                let how = Cancellation { force, recursive };
                if !scene.oracle.may_hold_fallback(client.id) {
                    scene.oracle.cancelled(result, how);
                }
                client.send(Request::Cancel(result, how), scene.env);
            }
            Step::Fork(ref picks, ref program) => {
                let views = std::mem::take(&mut self.views);
                let child = Self::new(Role::Background, program.clone(), self.row.handles(picks), views);
                return Some(Progress::Forked(Box::new(Self { names_known: Some(names_known), ..child })));
            }
            Step::Raise { runs } if earlier_runs < runs => self.abort(Abort::Raised),
            Step::Crash { runs } if earlier_runs < runs => return Some(Progress::Crashed),
            Step::Stall { ref runs, span } if runs.contains(&earlier_runs) => {
                client.stall = scene.env.now()..scene.env.now() + span;
                for so_far in (1..).map(|checks| checks * STALL_CHECK_EVERY).take_while(|&it| it < span) {
                    let event = Event::Stalled(client.id.process, so_far, tenure_core::IdleWait::Blocked);
                    scene.env.agenda.after(so_far, Action::Tell(client.id.node, event));
                }
                self.set_alarm(Some(span), scene.env)
            }
            Step::BringDown { harm, after_runs } if earlier_runs >= after_runs => {
                let task = self.attempt()?.id;
                scene.env.agenda.after(Duration::ZERO, Action::BringDown(client.id.node, task, harm));
                let frozen_for = if let Harm::Freeze(span) = harm { span } else { Duration::ZERO };
                self.set_alarm(Some(frozen_for + Duration::from_secs(1)), scene.env);
            }
            Step::Leave => scene.env.agenda.after(Duration::ZERO, Action::Stop(client.id.node)),
            Step::Load(_)
            | Step::BringDown { .. }
            | Step::Raise { .. }
            | Step::Crash { .. }
            | Step::Stall { .. } => {}
        }
        None
    }

    /// The step is taken again and again, until a wait has not timed out.
    fn poll(
        &mut self,
        results: Vec<ResultId>,
        timeout: Duration,
        pause: Duration,
        client: &mut Client,
        env: &mut Env,
    ) {
        match std::mem::replace(&mut self.round, Round::Due) {
            Round::Asked => return,
            Round::TimedOut => self.set_alarm(Some(pause), env),
            Round::Due => {
                self.round = Round::Asked;
                self.wait(results, usize::MAX, false, Some(timeout), client, env);
            }
        }
        self.next_step -= 1;
    }

    fn set_alarm(&mut self, span: Option<Duration>, env: &Env) {
        self.alarm = span.map_or(Alarm::Off, |span| Alarm::At(env.now() + span));
    }

    fn end(&mut self, client: &mut Client, scene: &mut Scene) -> Progress {
        self.close_stream(client, scene);
        let attempt = match &mut self.role {
            Role::Main => return Progress::Waiting,
            Role::Background => {
                client.release(self.row.take_all(), scene);
                client.unpin(std::mem::take(&mut self.views), scene);
                return Progress::Ended;
            }
            Role::Task(attempt) => attempt,
        };
        if let (&Duty::Life { concurrency, .. }, None) = (attempt.duty(), &attempt.abort) {
            client.release(self.row.take_all(), scene);
            client.unpin(std::mem::take(&mut self.views), scene);
            client.send(Request::Actor(ActorRequest::Serve { concurrency }), scene.env);
            return Progress::Served(concurrency);
        }
        while let Some(size) = attempt.make_outputs(&self.row, scene) {
            if let Some(spare) = client.take_spare(size, scene) {
                attempt.write_output_at(spare);
                continue;
            }
            self.create(size, Question::RoomForOutput, client, scene.env);
            return Progress::Waiting;
        }
        attempt.check_files(scene.env);
        let (returned, unused): (Vec<_>, _) = self.row.take_all().partition(|it| attempt.returns(it.result));
        client.release(unused, scene);
        client.unpin(std::mem::take(&mut self.views), scene);
        let ending = attempt.end(client, scene);
        if let Some(turn) = attempt.turn {
            scene.oracle.call_ended(attempt.id, client.id, &ending, scene.env.now());
            client.send(Request::Actor(ActorRequest::Done(turn, ending)), scene.env);
            client.release(returned, scene);
            return Progress::Served(1);
        }
        scene.oracle.ended(attempt.id, client.id, &ending, scene.env);
        let progress = match &ending {
            Ending::FilesChanged(_) => Progress::FilesChanged,
            _ => Progress::Done(ending.followable().unwrap_or_default().to_vec()),
        };
        if attempt.has_caught && matches!(ending, Ending::Returned { .. }) {
            client.send(Request::Caught(Default::default()), scene.env);
        }
        client.done(ending, scene);
        client.release(returned, scene);
        progress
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
