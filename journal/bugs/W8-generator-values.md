# W8: a generator task returned its last step N times

## How it showed

A task with `num_returns=3` updated an array in place and yielded it three times. All three results were the last step.

## Cause

The worker ran the generator to its end before it stored any value.

## Fix

Each value is written to the store before the generator is resumed (`outputs` in `worker/function.rs`). If the generator
then raises or miscounts, what was written is discarded.

## Tests

`test_generator_task_returns_each_value_as_it_was_when_yielded`, and "a generator's values are taken as it yields them"
in `tests/test_one_process.py`.

## Cost

By reasoning: the early values take room in the store while the generator runs, rather than in the worker's own memory.
