//! The naive, all-seeing record of what really happened, against which the cores are judged.
//!
//! It learns from the fake processes and the fake shell, and never from a core's tables.

mod audit;
mod errors;
mod exceptions;
mod history;
mod holds;
mod inherited;
mod packs;
mod value;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tenure_core::{
    AttemptId, Blob, Cause, Checksum, Cover, Digest, Ending, Got, Message, NodeId, Outcome, OwnerId, Request,
    RequestId, ResultId, Time,
};

use self::history::History;
use self::holds::Holds;
use self::packs::Packs;
pub use self::value::Value;
use crate::env::Env;
use crate::plan::Task;
use crate::process::Death;
use crate::violation::{Checked, ensure};

pub struct Submission {
    /// The task that makes the call, unless some other thread does.
    pub parent: Option<ResultId>,
    pub task: Arc<Task>,
    pub inputs: Vec<ResultId>,
    pub carried: Vec<ResultId>,
    pub names_known: usize,
}

/// A task that was submitted, and what has become of its runs.
#[derive(Debug)]
pub struct Call {
    pub id: ResultId,
    pub job: NodeId,
    parent: Option<ResultId>,
    pub task: Arc<Task>,
    pub inputs: Vec<ResultId>,
    pub carried: Vec<ResultId>,
    pub names_known: usize,
    pub runs: Cell<u32>,
    fate: Cell<Fate>,
    /// For each of its exceptions, whom the worker had been misled about.
    raised_after_being_told: RefCell<Vec<Vec<OwnerId>>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Fate {
    raises: u32,
    last_ran_on: Option<NodeId>,
    /// Its own worker's deaths under it.
    deaths: u32,
    /// How many of those were for lack of memory.
    memory_deaths: u32,
    found_no_room: bool,
    cancelled: bool,
    cancelled_recursively: bool,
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
    /// Set once a reader has seen its value, or a value that was made from it.
    handed_out: Option<Digest>,
    rotten_on: Vec<NodeId>,
}

struct Read {
    results: Vec<ResultId>,
    asked: Time,
}

#[derive(Default)]
pub struct Oracle {
    pub holds: Holds,
    pub history: History,
    pub packs: Packs,
    /// Every handle that was pickled outside the runtime.
    pub names: Vec<ResultId>,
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
    attempts: FxHashMap<(NodeId, AttemptId), ResultId>,
    running: u32,
}

impl Oracle {
    fn call(&self, result: ResultId) -> Option<&Rc<Call>> {
        self.results.get(&result)?.call.as_ref()
    }

    fn update(&self, result: ResultId, change: impl FnOnce(&mut Fate)) {
        if let Some(call) = self.call(result) {
            let mut fate = call.fate.get();
            change(&mut fate);
            call.fate.set(fate);
        }
    }

    pub fn submitted(&mut self, id: ResultId, submission: Submission, env: &mut Env) {
        let Submission { parent, task, inputs, carried, names_known } = submission;
        let (job, runs, fate) = (self.history.life(id.owner).job, Cell::default(), Cell::default());
        let raised_after_being_told = RefCell::default();
        let call = Rc::new(Call {
            id,
            job,
            parent,
            task,
            inputs,
            carried,
            names_known,
            runs,
            fate,
            raised_after_being_told,
        });
        for index in 0..call.task.outputs.len() {
            self.results.entry(id.owner.result(id.seq.nth(index))).or_default().call = Some(call.clone());
        }
        self.packs.submitted(id);
        self.active_at = env.now();
        env.coverage.count(if crate::is_driver(id.owner) {
            "task: submitted"
        } else {
            "task: submitted by a task"
        });
    }

    /// A request has reached its process's node.
    pub fn heard(&mut self, process: OwnerId, request: &Request, now: Time) {
        let (first, count) = match request {
            Request::Put { seq, .. } => (*seq, 1),
            Request::Submit(call, _) => {
                (call.seq, self.call(process.result(call.seq)).expect("it was submitted").task.outputs.len())
            }
            Request::Create { .. } => return self.active_at = now,
            _ => return,
        };
        for index in 0..count {
            self.results.entry(process.result(first.nth(index))).or_default().announced = Some(now);
        }
    }

