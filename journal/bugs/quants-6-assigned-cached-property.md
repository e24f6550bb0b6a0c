# quants-6: An assignment to a cached property reaches later tasks

Found by a tester of the clients.

**How it showed.** Tasks bumped a cached property of a per-worker object, and the bumps added up in each worker.

**Cause.** Digests leave cached properties out.

**Fix.** A worker whose modules or per-worker objects have a cached property of the job's own notes each value that such a property computes. Any other value counts as a change (`digests/properties.py`). A change inside the value is still [known-25](known-25-change-reaches-later-tasks.md), and so is an assignment in a module that holds an open file, since a worker keeps no watch on that.

**Cost.** A plain method that fills a cached property by assigning to it now counts as a change too. Declare the property `local`.

**Test.** `a_bump_to_a_cached_property` and `only_an_assignment_to_a_cached_property`.
