# K83: the next task of a chain ran twice after a node's pause

It cost time, and repeated a task's side effects. No value was wrong. It broke B10 of [the list of promises](../../check/PROMISES.md), since nothing was lost.

## How it showed

A node was paused for over 1.2 s, and its task started again on another. A task that needed the result was sent to follow it there. The first node woke
before the second attempt returned. The follower then ran twice, where earlier versions ran it once. Its first outcome was never shown to anybody.

## Cause

The fix for [W9](W9-repeat-cut-short.md). A follower begins as soon as its leader returns, before the owner can hold the outputs back for the other attempt.
It may have read a file that the other attempt had just emptied, so its outcome is given up.

## Fix

No follower is sent after a task that has another attempt out, unless those race because of `backup=True` (`follow`, in `owner/starting.rs`). It waits at its owner until the result is ready.

By reading: a follower that was already on the silent node is recalled, but may begin there before the recall arrives. It is then repeated, like any attempt that runs on a silent node.

## Tests

`runs_once_if_it_reads_no_file` in `tests/bugs/test_checked.py` was the expected failure. The simulator's `the_next_task_of_a_chain_runs_once…` submits the follower
before the pause and during it, and fails without the fix.

## Cost

Reasoned: one round trip for each step of a chain that has an attempt on a silent node, until that node answers or has its verdict.

It changes the course of some simulator seeds. Of the first 30,000, five fail: 9311, 14769 and 23329 as before, and 13697 and 27757, which passed. 7924 now passes.

## Review

By somebody who did not write it. The rule only withholds a follower, which then waits at its owner like any other task. `runs_once_if_it_reads_no_file` and W9's case of the same chain pass with real processes.
Both seeds were traced. In each, the rule changes the timing, and the task at fault has no inputs and follows nothing.

- 13697 is an older bug that had not been recorded: [S50](S50-excluded-by-another-submitter.md). Its script has no chain.
- 27757 is [L8](L8-innocent-tasks.md). Three nodes in a row were crashed under the task by chance, and it brought down the fourth itself.
