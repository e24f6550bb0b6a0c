# tally-4: `wait` fixes the values that it has not called ready (open)

A tester of the core found it. Its kind is "lost data" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** One ordinary fault: a node dies with the unread results of unseeded tasks. The program had passed them to a `wait` that timed out before any had finished. Or it waits for them with `fetch_local=False` only after the loss.
Every such result raises `NondeterministicTaskError`, though nobody had read it or been told that it was ready while it existed. A loop that took 100 results one at a time lost 99. With no `wait` all are made again.

**The promise.** docs/guide.md: a rebuild raises if it "differs from the value already handed out". The fix of leads-5 was for a value that `wait` has called ready.

**The cause.** `Results::answer` in `owner/results/values.rs` sets `is_seen` when it answers the reader's node. That node asks about every handle in the list, and its questions outlast the read. `Need::Ready` also fixes the digest of a value that is already lost.
That comes from reading the code, and no patch has confirmed it.

**A proposed fix.** Ask without fixing the value, and fix only those handles that `wait` is about to return. Do not fix a value that has no copy.

**A way round it.** Give the task `verify=False` or `keep=True`.

**The test.** See `test_a_result_that_wait_has_not_returned_outlives_its_node` in `tests/rebuilds/test_results_that_wait_left_out.py`.
