# docket-9: A queue's consumer uses every item with the first one's globals

A tester of the core found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** The driver set a global to 1, 2 and 3, and put an instance each time. One consumer task called their methods, and got 101 three times.

**The cause.** `_may_replace` in `_values/classes.py` dropped a newer pickle of a class once the task had started.

**The fix.** A class that a task first meets after its start is replaced by a different one from a later state of the driver's, unless the task has changed it. That exception keeps [quants-19](quants-19-argument-undoes-an-update.md) out of tasks.

**The cost.** The task takes two digests of such a class and its globals when it first loads it, and up to four for each newer pickle. Nothing was timed.

**Second pass.** Once the task has changed such a class, as by filling a memo, each global that only the driver has changed still gets its newer value (`_values/late_classes.py`). That costs a digest of each global for each newer pickle.

**What is left.** The class stays as it was if it came with the task's function or arguments. Its methods then share the function's globals, which must stay as they were at the call, and outlast the task.
From reading, so do its attributes once the task has changed it, and a global that both have changed. Tasks have no guards like those of `_actors/uses.py`, and none have been tried.

**The test.** See `tests/ray_core/test_queue_of_script_objects.py`, and `test_a_queues_consumer_prices_each_item_as_one_process_would` in `tests/ray_core/test_what_actors_keep.py`.

**Closed** by [one namespace for the script](../one-namespace-for-the-script.md), which deleted the mechanism above. A consumer that started with the class raises, and any other follows the driver.
