//! Which calls may start: each at most once, in its caller's order, never after a call of a later attempt, and only in the one
//! process that has its actor's name.

use rustc_hash::FxHashMap;
use tenure_core::{ActorId, OwnerId, TaskId, Time};

use crate::env::Env;
use crate::oracle::attempts::Run;
use crate::oracle::{Call, Oracle};
use crate::violation::{Checked, ensure};

/// A process, and the run that it was in. The calls of a worker's separate tasks have no order among them.
type Caller = (OwnerId, Option<(TaskId, usize)>);

#[derive(Default)]
pub(super) struct Order {
    /// The latest call of each caller that each process has started.
    in_process: FxHashMap<(OwnerId, Caller), TaskId>,
    /// The same for each actor over all its restarts, among the calls that have no retries.
    in_actor: FxHashMap<(ActorId, Caller), TaskId>,
    /// For each process, the latest run of each task for which it has started a call.
    latest_runs: FxHashMap<(OwnerId, TaskId), usize>,
}

fn run_of(call: &Call, number: usize) -> Run {
    call.attempts.borrow().runs[number]
}

impl Oracle {
    pub(super) fn check_may_start(&mut self, call: &Call, worker: OwnerId, env: &mut Env) -> Checked {
        let (actor, result) = (self.actors.lives[&worker], call.id.first_output());
        ensure!(call.actor() == Some(actor), CallsInOrder, result, "it has reached {actor:?}");
        let life = self.call_of(actor).expect("it runs").clone();
        let servers = self.servers_of(&life).count() as u32;
        // Each earlier process has needed a restart to be left, and has used it unless its node was draining.
        let had_notice = |run: &Run| {
            self.history
                .drained
                .get(&run.worker.node)
                .is_some_and(|&at| run.ended.is_none_or(|end| at <= end))
        };
        let needed = self
            .servers_of(&life)
            .take(servers.saturating_sub(2) as usize)
            .filter(|run| !had_notice(run))
            .count() as u32
            + u32::from(servers > 1);
        let may_serve = life.task.max_retries.is_none_or(|most| needed <= most);
        ensure!(may_serve, CallsInOrder, result, "{actor:?} has served in {servers} processes");
        if let Some(last) = call.last_run() {
            let has_retry = call.task.max_retries.is_none_or(|most| call.runs.get() <= most);
            // Only a driver outlives the verdict that has dropped its answer.
            let was_dropped = self.history.outlawed_until(call.id.owner.node) >= Some(call.submitted);
            let may_repeat = has_retry && (last.worker != worker || was_dropped);
            ensure!(may_repeat, CallsInOrder, result, "it runs in {worker:?} after {last:?}");
        }
        let caller = (call.id.owner, call.parent.map(|parent| (parent, call.parents_run)));
        let latest = self.actors.order.in_process.insert((worker, caller), call.id);
        ensure!(latest <= Some(call.id), CallsInOrder, result, "it runs after {latest:?} in {worker:?}");
        if call.task.max_retries == Some(0) {
            let latest = self.actors.order.in_actor.insert((actor, caller), call.id);
            ensure!(
                latest < Some(call.id),
                CallsInOrder,
                result,
                "it runs after {latest:?}, across a restart"
            );
        }
        let other = self.namesakes(&life).find(|(_, run)| self.actors.servers.contains(&run.worker));
        let other = other.map(|(_, run)| run.worker);
        ensure!(other.is_none(), OneActorForAName, result, "it runs in {worker:?}, while {other:?} serves");
        self.check_order_of_attempts(call, worker, env)
    }

