# witness-6: a parent's rebuild gives its children other random numbers

**Found by** a tester of the core under faults.

**How it showed.** A task submitted children that draw, from a thread pool or from the items of a batch. After its node died, reads raised `NondeterministicTaskError`.

**Cause.** A child's stream follows from its place among its parent's calls, which depends on the order of threads and on how a part is split.

**Fix.** A child reports that it has drawn, and the results of its parent's worker are then kept. [The design](../attempts-that-cannot-count.md) says why the numbering was not changed instead.

**Test.** `test_a_task_whose_threads_submit_children_that_draw_survives_its_node` and `test_a_batch_whose_items_submit_children_that_draw_survives_its_node`.

**Cost.** Every later result of that worker gets a second copy, even if the parent's calls have a fixed order.
