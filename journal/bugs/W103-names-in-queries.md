# W103: a task missed a variable that a query named, or a table that it seemed only to add to

## How it showed

After the driver set `tables.LIMIT`, a task's `frame.query("price > @LIMIT")` used the default. After it set `COLUMNS["base"]`,
`COLUMNS["base"].append(other)` used the old `Index`.

## Cause

Only a whole string counted as a name. And [W88](W88-a-worker-for-each-call.md) took every `append` for that of a list.

## Fix

In a function that mentions `query` or `eval`, each word of its strings counts. A collection is no log if one of its parts has an `append`
that is not a list's or a deque's.

## Tests

`variables_that_a_query_names` in `tests/test_sent_state.py`.

## Cost

None that was measured. A query that is kept outside the function that runs it was missed. That has since been mended: `query_in_a_global` in `tests/bugs/test_leftover_cases.py` passes.

## Review

An independent attack tried the built-in `eval`, and a function that calls `model.eval()`. There a docstring's word named a list that the driver
added to, and every call took a new worker. In prose and SQL only a word after `@` counts now. The test is `agrees_with_one_process` in `tests/test_sent_state.py`.
