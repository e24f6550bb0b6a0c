# W31: a child did not see what its parent had changed in a module

## How it showed

A parent called `market.shift(rate)`, and its child priced with a rate of 0.

## Cause

That of [W17](W17-changes-to-modules.md), in a worker.

## Fix

A task that makes calls sends its changes as a driver does, on top of those of its own group. It leaves out the variables that the
children's code writes too, such as caches and lazily loaded tables, or every parent would need new workers. What that
leaves is in [W42](W42-left-to-the-worker.md).

## Tests

"a child has the modules that its parent has" in `tests/test_one_process.py`.

## Cost

Workers now watch the imports of the job's modules too. A parent explores what its children can reach, which took about 1.5 ms on a busy machine for 100
variables. A parent that has changed one needs new workers for its children.

## Review

It held in an independent review, also with a node killed and with 60 groups of workers. A parent's setting no longer stays
behind beside a loader ([W81](W81-state-of-one-process.md)).
