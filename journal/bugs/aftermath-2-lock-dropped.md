# aftermath-2: a lock that an import took is lost

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** A module's `lockf` no longer held.

**Cause.** Discarding a buffer closed a copy of the descriptor.

**Fix.** It no longer touches descriptors.

**Test.** `tests/attempts/test_files_that_workers_tidy.py`.
