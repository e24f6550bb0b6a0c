//! Tables that outlive their workers. Every promise holds for one as for a living owner, until it is closed.

use tenure_core::{OwnerId, Time};

use super::Oracle;
use crate::driver_of;
use crate::env::Env;
use crate::violation::Checked;

impl Oracle {
    /// A worker is being killed, and its node keeps its table. Its own handles no longer count.
    pub(super) fn inherited(&mut self, worker: OwnerId, env: &mut Env) {
        env.coverage.count("table: inherited");
        self.history.life_mut(worker).is_inherited = true;
    }

    /// Unless its job or its node may have seemed dead, nobody may still have a use for the table.
    pub fn closed_inherited(&mut self, owner: OwnerId, env: &mut Env) -> Checked {
        let job = driver_of(self.history.life(owner).job.driver());
        let is_cut_short = self.history.has_looked_dead(job) || self.history.has_looked_dead(owner);
        if !is_cut_short {
            self.check_unneeded(owner, env)?;
        }
        env.coverage.count(if is_cut_short {
            "table: closed with its job"
        } else {
            "table: closed once empty"
        });
        self.end_inherited(owner, env.now());
        self.history.life_mut(owner).was_retired = !is_cut_short;
        Ok(())
    }

    pub fn lost_inherited_with_node(&mut self, owner: OwnerId, now: Time) {
        self.end_inherited(owner, now);
        self.history.life_mut(owner).died_with_node = true;
    }

    fn end_inherited(&mut self, owner: OwnerId, now: Time) {
        let life = self.history.life_mut(owner);
        (life.died, life.mourned, life.table_closed) = (Some(now), Some(now), Some(now));
    }
}
