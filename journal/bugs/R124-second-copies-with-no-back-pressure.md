# R124: results that wait for their owner's link fill their node (open)

An error in a sound program. Found by a tester, in the review of fb957a63.

## How it showed

With no fault, a job made doubted values, reduced each to a number, and held only the numbers. The driver's link was slow and the node's disk small. Tasks ran up to
five times, and 3 of 12 failed for good with `ObjectStoreFullError`. That was at 8 Mbit/s with values of 12 MB. At 40 Mbit/s none failed. With plain values the job ends at once.
A fleet that shares one driver's link gives each node such a rate.

## Cause

`accept` holds each doubted output until its owner has a copy (`owner/ending.rs:201`), even once no handle is left and its only reader has returned an inline value, which needs no recipe.
The attempt has ended by then, so more are sent, and nothing bounds what waits on a runner. Those that find no room use up `NO_ROOM_RETRIES` (`owner/failing.rs`), though the room is only waiting for the owner.

## Outcome

Fixed for the reported case. A node's refusal is not counted while the same owner is waiting for a second copy of an output on that node (`is_awaiting_copy_from` in `owner/precautions.rs`).
The task rests for 4 s and tries again, as it does for a disk that is at fault, and under the same limit of 5 minutes.

**Still open, with no case:** there is no back pressure. So such tasks still run several times, and one fails if it finds no room for 5 minutes, or if the room is waiting for another owner.
Not tried: to send a node no more tasks while part of its store waits for second copies, and to call off the copy of a value that nothing will need.

## Tests

`test_dropped_results_do_not_fill_their_node_while_their_owner_fetches_them`, in `tests/bugs/test_core_under_faults.py`.

## Review

It was only read. Any output that waits for a second copy excuses a refusal, however small it is. So a job that keeps making such outputs may take 5 minutes to learn that a node is really full.
