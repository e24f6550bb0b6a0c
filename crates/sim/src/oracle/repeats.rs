//! Until something goes wrong, a task runs once.

use tenure_core::BackupRule;
use tenure_core::timing::HICCUP;

use super::{Call, Oracle};
use crate::env::Env;
use crate::plan::Pace;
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
            && call.task.backup != BackupRule::Never
            && runs.iter().any(|run| run.is_backup && run.worker.node == call.id.owner.node)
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
}
