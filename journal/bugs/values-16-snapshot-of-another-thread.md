# values-16: a task had another thread's value of a sent context variable

## How it showed

A tester of values and state found it. Threads shared a remote function.

## Cause

On its second try, a call accepted any snapshot that was new enough.

## Fix

It accepts only the present snapshot, or one that it has taken itself.

## Tests

`the_sent_context_variable_of_its_own_thread` and `calls_that_overlap_each_have_their_own_threads_state`.

## Cost

None was measured, and none is expected.
