# docket-9: A queue's consumer uses every item with the first one's globals (open)

A tester of the core found it.

**How it showed.** The driver set a global to 1, 2 and 3, and put an instance each time. One consumer task called their methods, and got 101 three times.

**The cause.** From reading, `_may_replace` in `_values/classes.py` drops a newer pickle of a class once the task has started.

**A proposed fix**, which has not been tried. Replace the class if the task's own function does not use it. Otherwise guard the methods that differ, as `_actors/uses.py` does.

**The test.** See `tests/ray_core/test_queue_of_script_objects.py`.
