# S32: a result waits for another attempt that is not running (fixed)

Closed by [leases](../leases.md): no result waits for another attempt any more.

No value was wrong.

## How it showed

Simulator seeds 45393, 56599 and 62430 broke `NoStarvation`. In each, a task had returned, and its result was not ready 5 to 10 s later.

## Cause

A result waits for the task's other attempts, which may be writing the same file ([W9](W9-repeat-cut-short.md)). Its owner knows only that they have not ended. In 62430 the other attempt had returned, and its node
kept the outcome while it could not reach the owner of a handle. In the other two, its node was swamped or cut off. The wait lasts for up to 10 s plus three times the function's longest run.

## Fix, for an attempt that has returned

A runner that holds back an outcome, and has been told to stop that attempt, says after 250 ms that it has returned. It uses `Withheld`, which before went only to a driver on another node.
The owner then no longer waits for that attempt, since it has stopped writing. An attempt that raised is still waited for. The messages' formats are unchanged.

## What is left, and why no fix is left to try

In 45393 the other node keeps talking, but reads nothing. The owner hears the same whether the attempt is queued there or is rewriting the task's file, and the node cannot know that it is asked.
So any rule that ends the wait in the one run hands out the result in the other too, beside a file that is half written. That would trade a wait for a wrong answer. Running the task again does not help,
since the next outputs have the same attempt to wait for.

## Tests

They are in the simulator's `cases`, and first pass with a shorter cut.

- `a_result_does_not_wait_long_for_another_attempt_that_is_no_longer_running` scripts 62430. It failed before, and passes unchanged.
- `a_result_does_not_wait_long_for_an_attempt_on_a_node_that_talks_but_cannot_hear` scripts 45393, and is expected to panic.
- `a_task_stays_on_its_only_node_that_pauses_and_then_cannot_hear` is that script as it first was, and passes.

That script stopped failing with the fix to K90, though the bug remains: seeds 45393 and 56599 still fail. Its driver hears only the head while its one node is paused, so it no longer starts a second attempt.
The task then waits out the cut on that node, which `TaskAwaitsNode` allows. So the case now has a third node, which answers the driver but is too small for the task. It fails in all 12 timings.

## Cost

One more message for each such attempt.

## Review

Kept. It was read against [W9](W9-repeat-cut-short.md), with three attempts in each order. Only an attempt that has returned is passed over, and its outcome cannot change, so the owner decides as it would after that attempt's `Ended`.
At a rejoin, `take_withheld` gives the same outcomes as before: the driver's, from other nodes. A draining node now sends `Withheld` too, for any outcome that it holds back. No new script was written.
