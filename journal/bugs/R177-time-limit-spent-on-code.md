# R177: The wait for the driver's code uses up a time limit (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A task with `timeout=2` imports one of the job's modules in its body, while the driver is in one native call of 12 s that keeps the interpreter's lock. All four tries were killed, and it raised `TaskTimeoutError`.
No fault is needed. A pause of the driver for 5 s uses up one try, which fails a task with `max_retries=0`.

It breaks C8, D1 and F3.

## Cause

Files and lines are those of db4d1e7c. The cause was read in the code, and not confirmed by a patch.

The module is asked of the driver (`node/requests.rs:177`), which answers only once it has that lock. `held_up_for` and `may_wait_for_driver` (`runner/time_limits.rs:65` and `:94`) know only of reads and leases.
The wait of `pickle.loads` for a silent owner is not among them either. That is reasoned.

## Fix

A node notes each question that a worker has put to its driver. A wait of a second or more for the answer is left out of the limit, from its start (`unanswered_for` in `runner/time_limits.rs`).
A limit therefore does not end a task while its driver cannot answer it. The wait of `pickle.loads` for a silent owner still counts, by reading.

## Tests

They are in `test_core_fourth_review.py`. `pytest tests/bugs -k "wait_for_the_drivers_code"` runs those and their controls.

`test_a_module_that_arrives_after_its_worker_has_been_ended_does_no_harm` used this bug to end its worker. SIGTERM now ends it after the same second, which also leaves its table to its node, and its assertions are unchanged.

## Review

**Open, and a regression:** the node cannot tell which thread has asked. So the clock also stops while a background thread waits for the driver's code and the task itself computes.
With `timeout=2` and a driver in a native call of 10 s, a task computed for 11 s, where it used to be killed on time. The case is `one_of_its_threads` in `test_review_of_limits_and_rebuilds.py`.
The fix stays, since a late limit costs less than a sound task that fails. To count the questions of other threads would fail a task that joins such a thread.

The changed test is as strict. Its task was seen to run in the worker that owns the `put`, and to die of SIGTERM, and the `put` is still read. It no longer shows that a limit ends a task whose driver is paused, which this fix gives up.
