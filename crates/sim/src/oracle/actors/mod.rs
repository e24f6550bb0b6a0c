//! The rules of `docs/actors.md`. An actor's life and its calls are tasks, so every other check applies to them too.
//!
//! | File | What it checks |
//! |---|---|
//! | `order` | which calls may start, where, and after which others |
//! | `endings` | why a call may fail or an actor be killed, and how soon a caller must hear |
//! | `provisional` | who may be shown an error that may pass, and for how long |

mod endings;
mod order;
mod provisional;

use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::{ActorId, ActorName, Ending, OwnerId, ResultId, TaskId, Time};

use super::attempts::Run;
use super::{Call, Oracle};
use crate::env::Env;
use crate::plan::Duty;
use crate::violation::Checked;

#[derive(Default)]
pub(super) struct Actors {
    /// The actor that each of these processes was started for.
    lives: FxHashMap<OwnerId, ActorId>,
    /// The processes that have started a call.
    servers: FxHashSet<OwnerId>,
    /// The calls that each process is running.
    running: Vec<(OwnerId, TaskId)>,
    granted: FxHashSet<ActorId>,
    kills: Vec<ActorId>,
    /// Those that have been found or called from outside the family of the task that created them.
    shared: FxHashSet<ActorId>,
    /// The workers whose running tasks have used an actor.
    with_state: FxHashSet<OwnerId>,
    /// The tasks that have ever done so.
    users: FxHashSet<TaskId>,
    /// The other tasks that have had state.
    unrepeatable: FxHashSet<TaskId>,
    order: order::Order,
}

impl Actors {
    pub fn is_actor(&self, process: OwnerId) -> bool {
        self.lives.contains_key(&process)
    }

    pub fn running_calls(&self) -> impl Iterator<Item = &TaskId> {
        self.running.iter().map(|(_, call)| call)
    }
}

impl Call {
    pub(super) fn is_life(&self) -> bool {
        matches!(self.task.duty, Duty::Life { .. })
    }

    /// The actor that it calls, if it is a call.
    pub(super) fn actor(&self) -> Option<ActorId> {
        (self.task.duty == Duty::Call).then(|| ActorId::of_first_output(self.carried[0]))
    }

    fn name(&self) -> Option<&ActorName> {
        if let Duty::Life { name, .. } = &self.task.duty { name.as_ref() } else { None }
    }

    fn last_run(&self) -> Option<Run> {
        self.attempts.borrow().runs.last().copied()
    }
}

impl Oracle {
    pub fn is_actor(&self, process: OwnerId) -> bool {
        self.actors.is_actor(process)
    }

    pub fn is_actors_handle(&self, result: ResultId) -> bool {
        self.call(result).is_some_and(|call| call.is_life())
    }

    /// Whether the task waits for an actor or for a name, and not for room on a node.
    pub(super) fn needs_no_room(&self, call: &Call) -> bool {
        call.actor().is_some() || (call.name().is_some() && !self.actors.granted.contains(&call.id))
    }

    /// The process creates, calls, finds or kills an actor.
    pub fn used_actors(&mut self, process: OwnerId) {
        if let Some(&task) = self.running.get(&process) {
            self.actors.with_state.insert(process);
            self.actors.users.insert(task);
        }
    }

    /// The worker's task could not be repeated from now on, unless it has been misled and will be anyway.
    pub fn note_state(&mut self, worker: OwnerId) {
        if self.running.contains_key(&worker) && !self.may_hold_fallback(worker) {
            self.actors.with_state.insert(worker);
            self.actors.unrepeatable.insert(self.running[&worker]);
        }
    }

    /// Whether a run of the task may have had state. Word of a descendant's use of an actor may or may not have reached it.
    pub(super) fn may_have_had_state(&self, task: TaskId) -> bool {
        let descends =
            |&user: &TaskId| self.call_of(user).is_some_and(|it| self.ancestors(it).any(|it| it.id == task));
        self.actors.users.contains(&task)
            || self.actors.unrepeatable.contains(&task)
            || self.actors.users.iter().any(descends)
    }

