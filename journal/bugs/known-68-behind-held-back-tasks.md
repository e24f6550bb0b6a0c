# known-68: a task waits behind those that its node holds back

**Found by** the simulator, in seed 28 with `--small-drivers`. The id also covers other waits, which have their own rows.

**How it showed.** A task was queued for 23 s beside an idle node.

**Cause.** A node holds back a submitter's tasks while too many of its results await second copies. They stayed in their job's line, ahead of other submitters' tasks.

**Fix.** The node hands them back after a second, and tells their submitter that it is full.

**Cost.** If no other node has room, each is sent again about once a second.

**Test.** `a_task_that_a_slow_node_holds_back_moves_to_an_idle_one`, in the simulator.
