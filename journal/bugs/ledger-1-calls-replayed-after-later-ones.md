# ledger-1: A paused caller's calls run again after its later ones

A tester of the core found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** One ordinary fault: a driver that calls another job's actor, with `max_task_retries`, is paused for over 19 s.
The actor never dies, but the calls that were unanswered run a second time in the same process, after later calls. The driver wrote "old" and then "new", and the second write was confirmed. The actor ended with "old", "new", "old", and no call raised. An actor that runs one call at a time recorded 0, 1, 2, 0, 1, 2.

**The promise.** One process's calls start in the order in which they were made, retries included. A pause "costs time, never a right answer".

**The cause.** At its own verdict, `part_calls_from` in `node/actors.rs` ends each call with no outcome. `on_unfinished` in `owner/actors/answers.rs` then retries it, though the epoch is the same. `fetch_again` in that file refuses just this, because "a second run would come after later calls".

**The fix.** The actor's host remembers the latest call of each driver's that the process has had, and refuses to repeat an earlier one. That call fails with `ActorUnavailableError`. Calls that never reached the process still run.
A first fix kept that note in the caller, which knew only of the calls that had been answered. It still allowed 0, 1, 2, 0, 1, 2.
The cost is that such a call fails even if it is safe to repeat. The simulation of actors now checks the order of repeated calls too.

**The test.** See `test_a_call_does_not_run_again_after_a_later_one_in_the_same_process` in `tests/ray_core/test_actors_among_tasks.py`.
