# W38: a task ignores the seed that the driver gave a module's generator (open)

## How it showed

After `dice.seed(5)` in the driver, a task draws from the generator that importing `dice` gave.

## Cause

A module's generator is left to the worker on purpose ([W17](W17-changes-to-modules.md)).

## Fix

None. In one process the calls would continue one sequence, which tasks that run at once cannot. Sending its state would make every
worker repeat the same draws, also in programs whose workers now draw independently. Raising would fail the programs whose tasks
seed it themselves. Seed it in the task.

## Tests

`test_a_known_difference_from_one_process_is_gone[W38]` is expected to fail.

## Cost

None.