    pub(super) fn has_used_actors(&self, task: TaskId) -> bool {
        self.actors.users.contains(&task) && self.call_of(task).is_some_and(|call| call.runs.get() == 1)
    }

    pub fn name_granted(&mut self, actor: ActorId) {
        self.actors.granted.insert(actor);
    }

    pub fn asked_to_kill(&mut self, actor: ActorId) {
        self.actors.kills.push(actor);
    }

    /// The process has found or called the actor.
    pub fn reached_actor(&mut self, actor: ActorId, process: OwnerId) {
        let root = |task| self.call_of(task).map(|call| self.ancestors(call).last().unwrap_or(call).id);
        if self.running.get(&process).and_then(|&task| root(task)) != root(actor) {
            self.actors.shared.insert(actor);
        }
    }

    /// Such an actor does not end with the attempt that created it.
    pub(super) fn is_shared_actor(&self, task: TaskId) -> bool {
        self.actors.shared.contains(&task)
    }

    /// The worker has begun a task, which may be a life.
    pub fn check_life_begins(&mut self, call: &Call, worker: OwnerId, env: &mut Env) -> Checked {
        self.actors.with_state.remove(&worker);
        if !call.is_life() {
            return Ok(());
        }
        self.actors.lives.insert(worker, call.id);
        self.used_actors(worker);
        let has_served = self.servers_of(call).next().is_some();
        env.coverage.count(if has_served { "actor: restarted" } else { "actor: started" });
        self.check_is_built_alone(call, worker, env)
    }

    pub fn call_started(&mut self, task: TaskId, worker: OwnerId, env: &mut Env) -> Checked<Rc<Call>> {
        let call = self.call_of(task).expect("only what was submitted runs").clone();
        self.actors.servers.insert(worker);
        self.check_may_start(&call, worker, env)?;
        self.check_call_has_no_fallback(&call)?;
        env.coverage.count(if call.runs.get() == 0 { "call: run" } else { "call: run again" });
        call.runs.set(call.runs.get() + 1);
        call.attempts.borrow_mut().runs.push(Run::new(worker, call.submitted, None, env.now()));
        self.actors.running.push((worker, task));
        self.history.life_mut(worker).ran.push(task);
        self.note_late_inputs(worker, &call, env);
        Ok(call)
    }

    pub fn call_ended(&mut self, task: TaskId, worker: OwnerId, ending: &Ending, now: Time) {
        self.actors.running.retain(|&it| it != (worker, task));
        self.update_run(task, worker, |run| (run.ended, run.has_finished) = (Some(now), true));
        self.update(task, |fate| {
            fate.raises += u32::from(matches!(ending, Ending::Raised { .. }));
            fate.found_no_room |= matches!(ending, Ending::NoRoom(_));
        });
        self.ended_since_audit.push(task);
        self.active_at = now;
    }

    pub(super) fn end_calls_of(&mut self, process: OwnerId, now: Time) {
        for (_, task) in self.actors.running.extract_if(.., |it| it.0 == process).collect::<Vec<_>>() {
            self.update_run(task, process, |run| run.ended = Some(now));
            self.ended_since_audit.push(task);
        }
    }

    /// The actor's runs that have started a call.
    fn servers_of(&self, life: &Call) -> impl Iterator<Item = Run> {
        let runs = life.attempts.borrow().runs.clone();
        runs.into_iter().filter(|run| self.actors.servers.contains(&run.worker))
    }

    /// The handles of the actors that have processes.
    pub(super) fn running_actors(&self) -> impl Iterator<Item = ResultId> {
        let lives = self.running.iter().filter(|(process, _)| self.actors.is_actor(**process));
        lives.map(|(_, life)| life.first_output())
    }
}
