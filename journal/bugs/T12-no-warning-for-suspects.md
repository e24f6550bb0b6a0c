# T12: no warning for a task whose nodes had fallen silent before it was submitted

## How it showed

In a review of T7 on real processes. With no head, the only node that fitted a task lost power, and the driver came to suspect it for another reason.
The task was submitted after that. It waited, and the driver printed nothing.

## Cause

`node/unanswered.rs` looked only at tasks that had been sent to a silent node. A suspect is sent none.

## Fix

It also looks at the tasks that are ready, and that a silent node fits.

## Tests

`fell_silent_before_it_was_submitted` in `tests/bugs/test_deadlines.py`.

## Cost

None.
