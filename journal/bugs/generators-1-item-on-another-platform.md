# generators-1: a lost item fails at once on another kind of platform

**Found by** the simulator, in seeds 29, 57, 783 and 874 with `--generators`. It was not tried on real processes.

**How it showed.** An item's node died, and the generator ran again on another kind of processor, where the item differed. The read raised `UnlikePlatform` at once. A task's result would have been tried on the other kinds, and would have waited 15 s for its own kind to restart. No value was wrong.

**Cause.** Only the path of a task's outputs calls `try_another_platform`. The path of items does not.

**Test.** The simulator's `a_lost_item_waits_for_its_own_kind_of_platform_to_restart` is expected to panic. Seeds 29 and 57 are left out of the first seeds with generators until this is fixed.
