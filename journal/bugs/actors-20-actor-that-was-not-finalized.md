# actors-20: An async actor with a background task was not finalized

Found by a tester of actors. Its file was left empty.

**Cause.** The loop's tasks still referred to the object.

**Fix.** After `__ray_shutdown__`, the loop's tasks are cancelled and have 2 s to end. If a thread or a global still refers to the object then, its `__del__` is called directly. No call answers once that has begun.

**Tests.** `test_del_runs_in_an_async_actor_that_has_a_background_task`, `test_del_runs_in_an_actor_that_a_thread_refers_to`.
