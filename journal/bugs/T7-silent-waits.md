# T7: a driver with no node left was not warned, and `get` overran its timeout

## How it showed

When all nodes went with no verdict, `get` blocked and the driver printed nothing. And `get(timeout=1)` took 6 to 8 s if the value had a
handle inside whose owner was silent.

## Cause

The warning was only for a task that fits no member of the roster, and a node stays a member until its verdict. A driver's `get` waits to be
listed for the handles inside a value, and that wait had no deadline.

## Fix

`node/unanswered.rs` warns once if a task has been on a node that is silent for 7 s, and no node that fits it answers. The wait to be listed
now ends at the deadline of the `get`. It is given at least a second, or a `get` with a timeout of zero could never return such a value.

## Tests

`tests/bugs/test_deadlines.py`: `no_node_is_left`, `keeps_its_timeout`.

## Cost

Reasoned. A driver that is cut off for over 7 s with tasks in flight prints the warning too. Such a `get` can overrun its timeout by a second.
Protocol: the warning `NoAnswer`.

## Review

Somebody who did not write it played it on real processes with no head. Timeouts held for a `get` with a timeout of zero, a `get` of several such values, `wait`, and a `get` in a
worker. The warning was missing if the nodes were suspects before the task was submitted. That is [T12](T12-no-warning-for-suspects.md).
