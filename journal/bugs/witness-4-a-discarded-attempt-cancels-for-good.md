# witness-4: a discarded attempt cancels other tasks for good

**Found by** a tester of the core under faults.

**How it showed.** A task cancelled its other inputs after a provisional error. They stayed cancelled, and its next attempt failed.

**Cause.** The node obeyed a cancel from any attempt.

**Fix.** A cancel asks the same test as every other effect, and an attempt that cannot count is killed instead.

**Test.** `test_a_provisional_error_fails_no_task_for_good`.

**Cost.** Such an attempt loses its worker, where it used to raise.
