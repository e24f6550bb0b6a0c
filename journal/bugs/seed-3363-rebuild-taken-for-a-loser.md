# Seed 3363 with `--writers`: the oracle takes a confined rebuild for a loser

**Found by** the simulator.

**How it showed.** The oracle reported that the child of a confined run that had lost was started after the result had been read.

**Cause.** The run was a rebuild, and its only rival had been handed back. The driver had read the old copy as a cut healed, so nothing had lost. The core was right.

**Fix.** The oracle does not count a run as lost if it was sent after the task had returned, and no outcome has come since.

**Test.** The seed is in `the_first_seeds_keep_every_promise_with_tasks_that_write_files`.
