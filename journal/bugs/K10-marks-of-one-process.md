# K10: a worker skips a set-up that only its driver has done

The fix for [W17](W17-changes-to-modules.md) caused it. The same program was right at d808c23.

## How it showed

`check.py --seed 27021` broke C4 and C30 in `stalls` and `absences`, 14 times. A worker that had met a provisional error never read the handle again.
`load.read_later` notes each read that it has planned in a module's set. A new worker already had its driver's entry, and so started no thread.

## Cause

A module's variable that the driver has changed travels with its functions. Flags and counters are [left to the worker](W42-left-to-the-worker.md), but
a set of what has been done is not. It arrives without the effects that it stands for.

## Fix

A module's set that one function both searches with `in` and adds to counts as a flag (`_loaders.py`). It is left to the worker, unless that
function has also filled a table, in which case both travel. A set inside an object is [W86](W86-effects-that-ran-once.md).

## Tests

`skip_a_set_up` in `tests/bugs/test_checked.py`.

## Cost

What the driver has put into such a set on purpose does not reach its tasks, as at d808c23 ([W42](W42-left-to-the-worker.md)).

## Review

An independent attack tried sets beside counters and logs, which held, and other forms of flag, which did not: see
[W106](W106-set-ups-in-other-forms.md).
