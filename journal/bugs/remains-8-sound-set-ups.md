# remains-8: a set-up that locks a file or uses `tenure.output` is refused

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** Both raised `StateError`.

**Cause.** The guard of [user-7](user-7-set-up-empties-the-log.md) took them for harm.

**Fix.** It allows `tenure.output`, and the opening of an empty file that is not a log.

**Test.** The tester's cases with this id.
