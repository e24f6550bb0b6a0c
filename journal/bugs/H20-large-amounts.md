# H20: large amounts of a resource panic a node

## How it showed

185 nested tasks that each asked for 10 TB overflowed a sum. `num_cpus=sys.maxsize` with `memory=` overflowed a product.

## Cause

Lending lets any number of tasks hold the whole of a resource, so no limit on one amount bounds their sum. And a task's CPUs
were not checked before its own node used them.

## Fix

Sums of named resources stop at `u64::MAX`. A runner adds its sum up afresh when a task ends, since subtracting from the
ceiling would make the resource seem free. `num_cpus` above 65,536, which no node may offer, is a `ValueError`.

A worker's requests have since been checked and fuzzed: see [H35](H35-requests-that-stop-a-node.md).

## Tests

`sum_of_large_amounts` and `absurdly_many_cpus` in `tests/bugs`. In `tests/test_waiting.py`: `more_cpus_than_any_node` and
`largest_amounts`. None was replaced.

## Cost

A task with over 65,536 CPUs is refused at the call, where it used to wait for ever.

## Review

Seven options were given values from 1e-300 to infinity and NaN, alone and with the largest `memory` and `num_cpus`. Each was refused
at the call or accepted, and a task submitted 300 more that no node fits. The node and the head ran on, and `explain`, `status` and a
later task worked.
