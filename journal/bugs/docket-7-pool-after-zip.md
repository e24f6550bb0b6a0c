# docket-7: A map that `zip` had read hid a pool's later results

A tester of the core found it.

**How it showed.** `has_next` was false though another thread had submitted calls. It was a regression.

**The cause.** A thread's map was forgotten only when it was asked for its end, which `zip` does not do.

**The fix.** Reads pass over a map that has nothing left, and so do submissions once its iterator has gone.

**The test.** See `tests/ray_core/test_pools_after_unfinished_maps.py`.
