# core-93: a cancel kills a task that has moved from a silent node

**Found by** the simulator, and then as seams-9 by a review of the core's design, on real processes.

**How it showed.** A cancel without `force` gave the task no `KeyboardInterrupt`.

**Cause.** The end of a run gave up every attempt that had been sent confined, which kills its worker.

**Fix.** A cancel leaves such an attempt to its interrupt. It is given up after 25 s only if its descendants are still confined.

**Test.** `test_a_cancel_interrupts_a_task_that_has_moved_from_a_silent_node`.

**Cost.** None.
