# known-68: a task waits behind those that its node holds back (open)

**Found by** the simulator, in seed 28 with `--small-drivers`. The id also covers other waits, which have their own rows.

**How it showed.** A task was queued for 23 s beside an idle node.

**Cause.** A node holds back a submitter's tasks while too many of its results await second copies. They stayed in their job's line, ahead of other submitters' tasks.

**A try that was undone.** In [a patch](../patches/known-68-hand-back-held-tasks.patch), the node hands them back after a second, and tells their submitter that it is full. That seed passed, with 999 others of its kind. But `a_runner_starts_no_task_while_its_outputs_await_their_copies` then had a task run again. The cause of that was not traced.

**Test.** `a_task_that_a_slow_node_holds_back_moves_to_an_idle_one`, in the simulator, is expected to panic.
