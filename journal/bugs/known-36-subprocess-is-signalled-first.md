# known-36: half a subprocess's output counts if a shutdown reaches the node late

**Found by** a review of [W151](W151-subprocesses-in-a-shutdown.md).

**How it showed.** A subprocess was terminated, its task ignored the status and returned, and the node was signalled 5 s later.

**Cause.** An outcome was refused only if the node had been signalled already.

**Fix.** A worker sees the statuses that `subprocess`, `os.system` and `os.waitpid` get. If one shows a SIGTERM or SIGHUP that the worker did not send, its outcomes and items are held for 10 s.
Any other task with a subprocess is held for 2% of its time, up to 1 s. A status only causes a delay, and the node's own signal still decides. A time limit does not run meanwhile.
A fixed wait of 1 s after every subprocess had been tried, and was undone for its cost.

**Cost.** It is those waits.

**Why the rest has no fix.** The outcome is read before the node has any sign of a shutdown, and that sign may come after any fixed wait. Even a record of every descendant's death would not help, since `timeout 5 solver | cat` ends its solver with the same signal in a sound task. One process would return the same half.

**Test.** `test_half_an_output_does_not_count_if_a_shutdown_reaches_the_node_after_the_task_returns`.
