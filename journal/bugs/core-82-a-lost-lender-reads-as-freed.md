# core-82: a worker that always dies after handing over is reported as a freed handle

**Found by** the simulator, in seed 81000910.

**How it showed.** The task failed with `ObjectFreedError`.

**Cause.** A lost lender and a freed handle were one case.

**Fix.** A lost lender has its own case, and the fourth such loss fails the task with `WorkerCrashedError`.

**Test.** The simulator's `always_dies_after_handing_over`.

**Cost.** None.
