# quants-16: A bump that is undone costs a digest of the whole model

A tester of the clients found it. It is a regression since 0.2.0.

**How it showed.** `model.rate += b; model.rate -= b` beside 100,000 trades cost 50 to 170 ms for each task.

**The cause.** Once any object had another part, the worker worked out the digests of the whole graph again.

**The fix.** `Graph.read_again` tells whether the changed objects have other contents than before. If none has, the last digests stand.

**What is left.** Finding the changed objects still takes a native pass over the addresses of all parts. A bump that is undone by making a new array or changing a frame still costs the digests.

An actor's call also costs a digest of each global that its argument's methods read. Beside 100,000 lists that took 0.7 to 1.3 s of CPU time on a loaded machine. Nothing was tried for these cases.

**The test.** See `test_an_undone_bump_costs_no_digest_of_all_the_objects` and `test_an_actors_call_costs_no_digest_of_a_global_that_its_argument_reads` in `tests/state/test_what_tasks_leave.py`, which count the digests.
