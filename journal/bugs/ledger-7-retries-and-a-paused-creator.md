# ledger-7: A call with unlimited retries fails while only the actor's creator is paused

A tester of the core found it. Its kind is "other promise" (model-labelled).

**How it showed.** One ordinary fault: the driver of the job that created an actor is paused for over 8 s. Another job then makes its first call in 5 s.
The actor and its node are well, and the call has `max_task_retries=-1`. It fails for good with `ActorUnavailableError`, whose remedy is to "set max_task_retries".

**The promise.** The table in docs/actors.md: a call with a retry left waits, and fails only if the creator's node is silent as well as the actor's.

**The cause.** `tick` in `owner/actors/calls.rs` forgets the address after 5 s, and only the owner can give it again. `watch` denies retries whenever the owner is silent, even a driver in its grace period.

**The fix.** A call with retries that lacks only the actor's address waits for a silent creator for as long as a driver's grace period lasts.

**The test.** See `test_a_call_with_retries_waits_out_a_pause_of_its_actors_creator` in `tests/ray_core/test_actors_among_tasks.py`.
