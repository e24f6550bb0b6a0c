//! Until something goes wrong, a task runs once. And whatever goes wrong elsewhere, a doubted result is not lost.

use tenure_core::timing::HICCUP;
use tenure_core::{BackupRule, ResultId};

use super::{Call, Oracle};
use crate::env::Env;
use crate::plan::{Nature, Pace};
use crate::violation::{Checked, ensure};

impl Oracle {
    /// The task is about to start. Each of its earlier runs must have failed.
    pub fn check_runs_once(&mut self, call: &Call, env: &Env) -> Checked {
        let Pace {
            failed_spawns, broken_transfers, corrupt_transfers, corrupt_spills, changed_files, ..
        } = env.pace;
        let may_fail_in_passing =
            failed_spawns + broken_transfers + corrupt_transfers + corrupt_spills + changed_files > 0.0;
        let runs = &call.attempts.borrow().runs;
        let is_repeat = runs[..runs.len() - 1].iter().any(|run| !run.has_failed);
        // A backup attempt that stays on its owner's node is seen only now.
        let is_local_backup = is_repeat
            && call.task.backup == BackupRule::IfLate
            && runs.iter().any(|run| run.worker.node == call.id.owner.node)
            && runs[..runs.len() - 1].iter().any(|run| run.ended.unwrap_or(env.now()) - run.began >= HICCUP);
        self.history.has_had_mishap |= may_fail_in_passing || is_local_backup;
        let is_calm = !self.history.has_had_mishap && self.history.with_full_disks.is_empty();
        ensure!(
            !(is_calm && is_repeat),
            RunsOnce,
            call.id.first_output(),
            "it runs again, and nothing has gone wrong"
        );
        Ok(())
    }

    /// A rebuild of this result has been refused. If its task is deterministic, the owner's node should have had a copy.
    pub(super) fn check_not_doubted(&self, result: ResultId, call: &Call) -> Checked {
        let is_unverified = |&input: &ResultId| self.call(input).is_some_and(|it| !it.task.verify);
        let is_doubted = call.task.nature == Nature::Doubted
            || (call.task.nature != Nature::Random && call.inputs.iter().any(is_unverified));
        let owner = result.owner.node;
        let has_disk_failed = self.history.with_full_disks.contains_key(&owner)
            || self.results.values().any(|entry| entry.rotten_on.contains(&owner));
        ensure!(!is_doubted || has_disk_failed, DoubtedResultsAreKept, result, "it relied on its recipe");
        Ok(())
    }
}
