# generators-1: a lost item fails at once on another kind of platform

**Found by** the simulator, in seeds 29, 57, 783 and 874 with `--generators`. It was not tried on real processes.

**How it showed.** An item's node died, and the generator ran again on another kind of processor, where the item differed. The read raised `UnlikePlatform` at once. A task's result would have been tried on the other kinds, and would have waited 15 s for its own kind to restart. No value was wrong.

**Cause.** Only the path of a task's outputs calls `try_another_platform`. The path of items does not.

**Fix.** An item that differs on another kind rules that kind out, in a rebuild and in a retry, and the attempt is stopped. So a generator that really is random now runs once on each kind, and may wait 15 s, before it fails.

**Test.** The simulator's `a_lost_item_waits_for_its_own_kind_of_platform_to_restart` failed before the fix. `a_retry_waits_for_the_kind_of_platform_that_made_its_first_items` covers the retry.
