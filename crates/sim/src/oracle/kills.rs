//! No worker is ended without a reason, and the results that it owns outlast it for as long as its job may.

use std::time::Duration;

use tenure_core::timing::HICCUP;
use tenure_core::{BackupRule, NodeId, OwnerId, ResultId, TaskId};

use super::{Call, Exemption, Oracle};
use crate::driver_of;
use crate::env::Env;
use crate::process::Death;
use crate::shell::{Machines, Transfers};
use crate::troubles::{Site, Trouble};
use crate::violation::{Checked, ensure};

/// A node kills a worker for a freed result of that same node within this long of the worker's hold.
const LOCAL_REFUSAL: Duration = Duration::from_secs(1);

impl Oracle {
    /// Its node has decided to kill a worker. The reason must concern this worker, whatever else has gone
    /// wrong.
    pub fn killed(
        &mut self,
        worker: OwnerId,
        death: Death,
        machines: &Machines,
        transfers: &Transfers,
        env: &mut Env,
    ) -> Checked {
        if !self.history.is_dead(worker) {
            let as_actor = self.is_actor_to_end(worker, env).then_some(Exemption::ActorEnded);
            let exemption = as_actor.or_else(|| self.why_killed(worker, death, machines, transfers, env));
            let is_allowed = env.exemptions.grant(exemption, worker);
            let last_task = self.history.life(worker).ran.last().copied();
            ensure!(
                is_allowed,
                NoFalseDeath,
                last_task.map(TaskId::first_output),
                "{worker:?}, which ran this last, is killed for no reason"
            );
        }
        if let Some(task) = self.overran(worker, env) {
            self.update(task, |fate| fate.timeouts += 1);
            self.failed(task, worker, env.now());
        }
        if machines.get(worker.node).is_some_and(|machine| machine.core.has_inherited(worker)) {
            self.inherited(worker, env);
        } else {
            if !self.history.is_dead(worker) && !self.may_drop_table(worker) && !self.is_actor(worker) {
                self.check_unneeded(worker, env)?;
            }
            self.history.life_mut(worker).is_doomed = true;
        }
        Ok(())
    }

    /// The kernel kills a node's workers only if the node has stalled, and so could not spare any.
    pub fn all_killed(&self, node: NodeId, env: &mut Env) -> Checked {
        env.coverage.count("node: its workers killed by the timer");
        let is_paused = env.troubles.end_of(|it| it == Trouble::Paused(Site::Node(node))) > env.ago(HICCUP);
        ensure!(is_paused, NoFalseDeath, None, "{node:?} lets its timer go off");
        Ok(())
    }

    /// A worker ends with its drained node.
    pub fn drained(&mut self, worker: OwnerId, env: &Env) -> Checked {
        self.check_unneeded(worker, env)?;
        self.history.life_mut(worker).is_doomed = true;
        Ok(())
    }

    /// A worker that is merely no longer wanted owns nothing that others hold.
    pub(super) fn check_unneeded(&self, worker: OwnerId, env: &Env) -> Checked {
        let is_lent = |result| self.holds.on(result).iter().any(|hold| hold.process != worker);
        let lent = self.holds.held().find(|&it| it.owner == worker && is_lent(it) && self.is_owed(it, env));
        ensure!(lent.is_none(), NoFalseDeath, lent, "its owner is ended while others hold it");
        Ok(())
    }

    fn why_killed(
        &self,
        worker: OwnerId,
        death: Death,
        machines: &Machines,
        transfers: &Transfers,
        env: &Env,
    ) -> Option<Exemption> {
        let life = self.history.life(worker);
        let is_gone =
            |process: OwnerId| self.history.is_dead(process) || self.was_outlawed(process, life.born);
        // The node goes by the first task whose end it has not heard of, and the worker may have gone on
        // since.
        let mut tasks = life.claimed[life.ends_heard..].iter().filter_map(|&task| self.call_of(task));
        let has_limit = |task| {
            self.call_of(task).is_some_and(|call| !call.attempts.borrow().are_rebuilds_on(worker.node))
        };
        let rules = &self.history.rules;
        let is_outranked =
            rules.get(&life.job).is_some_and(|own| rules.values().any(|it| it.priority > own.priority));
        let may_be_evicted =
            |call: &Call| !call.task.needs.named.is_empty() && call.task.backup != BackupRule::Never;
        Exemption::first_of([
            (Exemption::KilledForMemory, death == Death::OutOfMemory),
            (Exemption::Evicted, is_outranked && tasks.clone().any(|call| may_be_evicted(call))),
            (Exemption::FilesChanged, life.has_changed_files),
            (Exemption::NodeDeclaredDead, self.history.outlawed_until(worker.node) >= Some(life.born)),
            (Exemption::DriverGone, is_gone(driver_of(life.job.driver()))),
            (Exemption::ForcedCancel, tasks.clone().any(|call| self.may_be_cancelled_by_force(call))),
            (Exemption::TimeLimit, self.overran(worker, env).is_some_and(has_limit)),
            (
                Exemption::LostRace,
                tasks.clone().any(|call| {
                    call.task.backup != BackupRule::Never
                        && self.may_have_lost_race(call, worker, machines, env)
                }),
            ),
            (
                Exemption::WorkerFrozen,
                machines.get(worker.node).is_some_and(|it| {
                    it.is_frozen(worker.process, env.now()) || it.has_stalled(worker.process, env.now())
                }) && tasks.clone().all(|call| call.task.backup != BackupRule::Never),
            ),
            (Exemption::OrphanedTask, tasks.clone().any(|call| is_gone(call.id.owner))),
            (
                Exemption::LeaseEnded,
                machines.get(worker.node).is_some_and(|it| it.all_killed_at >= Some(life.born))
                    || tasks.clone().any(|call| self.may_have_lost_lease(call, worker.node, env)),
            ),
            (
                Exemption::GeneratorStopped,
                tasks.clone().any(|call| self.may_stop_generator(call, worker, transfers, env)),
            ),
            (Exemption::AttemptGivenUp, tasks.any(|call| self.may_be_given_up(call, worker, env))),
        ])
        .or_else(|| self.why_refused(worker, machines, env))
    }

    /// The task that the worker's node takes it to be running, if that has reached its time limit. The node may have
    /// decided before or after the ends that it has heard since its last effects.
    fn overran(&self, worker: OwnerId, env: &Env) -> Option<TaskId> {
        let life = self.history.life(worker);
        let just_heard = self.done_since_poll.iter().filter(|&&it| it == worker).count();
        let ends_heard = life.unheard_dones.iter().take(just_heard).chain([&life.ends_heard]);
        ends_heard.filter_map(|&ends| life.claimed.get(ends).copied()).find(|&task| {
            let limit = self.call_of(task).and_then(|call| call.task.timeout);
            limit.zip(life.started_at.get(&task)).is_some_and(|(limit, &at)| env.now() - at >= limit)
        })
    }

    /// Why one of the worker's holds, which has been refused, may have come too late.
    fn why_refused(&self, worker: OwnerId, machines: &Machines, env: &Env) -> Option<Exemption> {
        let is_refused = |result: ResultId| match result.owner.node == worker.node {
            true => {
                !machines.is_held(result)
                    && self.holds.held_since(env.ago(LOCAL_REFUSAL)).any(|it| it == result)
            }
            false => self.refusals.contains(&(worker.node, result)),
        };
        let mut refused = self.holds.ever_by(worker).filter(|&(result, _)| is_refused(result));
        refused.find_map(|(result, hold)| self.why_unlisted(result, hold, env))
    }
}
