# eddy-4: a task that is stopped before its effect can hang

## How it showed

A tester of pools and refusals found it. A task seeds NumPy or changes a setting, imports a module that an earlier task has imported, and then writes on a thread that it waits for, or in a loop that retries on any error. It never ends.

The second task of such a function had not ended after 20 s. It is a regression of d7e1eb41: at 1ee611c8 it returned, though a refused task's write was then repeated.

## Cause

After `stop_before_effects`, the audit hook raises `StateError` at every effect, on any thread. That ends the writer's thread, or is caught for ever, and the task never reaches the end at which it would be handed back.

## Fix

The stop is a `KeyboardInterrupt`, which a loop that retries on `Exception` does not catch. It is raised only on the main thread, and only while the task has no other thread. It also comes before the task starts a thread.
After four stops the task is left to go on. A task that was not stopped has its effect once, and raises `StateError` at its end.

The reported programs are no longer refused at all: see [eddy-6](eddy-6-a-scratch-file-fails-a-seeded-task.md).

## Test

`stopped_before_its_effect_ends` and `refused_at_an_import_ends_with_one_effect`, in `tests/state/test_refusals_and_effects.py`.

## Cost

A task that already has a thread at such an import, and then has an effect, raises. So does one that retries on every `BaseException`.
