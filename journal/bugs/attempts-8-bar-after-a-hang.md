# attempts-8: a task that was stopped as hung never runs again

**Found by** a tester of attempts and workers.

**How it showed.** A task that waited for 28 s was stopped. An actor filled the other node, so it waited beside an idle one.

**Cause.** A task avoided a node on which it had hung for ever.

**Fix.** It avoids that node for a minute, as its job does. Back there, it has the longer limit of a second attempt, so a node that really hangs can cost it 10 minutes.

**Test.** `test_a_task_that_waits_for_28_s_finishes_though_an_actor_fills_the_other_node`.
