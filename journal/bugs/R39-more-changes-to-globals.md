# R39: ten more kinds of change to a global, and another thread's assignment (open)

Found by a tester, in the review of e9aff426. Tasks kept the first call's value of a frame with code in its cells, a table that `__getstate__` converts,
a replaced `__dict__` or class, a module that is sent by value, and others. They also missed for good what a thread assigned while the function was pickled.

## Cause and fix

The watch knew only some parts of these, and began after the pickle. [R3](R3-what-a-pickle-would-contain.md) has the mechanism that mends all of them, and its cost.
A `put` also begins to watch a variable before it pickles it. A function is sent again if its pickle has a global that another thread has since set back.

## Tests

`code_in_its_cells`, `getstate_converts`, `change_in_a_small_global`, `after_the_first_call` and `a_thread_assigned` in `tests/bugs/test_client.py`,
and `while_it_was_pickled` in `tests/test_watch.py`.

## Still open

The tester's cases are all fixed. Two others came up with the fix:

- A driver's change to the name, the text or the annotations of a function that has been sent is not seen. Watching those was tried again, and restarted
  a worker's count, as in [W21b](W21b-constant-defaults.md). `a_new_text_of_a_helper` in `tests/test_watch.py` is expected to fail.
- By reading: if another thread changes a part of a value and sets it back, both while the function is pickled, later calls may have the value from in between.
  The looks before and after agree, and the pickler does not report the parts that it has read. Nothing was built.

## Outcome

Tried. The driver watched a function's name, text and annotations, as a parent does. `a_new_text_of_a_helper` passed. But such a change then sent the function anew, and a count that its tasks keep in a global
started again with no error ("does not restart a worker's count" in `tests/test_one_process.py`). Telling the two programs apart takes a guess from their code, so it was not kept.
