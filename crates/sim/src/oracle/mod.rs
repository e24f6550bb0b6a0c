//! The naive, all-seeing record of what really happened, against which the cores are judged.
//!
//! It learns from the fake processes and the fake shell, and not from a core's tables. It asks a core only
//! for what is being judged (what it counts as held, and what is in its memory), which tasks are pending,
//! which nodes it avoids, and which copies it has freed. So a core that wrongly frees a task's input also hides
//! that the task starves.

mod actors;
mod attempts;
mod audit;
mod counting;
mod dormant;
mod errors;
mod exceptions;
mod exemptions;
mod history;
mod holds;
mod inherited;
mod kills;
mod overlaps;
mod packs;
mod platforms;
mod rebuilds;
mod reclaim;
mod repeats;
mod seconds;
mod starvation;
mod streams;
mod twins;
mod value;
mod waits;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::{
    ActorMessage, AttemptId, Blob, Cancellation, Cause, Checksum, ChildOrder, Confinement, Cover, Digest,
    Ending, Failure, Got, JobId, Message, NodeId, Outcome, OwnerId, PassedStep, Refusal, Request, RequestId,
    ResultId, Supervision, TaskId, Time,
};

use self::actors::Actors;
use self::attempts::{Attempts, Run, Sent};
use self::dormant::Dormant;
pub use self::exemptions::{Exemption, Exemptions};
pub use self::history::History;
use self::holds::Holds;
use self::packs::Packs;
use self::reclaim::Garbage;
use self::seconds::Keepers;
use self::starvation::Waits;
use self::streams::Stream;
pub use self::value::Value;
use crate::env::Env;
use crate::plan::{Duty, Task};
use crate::process::Death;
use crate::violation::{Checked, ensure};

pub struct Submission {
    /// The task that makes the call, unless some other thread does.
    pub parent: Option<TaskId>,
    pub task: Arc<Task>,
    pub inputs: Vec<ResultId>,
    pub carried: Vec<ResultId>,
    pub names_known: usize,
}

/// A task that was submitted, and what has become of its runs.
#[derive(Debug)]
pub struct Call {
    pub id: TaskId,
    pub job: JobId,
    parent: Option<TaskId>,
    /// Which of its parent's runs submitted it.
    parents_run: usize,
    /// How many runs it had had when one of its values was first seen.
    runs_when_read: Cell<Option<u32>>,
    first_read: Cell<Option<Time>>,
    pub task: Arc<Task>,
    pub inputs: Vec<ResultId>,
    pub carried: Vec<ResultId>,
    pub names_known: usize,
    pub runs: Cell<u32>,
    submitted: Time,
    /// The nodes that its attempts were sent to, in order.
    runners: RefCell<Vec<NodeId>>,
    attempts: RefCell<Attempts>,
    fate: Cell<Fate>,
    /// For each of its exceptions, whom the worker had been misled about.
    raised_after_being_told: RefCell<Vec<Vec<OwnerId>>>,
    /// The results whose owners its runs were provisionally told were lost, each with when.
    gave_up_on: RefCell<Vec<(ResultId, Time)>>,
}

impl Call {
    fn handles(&self) -> impl Iterator<Item = ResultId> {
        self.inputs.iter().chain(&self.carried).copied()
    }

    fn outputs(&self) -> impl Iterator<Item = ResultId> {
        (0..self.task.outputs.len()).map(|index| self.id.output(index))
    }

    fn has_item(&self, output: ResultId) -> bool {
        self.task.stream.is_some() && output != self.id.first_output()
    }

