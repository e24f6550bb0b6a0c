# record-4: An actor's fallback for a paused driver became its answer

Found by a tester who checked a record of requests against the promises. A method read its driver's handle during a pause of 12 s. Its fallback of -1 became the answer, or its error became final.

**Cause.** Doubts belong to a slot. An actor has one slot for life, so nothing judged its calls.

**Fix.** There are two parts.

- An actor's read never gives up on its own job's driver, since what the actor makes of the error cannot be undone. If that driver does not return, the actor ends with its job.
- Any other failure that may pass is still shown in time, for promise 4. `actors/disturbances.rs` records which call began the read. That call's answer and items count only if it later reads all that it missed.
  With a retry it waits for the cause to pass and runs again in its place. Otherwise it fails with the error that it caught.

The review proposed judging calls in the node. The node cannot tell which of an async actor's calls made a read, so it would have had to void them all. And a call that its caller sent again would run after later ones.
Making every read wait was rejected too, since one dead client would hold up a shared actor.

An actor can still store a fallback in its state, for another job's silent driver. Only killing it would undo that.

**Cost.** A call that waits to run again holds up a plain actor for up to two minutes. A failed read on a thread or in a background task disturbs every call that is running.

**Tests.** `test_an_actors_read_of_its_drivers_handle_outlasts_a_pause_of_12_s`, `test_a_fallback_for_another_jobs_paused_driver_is_no_answer`.
