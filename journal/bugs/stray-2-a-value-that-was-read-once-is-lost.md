# stray-2: a small value that another node has read is lost with its maker

## How it showed

A tester of the changes to single calls found it. A task returns random plain data of 1 to 32 KiB, without `keep=True`. One short task on another node reads that, and the first node then dies.

A later read raises `NondeterministicTaskError`. With `verify=False` it gives another value than the first reader had. If only the dead node offered the task's resource, the read waits.
At 1ee611c8 each of these reads gave the first value, from the reader's copy. A value of 64 KiB still does.

No promise is broken, since the task is not deterministic, and a store may drop a cached copy for room. But a program that used to survive this loss now fails.

## Cause

Since 457a4307, a small download with one reader is not listed, and is dropped after a second. [Its page](../single-calls.md) gives the cost as a rebuild, which holds only if that rebuild can run and gives the same value.

## Fix

Narrowed. A `Location` has a new field, `is_unrepeatable`, and a store lists such a download at once, as it did before 457a4307. The owner sets it for the result of a task with `verify=False`,
for a value that no task makes, such as a `put` value, and for a result whose rebuild has differed or lately failed. That costs a byte in each location, and such values their two messages again.

Known draws need no flag. A rebuild repeats the numbers of the global generators, and where it might not, the result is kept, and has a second copy before it is ready.

**What is left:** the owner cannot know that a task with default options reads the clock or `os.urandom`, and it does not ask whether another node could run the task.
Such a read still raises, or waits. Only listing every download would close that, at the cost that 457a4307 removed.

## Tests

`test_value_that_another_node_has_read_outlives_its_maker` in `test_carried_and_once_read_results.py`, of which `[8000-True]` is expected to fail.
In the simulator, `an_input_that_no_rebuild_would_repeat_is_listed_at_its_first_reading`.
