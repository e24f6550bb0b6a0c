//! Tables that outlive their workers. Every promise holds for one as for a living owner, until it is closed.

use tenure_core::timing::DORMANCY;
use tenure_core::timing::HICCUP;
use tenure_core::{OwnerId, ResultId, Time};

use super::Oracle;
use crate::driver_of;
use crate::env::Env;
use crate::violation::Checked;

impl Oracle {
    /// A worker is being killed, or retires after it has declined a task, and its node keeps its table. Its own handles no
    /// longer count.
    pub fn inherited(&mut self, worker: OwnerId, env: &mut Env) {
        env.coverage.count("table: inherited");
        let life = self.history.life_mut(worker);
        // The node decided this before it heard of the worker's exit, even if that came ahead of its effects.
        life.is_inherited = true;
        life.mourned.take_if(|at| env.now() - *at < HICCUP);
    }

    /// Whether the result went with a worker that was killed for a freed handle, because it was made with that handle.
    pub(super) fn is_disowned(&self, result: ResultId) -> bool {
        let Some(entry) = self.results.get(&result) else { return false };
        let given = entry.call.iter().flat_map(|call| call.handles());
        let inside = entry.values.iter().flat_map(|value| value.inner.iter().copied());
        let is_refused = |handle: ResultId| {
            self.refusals.contains(&(result.owner.node, handle)) && !self.history.is_dead(handle.owner)
        };
        self.history.life(result.owner).is_inherited && given.chain(inside).any(is_refused)
    }

    /// Whether the table may have waited for its driver, which had been declared dead.
    pub(super) fn was_suspended(&self, owner: OwnerId) -> bool {
        let life = self.history.life(owner);
        life.is_inherited && self.history.declared_at(life.job.driver()).is_some()
    }

    /// Whether a reader of another job may be told that the owner is lost because the owner's driver is away.
    pub(super) fn may_seem_suspended(&self, owner: OwnerId, reader: OwnerId, env: &Env) -> bool {
        let job = self.history.life(owner).job;
        let driver = driver_of(job.driver());
        self.was_suspended(owner)
            && self.history.life(reader).job != job
            && (self.history.is_dead(driver) || self.may_seem_outlawed(driver, owner, env))
    }

    /// Whether the node may end the table with its worker: the job is over, or the node has been declared dead.
    pub(super) fn may_drop_table(&self, owner: OwnerId) -> bool {
        let life = self.history.life(owner);
        self.history.is_dead(driver_of(life.job.driver()))
            || self.history.outlawed_until(owner.node) >= Some(life.born)
    }

    /// Unless it may be dropped, or its driver has been away for an hour, nobody may still have a use for the table.
    pub fn closed_inherited(&mut self, owner: OwnerId, env: &mut Env) -> Checked {
        let declared = self.history.first_declared_at(self.history.life(owner).job.driver());
        let is_cut_short =
            self.may_drop_table(owner) || declared.is_some_and(|at| env.now() - at >= DORMANCY);
        if !is_cut_short {
            self.check_unneeded(owner, env)?;
        }
        env.coverage.count(if is_cut_short {
            "table: closed with its job"
        } else {
            "table: closed once empty"
        });
        // The tasks of a killed actor are given up with it, though its node keeps its table.
        let is_killed_actor = self.is_actor(owner) && self.history.life(owner).was_killed;
        self.end_inherited(owner, env.now());
        self.history.life_mut(owner).was_retired = !is_cut_short && !is_killed_actor;
        Ok(())
    }

    pub fn lost_inherited_with_node(&mut self, owner: OwnerId, now: Time) {
        self.end_inherited(owner, now);
        let life = self.history.life_mut(owner);
        (life.died_with_node, life.was_retired) = (true, false);
    }

    fn end_inherited(&mut self, owner: OwnerId, now: Time) {
        let life = self.history.life_mut(owner);
        (life.died, life.mourned, life.table_closed) = (Some(now), Some(now), Some(now));
    }
}
