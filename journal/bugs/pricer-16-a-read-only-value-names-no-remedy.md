# pricer-16: a read-only value names no remedy

## How it showed

A tester of pricing code found it. A task writes to an array or a frame that it was given. The `ValueError` says that it is read-only, and names no remedy.

## Cause

Values arrive as read-only views at any size, and nothing adds advice to NumPy's error.

## Fix

A task's error now says to copy the value first. Small values are still read-only, and an error in the driver has only NumPy's text.

## Tests

`a_write_to_a_read_only_argument_names_the_remedy`. The open case is `small_frame_from_get_may_be_edited`.
