# witness-8: a task's fallback for a lost lender becomes its result

## How it showed

A tester of the core under faults found it. A task was handed over through two levels, with the outer task's `put` in a list. The outer worker died. The task caught `OwnerLostError`, and its fallback of 0 became the driver's result.

## Cause

A twin that had lost its lender turned to the original further back. It discounted that one's failure, but accepted its value.

## Fix

A graft says whether an original may read one of the lender's results, and the mark passes to its dependants. Such a twin does not turn to that original. It runs its own recipe, which has twins of those results.

## Tests

`handed_over_twice_outlives_the_outer_worker`.

## Cost

Such a task runs again after the outer worker's death, even if it had read what it needed.
