# W83: a task passed over objects that the driver had added to a module (open)

[Patches](R41-routes-to-a-modules-setting.md#fix) have since mended the rest, and its tests pass. What follows describes the earlier state.

## How it showed

The driver added trades that have a lock or a generator to a module's list or dict, and a task summed none.

## Cause

What cannot be sent is left to the worker, whose list was empty.

## Fix

If they are of the job's own classes, and the task's code does not fill that container itself, using it raises. Entries under
a key that equals only itself, such as a plain instance, are still passed over. Tuples, dates and classes were too, and are now covered.

## Tests

`test_a_task_does_not_pass_over_added_objects_that_cannot_be_sent`.

What is left is shown by `test_the_remainder_of_a_bug_is_gone[W83]`, which is expected to fail:
the key is an `object()`.

## Cost

A task that goes through a module's list of listeners raises if the driver has added one with a lock that is not callable.

## Review

An independent attack tried sets, deques, pairs, fitted models and objects that register themselves: see
[W100](W100-models-with-a-generator.md).

An independent attack on the wider keys found that a key whose copy is not equal to it, such as `nan` or a frozen dataclass around a plain instance, was there twice in the worker. Such keys
are passed over again.

One cost remains, which strings had already. If tasks fill a module's dict of connections only through an argument or a closure, and also name it, the driver's connection
under a tuple now raises when it is used. Before, the worker made its own. We kept that, since the alternative is an entry that is missing with no error.

A second review tried a module's connections under tuples, which the task's code opens itself. They were right.
