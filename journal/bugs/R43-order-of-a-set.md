# R43: a module's `list({...})` has another order in tasks (open)

Found by a tester, in the review of e9aff426.

## How it showed

A module's `list({...})` has another order in tasks, so exposures go to the wrong currencies.

## Cause

Files and lines are those of e9aff426.

- [modules 4](../finds/modules.md#4-a-modules-list-has-another-order-in-tasks-than-in-the-driver): right with PYTHONHASHSEED=0 in the driver): crates/node/src/workers/nursery.rs:202 gives workers PYTHONHASHSEED=0, the driver has a random seed, and workers repeat the import.

## Fix

Giving tasks the driver's list was tried by hand, with [patches](R41-routes-to-a-modules-setting.md#fix): the script ran `m.CURRENCIES = list(m.CURRENCIES)`.
That makes this program right. It makes another wrong, which is right today: its import also works out `WEIGHTS` in the list's order, and a task zips the two.
So everything that was made from the list must come with it, arrays included, while a seed or a process id beside it must not. The runtime cannot tell those apart.

Two fixes are left to try. One gives workers the driver's hash seed, which Python has no way to read back. The other takes the driver's values only if every
difference in the module is a rearrangement. Pools and preloaded modules would need that too, or workers would disagree with each other, which today they never do.

## Tests

The case of R43 in `tests/bugs/open.txt`, from `test_modules.py`. `pytest --runxfail tests/bugs -k "made_from_a_set"` runs those and their controls.

## Outcome

Tried. Every module's list of distinct strings was made to travel as the driver has it. That mended the case, for tasks and pools.
But `dict(zip(CURRENCIES, WEIGHTS))`, where the import works out the weights in the list's order, then gave each currency another's weight, with no error. That program is right today, so the change was not kept.
