# known-52: `pickle.loads` waits 5 minutes for a dead worker

Found by reading, in the work on [T11](T11-vouching-for-ever.md).

**How it showed.** A worker died on a node that the head could reach and the loader could not. A read failed within seconds, but a load of its name waited for the cut to end.

**Cause.** The head's word of that death went only to the questions of reads, and not to the holds that loads wait for.

**Fix.** It ends those waits too, as a silent lender does. It costs nothing.

**Test.** The simulator's `a_load_that_cannot_reach_a_live_node_hears_in_time_that_a_worker_there_has_died`.

The same row recorded that a pool's `shutdown` waits for a head if its node is dead. Two later tries did not show that, and nothing was changed for it.