    pub fn overhear(&mut self, from: NodeId, to: NodeId, messages: &[Message], now: Time) {
        for message in messages {
            match *message {
                Message::Located { result, .. } => _ = self.located.insert((to, result), now),
                Message::Run(ref attempt) => _ = self.attempts.insert((from, attempt.id), attempt.task),
                Message::Ended { attempt, outcome: Outcome::NoRoom(_) } => {
                    self.update(self.attempts[&(to, attempt)], |fate| fate.found_no_room = true)
                }
                _ => {}
            }
        }
    }

    pub fn started(&mut self, task: ResultId, worker: OwnerId, env: &mut Env) -> Rc<Call> {
        let call = self.call(task).expect("only what was submitted runs").clone();
        call.runs.set(call.runs.get() + 1);
        env.coverage.add("task: run again", (call.runs.get() > 1).into());
        self.history.a_node_ran_a_task_twice |= call.fate.get().last_ran_on == Some(worker.node);
        self.update(task, |fate| fate.last_ran_on = Some(worker.node));
        self.history.life_mut(worker).ran.push(task);
        self.note_late_inputs(worker, &call, env.now());
        self.running += 1;
        call
    }

    pub fn ended(&mut self, task: ResultId, worker: OwnerId, ending: &Ending, env: &Env) {
        self.running -= 1;
        self.active_at = env.now();
        match ending {
            Ending::Raised { .. } => {
                self.update(task, |fate| fate.raises += 1);
                let told = self.history.life(worker).misled_about.clone();
                self.call(task).expect("it ran").raised_after_being_told.borrow_mut().push(told);
            }
            Ending::NoRoom(_) => self.update(task, |fate| fate.found_no_room = true),
            Ending::Returned { .. } | Ending::Abandoned => {}
        }
    }

    pub fn cancelled(&mut self, result: ResultId, recursive: bool) {
        self.history.has_been_shaken = true;
        self.update(result, |fate| {
            fate.cancelled = true;
            fate.cancelled_recursively |= recursive;
        });
    }

    pub fn missed(&mut self, task: ResultId, given: ResultId) {
        self.update(task, |fate| fate.missed = Some(given));
    }

    pub fn doomed(&mut self, worker: OwnerId, env: &Env) -> Checked {
        if !self.history.has_been_shaken {
            self.check_unneeded(worker, env)?;
        }
        self.history.life_mut(worker).is_doomed = true;
        Ok(())
    }

    fn check_unneeded(&self, worker: OwnerId, env: &Env) -> Checked {
        let is_lent = |result| self.holds.on(result).iter().any(|hold| hold.process != worker);
        let lent = self.holds.held().find(|&it| it.owner == worker && is_lent(it) && self.is_owed(it, env));
        ensure!(lent.is_none(), NoFalseDeath, lent, "its owner is ended while others hold it");
        Ok(())
    }

    pub fn died(&mut self, process: OwnerId, death: Death, task: Option<ResultId>, env: &mut Env) -> Checked {
        if death == Death::Retired {
            self.check_unneeded(process, env)?;
        }
        if let Some(task) = task {
            self.running -= 1;
            self.active_at = env.now();
            self.update(task, |fate| {
                let is_for_memory = matches!(death, Death::OutOfMemory | Death::ByKernel);
                fate.deaths += u32::from(is_for_memory || death == Death::Crashed);
                fate.memory_deaths += u32::from(is_for_memory);
            });
        }
        env.coverage.count(match death {
            Death::Stillborn => "process: failed to start",
            Death::Crashed => "process: crashed",
            Death::Retired => "process: retired",
            Death::Killed => "process: killed by its node",
            Death::OutOfMemory => "process: killed for memory",
            Death::ByKernel => "process: killed by the kernel",
            Death::WithNode => "process: died with its node",
        });
        let life = self.history.life(process);
        let is_false_start = life.ran.is_empty() && !matches!(death, Death::Killed | Death::WithNode);
        self.history.failed_spawns += u32::from(is_false_start);
        self.history.has_been_shaken |= !matches!(death, Death::Retired | Death::Killed);
        let life = self.history.life_mut(process);
        if !life.is_inherited {
            (life.died, life.was_retired) = (Some(env.now()), death == Death::Retired);
            life.died_with_node = death == Death::WithNode;
        }
        self.holds.end_all(process, env.now());
        self.reads.retain(|&(reader, _), _| reader != process);
        Ok(())
    }

