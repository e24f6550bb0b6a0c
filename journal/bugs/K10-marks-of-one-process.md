# K10: a worker skips a set-up that only its driver has done (open)

**Open.** The fix for [W17](W17-changes-to-modules.md) caused it. The same program was right at d808c23.

## How it showed

`check.py --seed 27021` broke C4 and C30 in `stalls` and `absences`, 14 times. A worker that had met a provisional error never read the handle again.
`load.read_later` notes each read that it has planned in a module's set. A new worker already had its driver's entry, and so started no thread.

## Cause

A module's variable that the driver has changed travels with its functions. Flags and counters are [left to the worker](W42-left-to-the-worker.md), but
a set of what has been done is not. It arrives without the effects that it stands for.

## What a user sees, and how to avoid it

With `if name not in done: done.add(name); set_up(name)` in a module, a task skips the set-up if the driver has done it. There is no error.
Put `os.getpid()` in the entry.

## Tests

`skip_a_set_up` in `tests/bugs/test_checked.py`.
