# W85: a view that a function was sent with stayed alive

## How it showed

The script dropped a view that a remote function mentions, and its object stayed pinned until that function's next call. The
fix of [W30](W30-variables-of-the-first-call.md) caused it.

## Cause

The watch compares by identity, so it refers to the old values.

## Fix

Every 5 s a timer looks at the watches of functions of over 32 KiB, and one that has seen a change lets go.

## Tests

`test_a_view_that_a_function_was_sent_with_is_let_go_when_the_script_drops_it`.

## Cost

One more thread in a driver that has such a function.

## Review

An independent attack changed a large function's variables before and after the timer's look, and changed one back. Every call had the right
values.
