# desk-19: A lambda prices at the date that another from its line has left

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release was right.

**How it showed.** Two lambdas stand on one line. The task of the first leaves QuantLib's evaluation date at 11 January. The task of the second then had that date, and not the caller's 8 January. Wrappers that differ only in a default, as `lambda step=it: step()` does, do the same, and did so in the release too.

**Promise.** `docs/guide.md` says that a worker whose task has left QuantLib's `Settings` changed takes no task of another function (P32).

**Cause.** Since the fix of user-2, `_number_of` in `_inspection/callees.py` knows a function by its module, name and first line, and no longer by its code. `_parts_of` leaves out defaults.

**Fix.** A worker whose task has left the date changed takes no other task, of any function. See [what a task leaves](../what-a-task-leaves.md), which has the cost.

**Test.** `test_a_function_from_the_same_line_has_its_callers_date`.