    /// The other actors of its name that have processes.
    fn namesakes<'a>(&'a self, life: &'a Call) -> impl Iterator<Item = (&'a Call, Run)> {
        let is_namesake = |other: &&Call| {
            let name = life.name().filter(|name| name.is_shared() || other.job == life.job);
            other.id != life.id && name.is_some() && other.name() == name
        };
        let others = self.running_actors().filter_map(|it| self.call(it)).map(|it| &**it).filter(is_namesake);
        others.filter_map(|other| Some((other, other.last_run()?)))
    }

    /// A constructor may run beside another actor of its name only if one of the two has lost that name unawares, to a verdict
    /// since its own creation. That one takes no call.
    pub(super) fn check_is_built_alone(&self, life: &Call, worker: OwnerId, env: &mut Env) -> Checked {
        let is_shared = life.name().is_some_and(|name| name.is_shared());
        for (other, run) in self.namesakes(life) {
            let is_building = !self.actors.servers.contains(&run.worker);
            let is_apart = is_shared && (self.has_lapsed(life) || (is_building && self.has_lapsed(other)));
            ensure!(
                is_apart,
                OneActorForAName,
                life.id.first_output(),
                "{worker:?} starts beside {:?}",
                run.worker
            );
        }
        let is_forerunner = |other: &Call| other.id != life.id && other.name() == life.name();
        let mut forerunners = self.calls.iter().filter(|it| life.name().is_some() && is_forerunner(it));
        env.coverage.add("actor: name passed on", forerunners.any(|it| it.runs.get() > 0).into());
        Ok(())
    }

    /// Whether the node of the actor's owner, or its job's driver, has had a verdict since the actor was created.
    pub(super) fn has_lapsed(&self, life: &Call) -> bool {
        [life.id.owner.node, life.job.driver()].iter().any(|&node| self.has_had_verdict(node, life.submitted))
    }

    /// Whether the node has had a verdict since then, or was still under one.
    pub(super) fn has_had_verdict(&self, node: tenure_core::NodeId, since: Time) -> bool {
        self.history.declared_at(node).max(self.history.outlawed_until(node)) >= Some(since)
    }

    /// The run that submitted the task or made the call. Only for an actor's process is that a life.
    fn maker(&self, call: &Call) -> Option<(&Call, usize)> {
        let Some(&life) = self.actors.lives.get(&call.id.owner) else {
            return Some((self.call_of(call.parent?)?, call.parents_run));
        };
        let life = self.call_of(life)?;
        Some((life, life.attempts.borrow().runs.iter().rposition(|run| run.worker == call.id.owner)?))
    }

    /// No call starts after one of a later attempt of any of its ancestors, unless it rightly outlives that ancestor.
    fn check_order_of_attempts(&mut self, call: &Call, worker: OwnerId, env: &mut Env) -> Checked {
        let line: Vec<_> = std::iter::successors(self.maker(call), |&(call, _)| self.maker(call)).collect();
        let mut latest_runs = Vec::new();
        for (depth, &(task, number)) in line.iter().enumerate() {
            let latest = self.actors.order.latest_runs.get(&(worker, task.id)).copied().unwrap_or(number);
            ensure!(
                number >= latest || self.outlives(&line[..=depth], run_of(task, latest).began),
                CallsOfLaterAttempts,
                call.id.first_output(),
                "it descends from run {number} of {:?}, and starts after a call of run {latest}",
                task.id
            );
            env.coverage.add("call: of a later attempt", (number > latest).into());
            latest_runs.push(((worker, task.id), number.max(latest)));
        }
        self.actors.order.latest_runs.extend(latest_runs);
        Ok(())
    }

    /// Whether the first of these runs may make calls beside the run that replaced the last. Each was made by the next.
    fn outlives(&self, line: &[(&Call, usize)], replaced: Time) -> bool {
        let runs: Vec<_> =
            line.iter().map(|&(call, number)| (call.is_life(), run_of(call, number))).collect();
        let Some(((is_life, last), below @ [_, ..])) = runs.split_last() else { return false };
        // The tasks that an attempt has submitted run at least once if it has raised or returned.
        let has_counted = !is_life && last.was_heard;
        // So do those of an actor's task that has finished, and those of an actor that was only no longer needed.
        let has_left_actor = |pair: &[(bool, Run)]| match *pair {
            [(false, task), (true, life)] => task.has_finished || self.history.life(life.worker).is_inherited,
            _ => false,
        };
        // An actor that others share outlives its creator's attempt.
        let is_shared = |(is_life, run): &(bool, Run)| *is_life && run.ended.is_none_or(|at| at > replaced);
        has_counted || runs.windows(2).any(has_left_actor) || (!is_life && below.iter().any(is_shared))
    }
}
