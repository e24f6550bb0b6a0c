# W3: functions with equal pickles shared one closure

## How it showed

A function that seeded a generator, and then made a remote function that closed over it, gave three prices for one seed.

## Cause

A worker kept each loaded function under the hash of its pickle. A new function with an equal pickle was given the old
one, whose closure had been used.

## Fix

Each call of `remote` draws an identity, which travels in the template, and a worker's two caches are keyed by it too
(`worker/function.rs`). `options` keeps the identity, and so does a pickle of the remote function, or recursion would
load a new copy at each level. If the task that a copy was loaded for runs there again, as a retry or a rebuild, the
function is loaded afresh.

Successive calls of *one* remote function on one worker still share its closure and globals, as in Ray. Loading it for
each call would copy a large closure each time, and would end code that loads a table once. The guide says so.

## Tests

`test_each_new_remote_function_starts_from_its_own_closure`. In `tests/test_one_process.py`, "equal functions have their
own state" (globals, partials, bound methods, large and nested functions), "one function keeps its globals and its
classes", and `test_a_task_that_is_retried_starts_from_its_closure_as_it_was_sent`.

## Cost

A template's code has a new field. A loop that calls `remote(f)` each time round now defines and loads a function for
each call. On a busy machine that took 88 to 210 µs a call, against 71 to 134 µs before. A large function is still stored once.
