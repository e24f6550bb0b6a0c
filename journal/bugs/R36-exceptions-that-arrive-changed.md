# R36: an exception loses what a parent added, or its class inside a group

Found by a tester, in the review of e9aff426.

## How it showed

An exception loses what a parent added to it, or its class inside a group.

## Cause

Files and lines are those of e9aff426.

- [client 11](../finds/client.md#11-smaller-ones) has the cases and their causes.

## Fix

A task that raises a `TaskError` again sends the original exception with the arguments and attributes that the `TaskError` has by then. A `TaskError` inside a value brings its added attributes too.
A group's members are pickled as [any exception now is](R101-exceptions-that-lose-parts.md).

## Tests

The tester's cases are in `test_client.py`. `pytest tests/bugs -k "raised_it_again or init_takes_other_arguments"` runs them and their controls.

`test_exceptions` in `tests/test_value_fuzzer.py`.

## Cost

None was measured.

## Review

Tried: the exceptions of [R101's review](R101-exceptions-that-lose-parts.md#review), passed down through a parent, and pickled again by their reader. Nothing was found.