    /// The first result that any run computes, by which runs can be compared.
    fn first_value(&self) -> ResultId {
        self.id.output(usize::from(self.task.outputs.len() > self.task.returns()))
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Fate {
    raises: u32,
    last_ran_on: Option<OwnerId>,
    /// Its own worker's deaths under it.
    deaths: u32,
    /// How many of those were for lack of memory.
    memory_deaths: u32,
    /// How often its worker was killed after it had run for as long as it may.
    timeouts: u32,
    /// How many times it, or a task that descends from it, has brought down the node that it was on.
    nodes_downed: u32,
    found_no_room: bool,
    /// Whether a read of its latest run had a failure that may pass.
    met_passing_failure: bool,
    /// The size of the largest value for which it has found no room, which may have been a `put`.
    largest_refused: u64,
    /// How many of its runs were void because files changed.
    file_changes: u32,
    ran_twice_on_a_node: bool,
    cancelled: bool,
    cancelled_recursively: bool,
    cancelled_by_force: bool,
    /// A process whose `wait` returned it, though it had not run and its owner did not look dead.
    waited_for_by: Option<OwnerId>,
    /// A handle that it was given, and could not read.
    missed: Option<ResultId>,
}

#[derive(Default)]
struct Entry {
    /// `None` for a `put`.
    call: Option<Rc<Call>>,
    /// When its owner's node heard of it.
    announced: Option<Time>,
    /// Whatever any attempt has made for it.
    values: Vec<Rc<Value>>,
    /// Each node that has made a value for it, with that value's digest.
    makers: Vec<(NodeId, Digest)>,
    /// Set once a reader has seen its value, or a value that was made from it.
    handed_out: Option<Digest>,
    rotten_on: Vec<NodeId>,
    keepers: Keepers,
    /// The borrowed input of which this is its owner's own copy. No process knows it by this name.
    stands_for: Option<ResultId>,
}

struct Read {
    results: Vec<ResultId>,
    asked: Time,
    /// Its process was an actor then, or was running a task that had used one.
    has_state: bool,
}

#[derive(Default)]
pub struct Oracle {
    pub holds: Holds,
    pub history: History,
    pub packs: Packs,
    /// Every handle that was pickled outside the runtime.
    pub names: Vec<ResultId>,
    /// The names that have been loaded, each with the node. It may be listed, though it dies before it has a handle.
    pub names_loaded: Vec<(NodeId, ResultId)>,
    /// The last time that any thread took a step.
    pub progress_at: Time,
    /// The last time that a task, a read or a view was at work.
    pub active_at: Time,
    results: FxHashMap<ResultId, Entry>,
    values: FxHashMap<Checksum, Rc<Value>>,
    reads: FxHashMap<(OwnerId, RequestId), Read>,
    /// When each node last had word of each result from its owner.
    located: FxHashMap<(NodeId, ResultId), Time>,
    /// The task of each attempt that a node has sent to another.
    attempts: FxHashMap<(NodeId, AttemptId), TaskId>,
    calls: Vec<Rc<Call>>,
    streams: FxHashMap<TaskId, Stream>,
    /// The task that each busy worker is running.
    running: FxHashMap<OwnerId, TaskId>,
    /// The holds that each node has been refused by another.
    refusals: FxHashSet<(NodeId, ResultId)>,
    to_check_after_poll: Vec<ResultId>,
    /// A node may have decided to kill a worker before it heard these, and the kill comes with its next
    /// effects.
    done_since_poll: Vec<OwnerId>,
    audited_at: Time,
    ended_since_audit: Vec<TaskId>,
    garbage: FxHashMap<ResultId, Garbage>,
    /// When each pending task was last seen to have cause to wait, while nothing ran.
    waited_at_rest: FxHashMap<TaskId, Time>,
    waits: Waits,
    actors: Actors,
    dormant: Dormant,
    twins: twins::Twins,
}

impl Oracle {
    fn call(&self, result: ResultId) -> Option<&Rc<Call>> {
        self.results.get(&result)?.call.as_ref()
    }

    fn call_of(&self, task: TaskId) -> Option<&Rc<Call>> {
        self.call(task.first_output())
    }

    /// The task that submitted it, and so on.
    fn ancestors(&self, call: &Call) -> impl Iterator<Item = &Call> {
        let parent = |call: &Call| self.call_of(call.parent?).map(Rc::as_ref);
        std::iter::successors(parent(call), move |&call| parent(call))
    }

    fn update(&self, task: TaskId, change: impl FnOnce(&mut Fate)) {
        if let Some(call) = self.call_of(task) {
            let mut fate = call.fate.get();
            change(&mut fate);
            call.fate.set(fate);
        }
    }

    fn update_run(&self, task: TaskId, worker: OwnerId, change: impl FnOnce(&mut Run)) {
        self.call_of(task).expect("it ran").attempts.borrow_mut().last_run_on(worker).map(change);
    }

    fn failed(&mut self, task: TaskId, worker: OwnerId, now: Time) {
        self.update_run(task, worker, |run| run.has_failed = true);
        self.history.task_failed(worker, now);
    }

    pub fn submitted(&mut self, id: TaskId, submission: Submission, env: &mut Env) {
        let is_confined = self.history.life(id.owner).is_confined;
        let parent = submission.parent.or(self.running.get(&id.owner).copied().filter(|_| is_confined));
        // What an actor submits ends with its process, and has no parent.
        let parent = parent.filter(|_| !self.actors.is_actor(id.owner));
        if submission.task.duty != Duty::Task {
            self.used_actors(id.owner);
        }
        let parents_run = parent.and_then(|parent| {
            self.call_of(parent)?.attempts.borrow().runs.iter().rposition(|run| run.worker == id.owner)
        });
        self.enter(id, submission, (parent, parents_run.unwrap_or_default()), env.now());
        env.coverage.count(if crate::is_driver(id.owner) {
            "task: submitted"
        } else {
            "task: submitted by a task"
        });
    }

    /// Records a task that this run of that parent answers for.
    fn enter(
        &mut self,
        id: TaskId,
        submission: Submission,
        (parent, parents_run): (Option<TaskId>, usize),
        now: Time,
    ) {
        let Submission { task, inputs, carried, names_known, .. } = submission;
        let (job, runs, fate) = (self.history.life(id.owner).job, Cell::default(), Cell::default());
        let raised_after_being_told = RefCell::default();
        let call = Rc::new(Call {
            id,
            job,
            parent,
            parents_run,
            runs_when_read: Cell::default(),
            first_read: Cell::default(),
            task,
            inputs,
            carried,
            names_known,
            runs,
            submitted: now,
            runners: RefCell::default(),
            attempts: RefCell::default(),
            fate,
            raised_after_being_told,
            gave_up_on: RefCell::default(),
        });
        for output in call.outputs() {
            self.results.entry(output).or_default().call = Some(call.clone());
        }
        self.streams.extend(call.task.stream.map(|_| (id, Stream::default())));
        self.calls.push(call);
        self.packs.submitted(self.root_call(id).id, id);
        self.active_at = now;
    }

    /// A request has reached its process's node.
    pub fn heard(&mut self, process: OwnerId, request: &Request, now: Time) {
        self.note_dormant_request(process, request);
        let (first, count) = match request {
            Request::Put { seq, .. } => (*seq, 1),
            Request::Submit(call, _) | Request::Dormant(tenure_core::DormantRequest::Submit(_, call)) => {
                let submitted = self.call_of(process.task(call.seq)).expect("it was submitted");
                (call.seq.first_output(), submitted.task.outputs.len())
            }
            Request::Create { .. } => return self.active_at = now,
            Request::Done(_) => return self.done_since_poll.push(process),
            _ => return,
        };
        // A node does not listen to a worker that it has stopped, whose other threads may go on for a moment.
        let announced = (!self.history.life(process).is_inherited).then_some(now);
        for index in 0..count {
            self.results.entry(process.result(first.nth(index))).or_default().announced = announced;
        }
    }

    pub fn overhear(&mut self, from: NodeId, to: NodeId, messages: &[Message], now: Time) {
        for message in messages {
            self.note_keepers(from, to, message);
            match *message {
                Message::Located { result, .. } => _ = self.located.insert((to, result), now),
                Message::Run(ref attempt) => _ = self.attempts.insert((from, attempt.id), attempt.task),
                Message::RunStretch(ref stretch) => {
                    self.attempts.extend(stretch.attempts().map(|it| ((from, it.id), it.task)))
                }
                Message::StepsEnded { ref passed, attempt, ref outcome } => {
                    let passed =
                        PassedStep::attempts_before(attempt, passed).map(|(id, it)| (id, it.outcome()));
                    let ended = passed.chain([(attempt, outcome.clone())]);
                    let ended: Vec<_> =
                        ended.map(|(attempt, outcome)| Message::Ended { attempt, outcome }).collect();
                    self.overhear(from, to, &ended, now);
                }
                Message::StepsHandedBack { first, last } => {
                    let ended = |id| Message::Ended { attempt: AttemptId(id), outcome: Outcome::HandedBack };
                    self.overhear(from, to, &(first.0..=last.0).map(ended).collect::<Vec<_>>(), now);
                }
                Message::Listed { ref refused } => self.refusals.extend(refused.iter().map(|it| (to, it.0))),
                Message::Ended { attempt, ref outcome } => {
                    let Some(&task) = self.attempts.get(&(to, attempt)) else { continue };
                    self.call_of(task)
                        .expect("it was submitted")
                        .attempts
                        .borrow_mut()
                        .hear(from, outcome, now);
                    match outcome {
                        Outcome::NoRoom(_) => self.update(task, |fate| fate.found_no_room = true),
                        Outcome::NoWorker(_) => {
                            let job = self.history.life(task.owner).job;
                            self.waits.note_no_worker(to, from, job, now)
                        }
                        _ => {}
                    }
                }
                _ => {}
            }
        }
    }

    /// A node has put messages on a link.
    pub fn sent(&mut self, from: NodeId, to: NodeId, messages: &[Message], now: Time) {
        for message in messages {
            if let Message::ToChildren { attempt, order: ChildOrder::EndConfinement } = *message
                && let Some(call) = self.attempts.get(&(from, attempt)).and_then(|&task| self.call_of(task))
            {
                call.attempts.borrow_mut().end_confinement(to);
            }
            if let Message::Actor(ActorMessage::Call(call)) = message {
                self.call_of(call.task).expect("it was submitted").runners.borrow_mut().push(to);
            }
            if let Message::RunStretch(stretch) = message {
                self.sent(from, to, &stretch.attempts().map(Message::Run).collect::<Vec<_>>(), now);
            }
            if let Message::Run(attempt) = message {
                let call = self.call_of(attempt.task).expect("it was submitted");
                call.runners.borrow_mut().push(to);
                let is_isolated = matches!(attempt.supervision, Some(Supervision::Isolated(_)));
                let is_rebuild = self.results[&call.id.first_output()].handed_out.is_some();
                call.attempts.borrow_mut().sent.push(Sent { to, at: now, is_isolated, is_rebuild });
                self.history.has_had_mishap |= attempt.is_backup;
                self.waits.note_sent(attempt.task.owner.node, to, now);
            }
        }
    }

    pub fn started(
        &mut self,
        task: TaskId,
        worker: OwnerId,
        confinement: Option<Confinement>,
        env: &mut Env,
    ) -> Rc<Call> {
        let call = self.call_of(task).expect("only what was submitted runs").clone();
        call.runs.set(call.runs.get() + 1);
        let sent = call.attempts.borrow().sent.iter().find(|it| it.to == worker.node).map(|it| it.at);
        let run = Run::new(worker, sent.unwrap_or_default(), confinement, env.now());
        env.coverage.add("task: run confined", run.is_confined.into());
        call.attempts.borrow_mut().runs.push(run);
        env.coverage.add("task: run again", (call.runs.get() > 1).into());
        self.update(task, |fate| {
            fate.met_passing_failure = false;
            fate.ran_twice_on_a_node |=
                fate.last_ran_on.replace(worker).is_some_and(|it| it.node == worker.node);
        });
        let life = self.history.life_mut(worker);
        life.ran.push(task);
        life.started_at.insert(task, env.now());
        life.claimed.push(task);
        self.note_late_inputs(worker, &call, env);
        self.running.insert(worker, task);
        self.waits.note_run(task, worker.node);
        call
    }

    /// A worker has claimed a task's turn and given it up. Until its node hears so, it takes the task to be running.
    pub fn abandoned(&mut self, task: TaskId, worker: OwnerId) {
        self.history.life_mut(worker).claimed.push(task);
    }

    fn stopped(&mut self, task: TaskId, worker: OwnerId, now: Time) {
        self.update_run(task, worker, |run| run.ended = Some(now));
        self.running.remove(&worker);
        self.waits.note_run(task, worker.node);
        self.ended_since_audit.push(task);
        self.active_at = now;
    }

    pub fn ended(&mut self, task: TaskId, worker: OwnerId, ending: &Ending, env: &Env) {
        self.stopped(task, worker, env.now());
        if matches!(ending, Ending::Returned { .. } | Ending::Raised { .. }) {
            let is_local = task.owner.node == worker.node;
            self.update_run(task, worker, |run| {
                (run.has_finished, run.was_heard, run.heard_at) = (true, is_local, env.now())
            });
        }
        self.history.has_had_mishap |= matches!(ending, Ending::NoRoom(_));
        match ending {
            Ending::Raised { .. } => {
                self.update(task, |fate| fate.raises += 1);
                self.failed(task, worker, env.now());
                let told = self.history.life(worker).misled_about.clone();
                self.call_of(task).expect("it ran").raised_after_being_told.borrow_mut().push(told);
            }
            Ending::NoRoom(full) => self.update(task, |fate| {
                (fate.found_no_room, fate.largest_refused) = (true, fate.largest_refused.max(full.size))
            }),
            Ending::FilesChanged(_) => {
                self.update(task, |fate| fate.file_changes += 1);
                self.history.life_mut(worker).has_changed_files = true;
            }
            Ending::Returned { .. } | Ending::Abandoned | Ending::Unconfinable => {}
        }
    }

    pub fn cancelled(&mut self, result: ResultId, Cancellation { force, recursive }: Cancellation) {
        for call in self.with_originals(result).filter_map(|it| self.call(it)) {
            self.update(call.id, |fate| {
                fate.cancelled = true;
                fate.cancelled_recursively |= recursive;
                fate.cancelled_by_force |= force;
            });
        }
    }

    /// The tasks that it descends from share the blame only if they are on that node too.
    pub fn brought_node_down(&mut self, task: TaskId, node: NodeId) {
        self.history.has_had_mishap = true;
        self.update(task, |fate| fate.nodes_downed += 1);
        let parent = |&task: &TaskId| self.call_of(task)?.parent;
        for child in std::iter::successors(Some(task), parent).filter(|child| child.owner.node == node) {
            parent(&child).inspect(|&parent| self.update(parent, |fate| fate.nodes_downed += 1));
        }
    }

    pub fn missed(&mut self, task: TaskId, given: ResultId) {
        self.update(task, |fate| fate.missed = Some(given));
    }

    pub fn died(&mut self, process: OwnerId, death: Death, task: Option<TaskId>, env: &mut Env) -> Checked {
        if death == Death::Retired && !self.history.life(process).is_inherited {
            self.check_unneeded(process, env)?;
        } else if death != Death::Finished {
            self.history.has_had_mishap = true;
        }
        if let Some(task) = task {
            self.stopped(task, process, env.now());
            self.update(task, |fate| {
                let is_for_memory = matches!(death, Death::OutOfMemory | Death::ByKernel);
                fate.deaths += u32::from(is_for_memory || death == Death::Crashed);
                fate.memory_deaths += u32::from(is_for_memory);
            });
            if matches!(death, Death::Crashed | Death::OutOfMemory | Death::ByKernel) {
                self.failed(task, process, env.now());
            }
        }
        env.coverage.count(match death {
            Death::Stillborn => "process: failed to start",
            Death::Crashed => "process: crashed",
            Death::Retired => "process: retired",
            Death::Finished => "process: finished in a drain",
            Death::Killed => "process: killed by its node",
            Death::OutOfMemory => "process: killed for memory",
            Death::ByKernel => "process: killed by the kernel",
            Death::Confined => "process: killed by its confinement",
            Death::WithNode => "process: died with its node",
        });
        let life = self.history.life(process);
        let is_false_start = life.ran.is_empty() && !matches!(death, Death::Killed | Death::WithNode);
        let life = self.history.life_mut(process);
        life.was_false_start = is_false_start;
        life.was_killed = death == Death::Killed;
        if !life.is_inherited {
            (life.died, life.was_retired) = (Some(env.now()), death == Death::Retired);
            life.died_with_node = death == Death::WithNode;
        }
        self.end_calls_of(process, env.now());
        self.holds.end_all(process, env.now());
        self.reads.retain(|&(reader, _), _| reader != process);
        Ok(())
    }

    pub fn made(&mut self, value: Value) -> Rc<Value> {
        self.results.entry(value.result).or_default().makers.push((value.node, value.digest));
        let values = &mut self.results.entry(value.result).or_default().values;
        let known = self.values.entry(value.checksum).or_insert_with(|| {
            values.push(Rc::new(value));
            values[values.len() - 1].clone()
        });
        known.clone()
    }

    /// The checksum of bytes that a node has put in its store: a task's value, or else a pack of recipes.
    pub fn written(&mut self, node: NodeId, blob: Blob) -> Checked<Checksum> {
        let checksum = Value::checksum_in(&blob);
        if self.values.contains_key(&checksum) { Ok(checksum) } else { self.packs.written(node, blob) }
    }

    /// A node has checked a value or a pack on its disk, which had damaged it.
    pub fn found_rotten(&mut self, node: NodeId, checksum: Checksum) {
        match self.values.get(&checksum) {
            Some(value) => {
                for result in self.with_twins(value.result) {
                    self.results.entry(result).or_default().rotten_on.push(node);
                }
            }
            None => self.packs.found_rotten(checksum),
        }
    }

    /// Promise 1: the bytes that a process is shown were made for the result that it asked for.
    pub fn read(&self, result: ResultId, checksum: Checksum) -> Checked<Rc<Value>> {
        let value = self.values.get(&checksum);
        let made_for = value.map(|value| value.result);
        let is_right = made_for.map(|it| self.root(it)) == Some(self.root(result));
        ensure!(is_right, ReadsRight, result, "a reader is shown the bytes of {made_for:?}");
        Ok(self.values[&checksum].clone())
    }

    /// Promise 5: a value has been seen, and with it the values that it was made from.
    pub fn hand_out(&mut self, result: ResultId, value: &Rc<Value>, env: &Env) -> Checked {
        self.check_is_last_answer(value)?;
        let mut seen = vec![(result, value)];
        while let Some((result, value)) = seen.pop() {
            let is_verified = self.call(self.root(result)).is_none_or(|call| call.task.verify);
            // A twin has its original's value, unless it has made its own.
            seen.extend((result != value.result).then_some((value.result, value)));
            let entry = self.results.entry(result).or_default();
            match entry.handed_out.replace(value.digest) {
                None => {
                    let ended = entry.call.as_ref().filter(|call| !call.has_item(result));
                    if let Some(call) = ended.filter(|it| it.runs_when_read.get().is_none()) {
                        call.runs_when_read.set(Some(call.runs.get()));
                        call.first_read.set(Some(env.now()));
                    }
                    let names = entry
                        .call
                        .iter()
                        .flat_map(|call| &call.inputs)
                        .map(Some)
                        .chain(std::iter::repeat(None));
                    let name = |(name, input): (Option<&ResultId>, &Rc<Value>)| {
                        name.copied().unwrap_or(input.result)
                    };
                    seen.extend(names.zip(&value.inputs).map(name).zip(&value.inputs))
                }
                Some(first) if first == value.digest => {}
                Some(_) => {
                    ensure!(!is_verified, RunsWithOneValue, result, "it has had two values");
                    env.exemptions.grant(Exemption::Unverified, result);
                }
            }
        }
        Ok(())
    }

    pub fn asked(&mut self, reader: OwnerId, request: RequestId, results: Vec<ResultId>, env: &Env) {
        self.reads
            .insert((reader, request), Read { results, asked: env.now(), has_state: self.has_state(reader) });
    }

    /// Judges the answer to a `Get`, all but its bytes. Gives the first result that was asked for.
    pub fn answered(
        &mut self,
        reader: OwnerId,
        request: RequestId,
        got: &Got,
        env: &mut Env,
    ) -> Checked<ResultId> {
        let read = self.reads.remove(&(reader, request)).expect("it was asked");
        self.active_at = env.now();
        env.note_if_late(self.check_deadline(reader, &read, env));
        match got {
            Got::Expired => env.coverage.count("get: expired"),
            Got::Failed(failure) => {
                self.check_outlives_given_up(reader, failure)?;
                if !self.check_provisional(reader, &read, failure, env)? {
                    self.judge(reader, &read, failure, env)?;
                }
                let owner = failure.result.owner;
                let may_pass =
                    failure.is_provisional || (failure.cause == Cause::OwnerLost && crate::is_driver(owner));
                if let Some(&task) = self.running.get(&reader).filter(|_| may_pass) {
                    self.update(task, |fate| fate.met_passing_failure = true);
                    let mut attempts = self.call_of(task).expect("it is running").attempts.borrow_mut();
                    attempts.last_run_on(reader).expect("it is running").misled_at.get_or_insert(env.now());
                }
                if failure.cause == Cause::OwnerLost && failure.is_provisional {
                    let unheard = &self.history.life(reader).claimed[self.history.life(reader).ends_heard..];
                    for call in unheard.iter().filter_map(|&task| self.call_of(task)) {
                        call.gave_up_on.borrow_mut().push((failure.result, env.now()));
                    }
                }
                let is_own_driver = failure.is_provisional
                    && owner == crate::driver_of(self.history.life(reader).job.driver());
                // A suspended table's loss names its driver, who has had a verdict.
                let is_guess = failure.node == owner.node;
                if failure.cause == Cause::OwnerLost
                    && is_guess
                    && (is_own_driver || !self.history.has_looked_dead(owner))
                {
                    env.coverage.count("get: misled");
                    self.history.life_mut(reader).misled_about.push(owner);
                }
            }
            Got::Values(_) => {
                env.coverage.count("get: values");
                for &result in &read.results {
                    self.check_completion(result, got)?;
                    // An answer that the owner sent before it died may have been on its way.
                    let had_word =
                        self.located.get(&(reader.node, result)).is_some_and(|&at| at >= read.asked);
                    let was_known_dead =
                        self.history.life(result.owner).mourned.is_some_and(|at| at < read.asked);
                    ensure!(
                        !was_known_dead
                            || env.exemptions.grant(had_word.then_some(Exemption::AnswerInFlight), result),
                        OwnerLossIsReported,
                        result,
                        "{reader:?} reads it, though its owner died"
                    );
                }
            }
        }
        Ok(read.results[0])
    }

    /// A load of a name has been told that its owner is lost. That needs the same causes as the failure of a `get`.
    pub fn load_gave_up(
        &mut self,
        reader: OwnerId,
        request: RequestId,
        (result, why): (ResultId, Refusal),
        env: &mut Env,
    ) -> Checked {
        env.coverage.count("hold: name's owner lost");
        let loss =
            Failure { is_provisional: why == Refusal::Unanswered, ..Failure::of(result, Cause::OwnerLost) };
        self.asked(reader, request, vec![result], env);
        self.answered(reader, request, &Got::Failed(loss.into()), env).map(drop)
    }

    /// A process that waited to be listed is told that the result was freed.
    pub fn refused(
        &self,
        result: ResultId,
        process: OwnerId,
        cover: Cover,
        asked: Time,
        env: &mut Env,
    ) -> Checked {
        env.coverage.count(if cover == Cover::Name { "hold: name refused" } else { "hold: driver refused" });
        let is_owed = match cover {
            Cover::Value(outer) => {
                let hold = holds::Hold { process, since: env.now() };
                let is_uncovered = self.history.is_dead(outer.owner) || self.was_outlawed(outer.owner, asked);
                !env.exemptions.grant(is_uncovered.then_some(Exemption::ContainersOwnerDied), result)
                    && !self.excuse_hold(result, hold, env)
            }
            // A name keeps nothing alive, so only a hold that was there at the asking vouches for it.
            Cover::Name => {
                let vouches =
                    |hold: &holds::Hold| hold.since <= asked && !self.excuse_hold(result, *hold, env);
                self.is_owed(result, env) && self.holds.on(result).iter().any(vouches)
            }
            _ => self.is_owed(result, env),
        };
        ensure!(!is_owed, NeverFreedWhileHeld, result, "{process:?} is refused, under {cover:?}");
        Ok(())
    }
}
