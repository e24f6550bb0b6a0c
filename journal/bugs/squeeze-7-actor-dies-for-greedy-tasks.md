# squeeze-7: a high priority's actor is killed for a low priority's tasks

## How it showed

A tester of scarce memory, slow links and priorities found it. An actor declared 600 MB and used 450. Four tasks of a lower priority declared nothing and used 400 MB each. The node killed each task three times, and then the actor.

## Cause

A killed task started again at once, so it soon used up its three evictions. The node then killed the largest worker, whatever its priority or its declared memory.

## Fix

[One rule](../who-dies-for-memory.md) now says who makes room, and a killed task waits for it.

## Tests

`test_a_high_prioritys_actor_outlasts_a_low_prioritys_greedy_tasks`.

## Cost

After a kill, fewer tasks of that function run on that node, for up to a minute. A task that can run again may now be killed before a larger actor.
