//! A call ends only with its answer or with its actor's process, and that process ends only for a reason.

use std::time::Duration;

use tenure_core::timing::LEASE_WITH_SLACK;
use tenure_core::{ActorEnd, Cause, Failure, OwnerId, Time};

use crate::env::Env;
use crate::is_driver;
use crate::oracle::attempts::Run;
use crate::oracle::{Call, Exemption, Oracle, Read, Value};
use crate::troubles::Site;
use crate::violation::{Checked, ensure};

const FAILS_WITHIN: Duration = Duration::from_secs(10);

/// A driver withdraws a call only if its actor has been out of reach for at least this long.
const LEAST_SILENCE: Duration = Duration::from_secs(6);

impl Oracle {
    fn life_called_by(&self, call: &Call) -> &Call {
        self.call_of(call.actor().expect("it is a call")).expect("it was created")
    }

    /// A call's value is that of its last run.
    pub(in crate::oracle) fn check_is_last_answer(&self, value: &Value) -> Checked {
        let entry = &self.results[&value.result];
        let is_call = entry.call.as_ref().is_some_and(|call| call.actor().is_some());
        let is_last = entry.values.last().is_some_and(|last| last.digest == value.digest);
        ensure!(!is_call || is_last, ReadsRight, value.result, "it is not the answer of its last run");
        Ok(())
    }

    /// Whether what has happened allows this failure of a call or of an actor.
    pub(in crate::oracle) fn may_actor_fail(&self, call: &Call, failure: &Failure, env: &Env) -> bool {
        match failure.cause {
            Cause::ActorDied(ref why) => call.is_life() && self.may_have_died(call, why, env),
            _ if call.actor().is_none() => false,
            Cause::ActorUnavailable { may_have_run } if may_have_run || call.runs.get() == 0 => {
                let is_withdrawn =
                    !may_have_run && is_driver(call.id.owner) && self.was_out_of_reach(call, env);
                let is_damaged = self.results[&failure.result].rotten_on.contains(&failure.node);
                is_withdrawn
                    || self.has_lost_its_process(call, failure)
                    || env.exemptions.grant(is_damaged.then_some(Exemption::OnlyCopyDamaged), failure.result)
            }
            _ => false,
        }
    }

    /// The process that had the call has ended, or a verdict since the call was made has doomed it or dropped its answer.
    fn has_lost_its_process(&self, call: &Call, failure: &Failure) -> bool {
        let life = self.life_called_by(call);
        let had_call = |run: &&Run| match call.last_run() {
            Some(last) if last.worker.node == failure.node => last.worker == run.worker,
            _ => run.worker.node == failure.node,
        };
        let has_ended = |run: &Run| {
            let nodes = [run.worker.node, life.id.owner.node, life.job.driver()];
            run.ended.is_some() || nodes.iter().any(|&node| self.has_had_verdict(node, run.began))
        };
        life.attempts.borrow().runs.iter().filter(had_call).any(has_ended)
            || self.has_had_verdict(call.id.owner.node, call.submitted)
            || self.history.outlawed_until(life.id.owner.node) >= Some(call.submitted)
            || (self.history.is_dead(life.id.owner) && self.history.declared_at(life.id.owner.node).is_some())
    }

    /// Whether the actor may have been silent, or without a process, for long enough. That may have begun before the call was made.
    /// One that has never started has no process while a call to such an actor holds up its arguments.
    fn was_out_of_reach(&self, call: &Call, env: &Env) -> bool {
        let life = self.life_called_by(call);
        let inputs = life.inputs.iter().filter(|_| life.runs.get() == 0).filter_map(|&it| self.call(it));
        let holding_up = inputs.filter(|it| it.actor().is_some()).map(|it| self.life_called_by(it));
        holding_up.chain([life]).any(|life| self.was_life_out_of_reach(life, call, env))
    }

    fn was_life_out_of_reach(&self, life: &Call, call: &Call, env: &Env) -> bool {
        let runs = &life.attempts.borrow().runs;
        let nodes = runs.iter().map(|run| run.worker.node).chain([life.id.owner.node, call.id.owner.node]);
        let sites: Vec<_> = nodes.map(Site::Node).collect();
        let ends = runs.iter().filter_map(|run| run.ended).chain(self.history.life(life.id.owner).died);
        let since = env.ago(env.now() - call.submitted + FAILS_WITHIN);
        let down_for = ends.min().map(|first| env.now() - first).unwrap_or_default();
        down_for + env.troubles.worst_delay(&sites, since, env.now()) >= LEAST_SILENCE
    }

    fn may_have_died(&self, life: &Call, why: &ActorEnd, env: &Env) -> bool {
        let (result, owner) = (life.id.first_output(), life.id.owner);
        match *why {
            ActorEnd::Killed => self.actors.kills.contains(&life.id) || self.may_have_lost_name(life),
            ActorEnd::Unreferenced | ActorEnd::Exited => !self.is_called_for(life, env),
            ActorEnd::OwnerLost => {
                self.history.is_dead(owner)
                    || self.history.life(owner).is_inherited
                    || self.history.life(owner).is_retiring
                    || self.has_lapsed(life)
            }
            ActorEnd::CreatorStopped => self.may_be_cancelled(life) || self.may_have_lost_ancestor(life, env),
            ActorEnd::Crashed { restarts, .. } => {
                let is_over = |run: &&Run| {
                    run.ended.is_some()
                        || self.has_had_verdict(run.worker.node, run.began)
                        || self.has_lapsed(life)
                };
                let deaths = life.attempts.borrow().runs.iter().filter(is_over).count();
                // A kill uses a restart even if the constructor has yet to start.
                let kills = self.actors.kills.iter().filter(|&&it| it == life.id).count();
                life.task.max_retries == Some(restarts) && deaths + kills > restarts as usize
            }
            ActorEnd::Raised(_) => self
                .lineage(result)
                .into_iter()
                .filter_map(|it| self.call(it))
                .any(|it| self.raises(it) > 0 || it.fate.get().file_changes > 0),
            ActorEnd::NoArguments => !life.inputs.is_empty() || life.fate.get().found_no_room,
            ActorEnd::NoWorker => self.may_have_had_no_worker(life),
            ActorEnd::Unschedulable => false,
        }
    }

