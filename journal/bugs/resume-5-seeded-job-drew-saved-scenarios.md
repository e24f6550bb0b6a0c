# resume-5: a seeded job drew its saved scenarios again

Found by a tester of saved runs.

## How it showed

A resumed job printed `[a, b, a, b]` for `[a, b, c, d]`.

## Cause

Global generators counted only if the code had the word `random`. Local ones, and those of modules that the call imported, were missed.

## Fix

Global generators are always watched, local variables are searched too, and a call whose import makes a generator is run again. Repeating a skipped call's imports was tried first, and caused relaunch-2. `SeedSequence.spawn`, and any other state, is covered by a record of what each call changes. [The changes of skipped calls](../changes-of-skipped-calls.md) has that design.

A `local` variable that could not be read was still ignored, as a generator expression, a cursor or one of QuantLib's generators was. If the driver's
code reaches one, the name is now computed again, and the first launch warns. Connections, clients and threads inside it do not count, since their
state is not the driver's. The functions of a `local` module are now followed too.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`seeded_job_does_not_draw` and `test_local_variables.py`, in `tests/resuming/`.
