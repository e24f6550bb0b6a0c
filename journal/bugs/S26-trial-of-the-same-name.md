# S26: a trial could be a task with no `retry_exceptions`

## How it showed

It was found by reading. A node that was excluded for an exception was [tried](S20-excluded-node-that-had-recovered.md) with any task of the same name.

## Cause

The name is the same under `options(retry_exceptions=False)`, and for all lambdas. Such a task's exception on the sick node is final.

## Fix

The task must have the very code that raised, which includes `retry_exceptions`.

## Tests

`a_node_that_raised_is_not_tried_with_the_same_function_under_other_options`, in `policy/health.rs`.

## Cost

A function that has been sent again since, as after a change to one of its globals, is no trial either. It waits, as in [S24](S24-tasks-that-cannot-be-trials.md).

## Review

Only read, and nothing was found.
