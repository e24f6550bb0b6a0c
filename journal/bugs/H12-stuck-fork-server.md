# H12: a stuck fork server held tasks for ever, and hid a worker's death

## How it showed

With a node's fork server stopped, a task waited there for ever beside an idle node, in spite of `timeout=`. And the handles of a
worker that had died went on reading as if it lived.

## Cause

An order for a worker had no deadline, and only the fork server reported deaths.

## Fix

A fork server that has orders and has not run at all for 10 s is replaced (`crates/node/src/workers/nursery.rs`). Its orders count as
workers that failed to start, so they go to the next fork server, and after three the task goes to another node. It is killed only once
it has no workers, because they would die with it and lose what they own. One that is asleep before its first fork may be waiting for
a preloaded module, and is given 5 minutes.

The node watches each worker's pidfd itself, and buries a dead one after 2 s if its fork server has said nothing.

## Tests

The three `fork_server_is_stuck` tests in `tests/bugs`, and `a_fork_server_that_was_replaced_keeps_its_workers` in `tests/test_workers.py`.

## Cost

None that was measured. How a worker died is unknown if its fork server is more than 2 s late.

## Review

Three fork servers in a row were stopped, each with a running task. New tasks started within 15 s, and `timeout=` held. A forced cancel
worked under a stopped one, and the other tasks finished with no retries, also when their fork server resumed. Killing the node left no
process.
