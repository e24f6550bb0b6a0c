# backup-1: a backup that had become the only attempt was killed with an ordinary worker

**Found by** the simulator, in seed 37 with `--accounts`, once other fixes had changed that seed's timing.

**How it showed.** A straggler failed while its backup was queued. The backup ran in an ordinary worker, which was killed when one of its threads submitted a task. Such a worker may own other tasks' handles.

**Cause.** Ending a queued attempt's confinement left it marked as a backup, and a backup may not submit.

**Fix.** `end_confinement` clears both marks.

**Test.** `the_first_seeds_keep_every_promise_with_priorities_and_caps`, which failed without it.
