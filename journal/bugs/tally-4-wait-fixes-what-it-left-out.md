# tally-4: `wait` fixes the values that it has not called ready

A tester of the core found it. Its kind is "lost data" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** One ordinary fault: a node dies with the unread results of unseeded tasks. The program had passed them to a `wait` that timed out before any had finished. Or it waits for them with `fetch_local=False` only after the loss.
Every such result raises `NondeterministicTaskError`, though nobody had read it or been told that it was ready while it existed. A loop that took 100 results one at a time lost 99. With no `wait` all are made again.

**The promise.** docs/guide.md: a rebuild raises if it "differs from the value already handed out". The fix of leads-5 was for a value that `wait` has called ready.

**The cause.** `Results::answer` in `owner/results/values.rs` sets `is_seen` when it answers the reader's node. That node asks about every handle in the list, and its questions outlast the read. `Need::Ready` also fixes the digest of a value that is already lost.

**The fix.** The questions of a `wait` fix nothing, unless they are answered at once and need no fetch. As the read closes, its node tells the owners of the results that it returns. A value that has no copy is never fixed.
A first try changed only `fetch_local=False`, and the test still failed, since the default asked for the value as `get` does.

**The cost.** A result that `wait` returns can cost one more question and answer. A result that was lost before a `wait` with `fetch_local=False` is called ready, and its task runs again when it is read, as in 0.2.0.
Such a `wait` still fixes every borrowed result in its list that has finished already, even those that it does not return.

**The test.** See `test_a_result_that_wait_has_not_returned_outlives_its_node` in `tests/rebuilds/test_results_that_wait_left_out.py`.
