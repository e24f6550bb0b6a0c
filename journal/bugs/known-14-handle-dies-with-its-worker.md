# known-14: a handle that a task has made dies with its worker (open)

**Found by** a review of the documents' limits.

**How it shows.** A task returns the handle of a `put` or of a child, and its worker or its node then dies. Reads raise `OwnerLostError`.

**Why it is open.** The process that creates a handle owns it, and promise 4 says that reads fail when the owner dies. Only that process has the handle's holders and its recipe.
So the promises allow this loss, and ending it would take another model, in which ownership moves. That was not tried.

**Test.** `test_a_handle_that_a_task_has_returned_outlives_the_tasks_worker` is expected to fail.
