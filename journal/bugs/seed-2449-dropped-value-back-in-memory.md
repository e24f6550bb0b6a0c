# seed-2449: a dropped value comes back into shared memory

**Found by** the simulator, in CI's 4,000 seeds.

**How it showed.** A driver's shared memory had a doubted value 43 s after its last handle had gone. The promise is 30 s.

**Cause.** Since [dropped values are looked after like held ones](../copies-on-two-machines.md), an owner that was short of room fetches them too once it can, which may be at any time.
The new copy then waited 3 s for its move to disk, as if the value had only just been dropped.

**Fix.** A second copy that reaches its owner's node while nothing holds the value starts for the disk at once. Not fetching such values would also have passed, but they would then not outlive every other node.

**Cost.** Such a value is written to disk even if its recipes go within those 3 s. This was not measured.

**Test.** `a_dropped_value_that_is_fetched_late_does_not_stay_in_shared_memory`.
