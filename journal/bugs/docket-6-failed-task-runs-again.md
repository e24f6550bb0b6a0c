# docket-6: A task showed `ActorUnavailableError`, and then ran again

A tester of the core found it.

**How it showed.** The driver caught the error and submitted the task again. Both ran, and a booking was made twice. It was a regression.

**The cause.** The task's failure was provisional, so it stalled and ran again 10 s later.

**The fix.** The failure is final, as [docket-3](docket-3-repeated-call-is-thrown-away.md) describes.

**The test.** See `tests/ray_core/test_readers_of_unavailable_actors.py`.
