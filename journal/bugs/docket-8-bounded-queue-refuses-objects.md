# docket-8: A bounded `Queue` refused instances of the script's classes

A tester of the core found it.

**How it showed.** Producers whose globals differed put objects in a full queue, and `put` raised `StateError`. It was a regression.

**The cause.** A `put` that waited counted as a running call that uses its argument's class.

**The fix.** The queue's actor runs no code of its items, so its calls do not count as overlapping.

**The test.** See `tests/ray_core/test_queue_of_script_objects.py`.