    /// An actor whose name has lapsed is killed if another has taken that.
    fn may_have_lost_name(&self, life: &Call) -> bool {
        let is_rival = |other: &Call| other.id != life.id && other.name() == life.name();
        life.name().is_some_and(|name| name.is_shared())
            && self.has_lapsed(life)
            && self.calls.iter().any(|other| is_rival(other))
    }

    /// Whether the protocol must honour a handle of the actor.
    fn is_called_for(&self, life: &Call, env: &Env) -> bool {
        self.is_owed(life.id.first_output(), env)
    }

    /// Whether the worker is an actor that its owner has reason to end. It has the reasons of any task's worker besides.
    pub(in crate::oracle) fn is_actor_to_end(&self, worker: OwnerId, env: &Env) -> bool {
        let Some(life) = self.actors.lives.get(&worker).and_then(|&life| self.call_of(life)) else {
            return false;
        };
        let ends = [ActorEnd::Killed, ActorEnd::Unreferenced, ActorEnd::OwnerLost, ActorEnd::CreatorStopped];
        let is_moving = self.history.life(worker).is_retiring
            && self.history.drained.contains_key(&worker.node)
            && life.task.max_retries != Some(0);
        is_moving
            || life.last_run().is_some_and(|run| run.ended.is_some())
            || ends.iter().any(|why| self.may_have_died(life, why, env))
    }

    /// At the end: a call need not run if its actor has ended, nor an actor that nobody holds, nor what needs either.
    pub(in crate::oracle) fn may_await_dead_actor(&self, call: &Call) -> bool {
        let lineage = self.lineage(call.id.first_output());
        let has_failed = |it: &Call| {
            let last_ended = it.last_run().and_then(|run| run.ended);
            it.is_life()
                && (it.id == call.id
                    || it.runs.get() != 1
                    || self.actors.kills.contains(&it.id)
                    || last_ended.is_some() && self.history.has_had_mishap)
        };
        lineage.into_iter().filter_map(|it| self.call(it)).any(|it| has_failed(it))
    }

    /// A driver hears of a call to a dead actor within 10 s. A worker's call that has run ends then too, or with no head when
    /// the actor's lease does.
    pub(in crate::oracle) fn check_hears_of_death(&self, reader: OwnerId, read: &Read, env: &Env) -> Checked {
        let calls = read.results.iter().filter_map(|&result| self.call(result));
        for call in
            calls.filter(|it| it.actor().is_some() && it.id.owner == reader && it.task.max_retries == Some(0))
        {
            let life = self.life_called_by(call);
            let lost_run = call.last_run().filter(|run| !run.has_finished).and_then(|run| run.ended);
            let is_unsent = is_driver(reader) && call.runs.get() == 0 && call.inputs.is_empty();
            let down = life.last_run().filter(|run| is_unsent && self.actors.servers.contains(&run.worker));
            let Some(died) = lost_run.or(down.and_then(|run| run.ended)) else { continue };
            let owner = life.id.owner.node;
            let host = call.last_run().or(down).expect("one has ended").worker.node;
            let late_until = env
                .troubles
                .late_until(reader.node)
                .max(self.history.outlawed_until(reader.node).unwrap_or_default());
            let since = died.max(read.asked).max(late_until);
            let headless_until = env.troubles.hindered_until(&[Site::Head, Site::Node(reader.node)]);
            let headless_until = headless_until.max(env.troubles.minority_until());
            let due = if is_driver(reader) {
                // It waits while it hears nobody, since it may be the one that is cut off.
                since.max(headless_until.min(self.nodes_silent_until(reader, env)))
            } else {
                // With no head, only the owner can say that the lease has ended.
                let by_owner = match self.history.stopped.contains_key(&owner) {
                    true => headless_until,
                    false => since.max(env.troubles.late_until(owner)) + LEASE_WITH_SLACK,
                };
                since.max(env.troubles.late_until(host)).max(headless_until.min(by_owner))
            };
            let waited = env.now() - since;
            ensure!(
                env.now() <= due + FAILS_WITHIN,
                CallsEndInTime,
                call.id.first_output(),
                "{reader:?} has waited {waited:?} for a dead actor"
            );
        }
        Ok(())
    }

    /// With no head, a driver may have nobody else to hear while any other node is out of reach.
    fn nodes_silent_until(&self, driver: OwnerId, env: &Env) -> Time {
        let others = self.history.slots.keys().filter(|&&node| node != driver.node);
        let silent_until = |node| match self.history.stopped.contains_key(node) {
            true => env.now(),
            false => env.troubles.late_until(*node),
        };
        others.map(silent_until).max().unwrap_or_default()
    }
}
