# quants-16: A bump that is undone costs a digest of the whole model

A tester of the clients found it. It is a regression since 0.2.0.

**How it showed.** `model.rate += b; model.rate -= b` beside 100,000 trades cost 50 to 170 ms for each task.

**The cause.** Once any object had another part, the worker worked out the digests of the whole graph again.

**The fix.** `Graph.read_again` tells whether the changed objects have other contents than before. If none has, the last digests stand.

**What is left.** Finding the changed objects still takes a native pass over the addresses of all parts. A bump that is undone by making a new array or changing a frame still costs the digests.

**The test.** See `test_an_undone_bump_costs_no_digest_of_all_the_objects` in `tests/state/test_what_tasks_leave.py`, which counts the digests.
