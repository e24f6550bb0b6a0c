# eddy-4: a task that is stopped before its effect can hang

## How it showed

A tester of pools and refusals found it. A task seeds NumPy or changes a setting, imports a module that an earlier task has imported, and then writes on a thread that it waits for, or in a loop that retries on any error. It never ends.

The second task of such a function had not ended after 20 s. It is a regression of d7e1eb41: at 1ee611c8 it returned, though a refused task's write was then repeated.

## Cause

After `stop_before_effects`, the audit hook raises `StateError` at every effect, on any thread. That ends the writer's thread, or is caught for ever, and the task never reaches the end at which it would be handed back.

## Fix

None yet.

## Test

`stopped_before_its_effect_ends`, which is expected to fail. Its control passes.
