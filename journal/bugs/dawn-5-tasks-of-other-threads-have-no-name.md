# dawn-5: what a function submits through other threads belongs to no name

**Found by** a tester of saved runs.

**How it showed.** A function worked through an `Executor`, joblib or threads. A relaunch skipped it, though its files were gone or its input had changed.

**Cause.** The checkpoint's number was kept for one thread.

**The fix.** While a function runs, every thread that is in no checkpoint of its own submits for it.

**Test.** `dawn_5_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** An unrelated thread's tasks count too, so their files may have that name computed again.
