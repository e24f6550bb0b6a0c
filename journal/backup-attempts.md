# Backup attempts and time limits

**The problem.** A worker that froze in a 50 ms task held up its job for ever, beside idle CPUs. Work ran again only when a
whole *node* looked slow, which two mechanisms decided (`paces.rs` from attempts that had ended, and `stalls.rs` from those
that had not). They took care never to act on one long task, because times alone cannot tell that from a frozen one.

**The choice.** Act on one long task, and limit the cost of being wrong.

- `policy/task_times.rs` is the one table. It had been three, with two means and two kinds of peak.
- `policy/backups.rs` is the one rule, and its budget.
- `policy/stragglers.rs` counts late and lost attempts against their node, and records the result in its health.
- The runner says when an attempt has run for a second. The submitter used to guess which of its attempts had a CPU, from
  the order in which it had sent them. That guesswork is gone.
- A worker that freezes *between* tasks needs no backup. Its turnstile shows that it has started nothing, so the runner takes the
  work back and sets the worker aside.

This is more code than it replaces, since the old mechanisms never raced two attempts, killed one, or kept a budget.

## Slow nodes, before and after

The job of `acceptance/laggards.py` in the simulator: seconds, and in brackets the extra runs, as means of 24 timings.
"Before" is 7aff9bc. Without the slow node the job takes 6.05 s as chains, and 6.13 s as a stencil.

| One node of five | chains, before | after | stencil, before | after |
|---|---|---|---|---|
| Well | 4.84 (0) | 4.84 (0) | 4.94 (0) | 4.94 (0) |
| 3 times slower | 7.22 (0) | 7.22 (0) | 6.17 (0) | 6.17 (0) |
| 10 times slower | 6.02 (2.1) | 6.50 (2.9) | 6.10 (3.2) | 6.17 (2.3) |
| 30 times slower | 7.06 (2.0) | 6.11 (2.0) | 7.56 (2.0) | 6.22 (2.4) |
| 300 times slower | 6.06 (2.0) | 6.21 (2.0) | 6.19 (2.0) | 6.24 (2.3) |
| The same, from 2 s into the job | 6.02 (2.0) | 6.02 (2.0) | 5.67 (2.0) | 5.76 (2.6) |
| Two of six, 10 times slower | 6.02 (4.0) | 6.21 (3.6) | 6.38 (5.4) | 6.74 (4.8) |
| A very slow disk | 6.01 (2.0) | 6.01 (1.0) | 11.01 (2.4) | 6.34 (3.6) |
| A very slow link | 6.11 (96) | 6.11 (96) | 6.52 (11.7) | 6.52 (11.7) |

Some rows are up to 0.5 s worse, and some are 1 to 5 s better. In a job this small the budget allows one backup at a time,
where all of a slow node's work used to move at once.

On real nodes, one run each on a busy machine, the extra runs of the stencil went from 4 to 3 with a slow CPU, from 5 to 1 with a
node that stops and starts, and from 6 to 10 with a slow link.

On healthy nodes, of 25,000 tasks with log-normal lengths, those that ran twice went from 0, 0 and 5 (sigma 0.5, 1 and 2) to
0, 8 and 113. That is the price of acting on one long task.

## What went wrong on the way

The figures are the worst of 24 timings of the stencil, with a node 300 times slower, unless they say otherwise.

- **A new worker's imports look like a stall**, and killing it for that would leave its node cold for ever. So a cold attempt is allowed
  twice the longest cold run, and more on a node where one has lost. At first that used the loser's whole run, and applied to
  attempts that were running already: 26.5 s.
- **A lost backup was charged its straggler's whole run.** One that lost by a moment then used up the budget, and chains on a node
  that became 30 times slower took 8.2 s instead of 6.0.
- **A backup that was recalled** for a free CPU waited as if it had failed: 8.5 s. I first blamed the test for an idle CPU, and then the
  order of the queue. Neither change moved that figure.
- **A fixed total of one attempt** would let one long task leave a later frozen one waiting for ever. So beyond the budget there is still a
  backup, for a straggler that has run five times as long as has been wasted.

## What stays

**Hedging's two special cases.** dfc7fbc deleted `hedge_neighbours` and `is_better_made_elsewhere`. With a link that becomes very slow
2 s into the stencil, the mean went from 7.35 to 7.85 s, the worst from 8.0 to 11.5 s, and the extra runs from 99 to 122. A job with
a 30 s ancestor took 55 s, against a limit of 34. Three of the simulator's cases failed, so both are back.

**`store/meters.rs`.** It times downloads, which no task's time shows. A node with a slow link also still has all its work moved at once. When
its attempts were left to the backup rule as well, that 11.5 s became 102 s.

## Time limits

The runner kills the worker, so a limit holds with no help from the task or its owner. It is one more way for a worker to
die (`Exit::TimedOut`), so it is counted, retried and refunded as the others are. The worker says when it calls the function, and only
for a task with a limit. Counting from the assignment would have included imports, which every retry repeats in a new worker.

## Stopped workers

A backup needs finished tasks to compare with, and a CPU. With `SIGSTOP`, these jobs had not ended after 45 s: the only task of
its function, sixty tasks that were each a new lambda, and three frozen tasks on three CPUs. But the kernel knows that the worker
is stopped. So the fork server asks it twice a second, and the node kills the worker (`runner/frozen.rs`). All three jobs now end.

Two other ways were rejected by argument. Lending the worker's CPU to a backup would not free its other resources. Sending
`SIGCONT` would overrule whoever had stopped it.

At first the attempt was simply handed back. On a node where every worker froze, it then went to that same node again and again.
So it now counts as a failure of the node, which the next attempt avoids, and a worker that freezes as it starts is a false start.

## Not handled

- A function that has returned fewer than three times has no stragglers, so a task of it that stalls is waited for.
- A backup needs a CPU, and any other resource that its task asks for. A stalled task that holds the only one is waited for.
- A backup's failure is ignored, so a stalled task whose backups all raise is waited for too.
- A fork server that is itself stopped starts no workers, and reports none.
- A subprocess that has left its worker's process group outlives a time limit.
