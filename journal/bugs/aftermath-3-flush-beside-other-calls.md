# aftermath-3: one call's flush disturbs another's files

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** In a threaded actor, 7 of 600 files were empty after they had been dropped. The searches also made calls 70 times slower (aftermath-6).

**Cause.** Each call's end found and held the files of the calls beside it.

**Fix.** A call flushes only if no other is unfinished. So what overlapping calls have written stays in its buffer until a call ends alone.

**Test.** `tests/attempts/test_files_that_workers_tidy.py`.
