# seed-1435: the oracle took a retry's wait for starvation

Found by the simulator, after the fix of [tally-4](tally-4-wait-fixes-what-it-left-out.md) had shifted its timings.

**How it showed.** A task raised while its grandchildren ran on a slow node. Its retry waited for them for over 5 s, beside an idle node.

**Cause.** That wait of up to 20 s is intended, and the guarantees state it, but the oracle did not know of it.

**Fix.** The exception `TaskAwaitsChildren` allows it, for that long and only while a descendant is unfinished or has just ended. The core is unchanged.

**Test.** The seed is among those of `make test-sim`.
