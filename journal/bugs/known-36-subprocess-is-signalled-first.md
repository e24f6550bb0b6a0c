# known-36: half a subprocess's output counts if a shutdown reaches the node late

**Found by** a review of [W151](W151-subprocesses-in-a-shutdown.md).

**How it showed.** A subprocess was terminated, its task ignored the status and returned, and the node was signalled 5 s later.

**Cause.** An outcome was refused only if the node had been signalled already.

**Fix.** A worker sees the statuses that `subprocess`, `os.system` and `os.waitpid` get. If one shows a SIGTERM or SIGHUP that the worker did not send, its outcomes and items are held for 10 s.
Any other task with a subprocess is held for 2% of its time, up to 1 s. A status only causes a delay, and the node's own signal still decides. A time limit does not run meanwhile.
A fixed wait of 1 s after every subprocess had been tried, and was undone for its cost.

**Cost.** It is those waits.

**Proof for the rest.** A task runs `solver | cat`. Something outside the task sends the solver SIGTERM, the shell exits with 0, and the task returns what the solver had printed.
In the first history that is the design: a watchdog or a licence server ends every run of the solver in that way, its best answer so far is the result, and no machine ever shuts down.
In the second the signal is the first step of a shutdown, which reaches the node T seconds later. Until then the two are the same in every system call, the sender's included, even to a runtime that traces all descendants.
The first needs that outcome to count, so a runtime accepts it after some time W. With T longer than W, it accepts the second's too. Running the task again does not help: the first history's signal comes in every
attempt, so some attempt must count, and a shutdown that ends the solvers on each machine before any node looks the same. One process would return the same half, with the status 0.

A second reader accepted this as "no runtime is always right". One that traced all descendants could run the task once more elsewhere, and be right when only one machine shuts down.

**Way round:** use `set -o pipefail` and check the status, or signal the node first.

**Test.** `test_half_an_output_does_not_count_if_a_shutdown_reaches_the_node_after_the_task_returns`.
