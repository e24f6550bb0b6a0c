# docket-4: No task could handle another's call that a fault had failed

A tester of the core found it.

**How it showed.** A driver's call failed in a slow restart. A task or a method that caught its error failed too, though the actor was back. It was a regression.

**The cause.** Every reader was treated as if it could make the call again.

**The fix.** Anybody may handle the failure of a driver's call. [docket-3](docket-3-repeated-call-is-thrown-away.md) has the rule for other calls.

**The test.** See `tests/ray_core/test_readers_of_unavailable_actors.py`.
