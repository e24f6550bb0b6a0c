# A killed worker's table stays with its node

**The problem.** `cancel(force=True)` kills a worker, and the worker's table went with it. So cancelling one task made
the handles that unrelated, finished tasks had returned read as `OwnerLostError`. Which ones depended on the worker that
the cancelled task happened to get.

**The choice.** The table was never in the worker: its node keeps it, and the process only adds handles and tasks to it.
So when the node kills a worker to stop one task (`Doom::Stopped`), it releases the worker's own handles and goes on
serving the table. Pending tasks run, and lost results are rebuilt. The table is closed once it is empty, or with its
job. No message changed, and no name changes its owner.

It needs one new count. An entry's holds do not say which are the process's own handles, so a worker's table counts those
apart (`owner/creator.rs`). A driver's table never outlives it, and pays nothing.

**Not built.** Sparing workers that own results would make `force` unreliable. Keeping the table after a crash too would
break promise 4, which requires `OwnerLostError` when an owner dies.

**What we got wrong.** The simulator took every call of such a worker to be owed a run, and seed 299 failed: the worker
had sent a call after its node had decided to kill it. No handle to that result can have left the worker, so the oracle
now requires a run only of the calls that the node took in.
