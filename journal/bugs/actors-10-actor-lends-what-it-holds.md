# actors-10: an actor that waits loses its CPU or licence

**Found by** a tester of actors.

**How it showed.** New actors took the CPU of an actor that was waiting, and still had it 15 s later. An async actor's licence went to a task while another of its calls was at work.

**Cause**, as the tester gave it. `runner/lending.rs` takes an actor with any unfinished read for a blocked task, whose resources may be lent.

**Test.** `tests/ray_core/test_resources_of_actors.py` has `test_actors_keep_their_cpus_from_actors_that_do_not_fit` and `test_an_async_actor_keeps_its_licence_from_a_task_that_it_does_not_wait_for`. [Another page](actors-10-loans-of-an-actor.md) has the fix.
