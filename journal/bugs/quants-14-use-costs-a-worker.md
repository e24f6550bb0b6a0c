# quants-14: Using a library's object in a module costs a worker for each task

A tester of the clients found it. It is a regression since 0.2.0.

**How it showed.** Every task was its worker's last, if it used a module's `np.vectorize`, decimal context, holiday calendar, `groupby` or `rrule`. So it was after a pool's initializer had run `CACHE = {}`.

**The cause.** The check of what a task leaves read those libraries' caches and flags. It found an initializer's variables only by their digests.

**The fix.** That check leaves out the caches in `_FILLED_BY_USE` and a context's flags. A variable to which an initializer has given another object is the worker's own. [quants-15](quants-15-draws-in-turn.md) has the fix for generators.

**What is left.** Reading a missing key of a `defaultdict` does change it. An `rrule` notes its length, and listing that among the caches did not keep it out of the digest. A pydantic model with a forward reference rebuilds its class at its first use. An initializer's assignment of the very same object, as in `COUNT = 0`, is not seen. The report also named dateutil's zones, but the digests of three kinds did not change with use. Only the `rrule` had a try.

**The test.** See `test_a_task_that_only_uses_an_object_costs_no_worker` and `test_an_initializer_may_set_a_variable_to_an_equal_value` in `tests/state/test_what_tasks_leave.py`.
