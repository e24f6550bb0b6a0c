# H32: a runner lost its jobs' weights after a silence of the head

## How it showed

By reading. A node that several jobs share no longer divided itself by their weights, until those next changed.

## Cause

A node that keeps its connection through a silence of the head starts again as on a new one, and drops its weights. The head saw no new connection, and did not repeat them.

## Fix

The head repeats them when a member says `Hello` again on the same connection.

## Tests

`told_its_weights_again`, in the simulator's `heads`.

## Cost

One message.

## Review

Two real jobs with weights 3 and 1 shared one node, and the head was paused for 2.2, 3 and 8 s. After each pause they finished tasks at
3.0 to 3.3 to one.
