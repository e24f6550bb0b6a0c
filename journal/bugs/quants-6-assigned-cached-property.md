# quants-6: An assignment to a cached property reaches later tasks (open)

Found by a tester of the clients.

**How it showed.** Tasks bumped a cached property of a per-worker object, and the bumps added up in each worker.

**Cause.** Digests leave cached properties out.

**Fix.** None was built, for lack of time. A hook on `cached_property` could note the value that it stored.

**Test.** `a_bump_to_a_cached_property`.