    pub fn made(&mut self, value: Value) -> Rc<Value> {
        let values = &mut self.results.entry(value.result).or_default().values;
        let known = self.values.entry(value.checksum).or_insert_with(|| {
            values.push(Rc::new(value));
            values[values.len() - 1].clone()
        });
        known.clone()
    }

    /// The checksum of bytes that a node has put in its store: a task's value, or else a pack of recipes.
    pub fn written(&mut self, blob: Blob) -> Checked<Checksum> {
        let checksum = Value::checksum_in(&blob);
        if self.values.contains_key(&checksum) { Ok(checksum) } else { self.packs.written(blob) }
    }

    /// A node has checked a value or a pack on its disk, which had damaged it.
    pub fn found_rotten(&mut self, node: NodeId, checksum: Checksum) {
        match self.values.get(&checksum) {
            Some(value) => self.results.entry(value.result).or_default().rotten_on.push(node),
            None => self.packs.found_rotten(checksum),
        }
    }

    /// Promise 1: the bytes that a process is shown were made for the result that it asked for.
    pub fn read(&self, result: ResultId, checksum: Checksum) -> Checked<Rc<Value>> {
        let value = self.values.get(&checksum);
        let made_for = value.map(|value| value.result);
        ensure!(made_for == Some(result), ReadsRight, result, "a reader is shown the bytes of {made_for:?}");
        Ok(self.values[&checksum].clone())
    }

    /// Promise 5: a value has been seen, and with it the values that it was made from.
    pub fn hand_out(&mut self, value: &Rc<Value>) -> Checked {
        let mut seen = vec![value];
        while let Some(value) = seen.pop() {
            let entry = self.results.get_mut(&value.result).expect("it was made");
            let is_verified = entry.call.as_ref().is_none_or(|call| call.task.verify);
            match entry.handed_out.replace(value.digest) {
                None => seen.extend(&value.inputs),
                Some(first) if first == value.digest => {}
                Some(_) => {
                    ensure!(!is_verified, RunsWithOneValue, value.result, "it has had two values");
                }
            }
        }
        Ok(())
    }

    pub fn asked(&mut self, reader: OwnerId, request: RequestId, results: Vec<ResultId>, env: &Env) {
        self.reads.insert((reader, request), Read { results, asked: env.now() });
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
        self.check_deadline(reader, &read, env)?;
        match got {
            Got::Expired => env.coverage.count("get: expired"),
            Got::Failed(failure) => {
                self.judge(reader, &read, failure, env)?;
                let owner = failure.result.owner;
                if failure.cause == Cause::OwnerLost && !self.history.has_looked_dead(owner) {
                    env.coverage.count("get: misled");
                    self.history.life_mut(reader).misled_about.push(owner);
                }
            }
            Got::Values(_) => {
                env.coverage.count("get: values");
                for &result in &read.results {
                    // An answer that the owner sent before it died may have been on its way.
                    let had_word =
                        self.located.get(&(reader.node, result)).is_some_and(|&at| at >= read.asked);
                    let was_known_dead = !had_word
                        && self.history.life(result.owner).mourned.is_some_and(|at| at < read.asked);
                    ensure!(
                        !was_known_dead,
                        OwnerLossIsReported,
                        result,
                        "{reader:?} reads it, though its owner died"
                    );
                }
            }
        }
        Ok(read.results[0])
    }

    /// A process that loaded a name is told that its owner is lost.
    pub fn refused_as_lost(&self, result: ResultId, process: OwnerId, env: &mut Env) -> Checked {
        env.coverage.count("hold: name's owner lost");
        let is_foreign = result.owner != crate::driver_of(self.history.life(process).job);
        let is_allowed = self.history.is_dead(result.owner)
            || is_foreign && self.may_seem_outlawed(result.owner, process, env);
        ensure!(is_allowed, ErrorsHaveCause, result, "{process:?} is told that a living owner is lost");
        Ok(())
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
                !self.history.has_looked_dead(outer.owner) && !self.is_excused(result, hold, env)
            }
            // A name keeps nothing alive, so only a hold that was there at the asking vouches for it.
            Cover::Name => {
                let vouches =
                    |hold: &holds::Hold| hold.since <= asked && !self.is_excused(result, *hold, env);
                self.is_owed(result, env) && self.holds.on(result).iter().any(vouches)
            }
            _ => self.is_owed(result, env),
        };
        ensure!(!is_owed, NeverFreedWhileHeld, result, "{process:?} is refused, under {cover:?}");
        Ok(())
    }
}
