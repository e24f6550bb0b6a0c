# attempts-9: a last try waits for ever for a node that an actor fills

**Found by** a tester of attempts and workers.

**How it showed.** After one killed worker, a task with `max_retries=1` waited beside an idle node.

**Cause.** A last try was kept for any untried node that was large enough, whatever held its CPUs.

**Fix.** A runner tells its submitters how much CPU its actors hold, and a node with too little left is not waited for. Nor does a task with a named resource wait for a node whose actors hold any.

**Test.** `test_a_last_try_ends_though_an_actor_fills_the_other_node`.

**One failure that is not explained.** `test_a_last_try_ends_though_an_actor_has_the_other_nodes_licence` timed out once in a developer's checkout. That test came in the same commit as its fix in Rust, so a checkout that had not been rebuilt would fail just so. Nothing shows that this happened.
The one race that reading found is a last try that is sent before word of the actor arrives. `test_a_last_try_ends_though_its_driver_has_not_heard_of_the_actor` aims at it. Each test passed 20 runs of 20 on an overloaded machine.
