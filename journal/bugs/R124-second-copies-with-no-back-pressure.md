# R124: results that wait for their owner's link fill their node (open)

An error in a sound program. Found by a tester, in the review of fb957a63. The cause was read in the code, and no fix has been tried.

## How it showed

With no fault, a job made doubted values, reduced each to a number, and held only the numbers. The driver's link was slow and the node's disk small. Tasks ran up to
five times, and 3 of 12 failed for good with `ObjectStoreFullError`. That was at 8 Mbit/s with values of 12 MB. At 40 Mbit/s none failed. With plain values the job ends at once.
A fleet that shares one driver's link gives each node such a rate.

## Cause

`accept` holds each doubted output until its owner has a copy (`owner/ending.rs:201`), even once no handle is left and its only reader has returned an inline value, which needs no recipe.
The attempt has ended by then, so more are sent, and nothing bounds what waits on a runner. Those that find no room use up `NO_ROOM_RETRIES` (`owner/failing.rs`), though the room is only waiting for the owner.

## Proposed fix

Send a node no more tasks while a part of its store waits for second copies, and do not count a refusal meanwhile. Call off the copy of a value that nothing will need.

## Tests

`test_dropped_results_do_not_fill_their_node_while_their_owner_fetches_them`, in `tests/bugs/test_core_under_faults.py`.
