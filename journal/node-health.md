# Node health, and whose fault a failure is

## The problem

A node that fails every task at once always has a free CPU, so it attracted the job's whole queue, and every retry. At
4e586d4, one stale mount among 20 nodes failed 3,244 of 5,000 tasks. The scheduler already had four flags on each node
for other faults, two side lists, and three ways of expiring them. A fifth flag would not have been enough, since a
failure, unlike slowness, is usually the job's own fault.

## What was built

- **One record for each node** ([health.rs](../crates/core/src/policy/health.rs)): a list of findings, each with a reason,
  a job if the job may be the cause, and one rule for expiry. The state is the worst of them.
- **One ordering of nodes for a task** ([constraints.rs](../crates/core/src/policy/constraints.rs)). A task goes to the
  nodes with the least drawbacks of those that fit it. So "the last node that fits is never excluded" needs no rule.
- **The evidence** ([failures.rs](../crates/core/src/policy/failures.rs)), and **refunds**
  ([retries.rs](../crates/core/src/owner/retries.rs)).

Each submitter judges for itself, since it has the outcomes. It reports its exclusions in its heartbeats, so the head keeps
nothing that it could not learn again in half a second. The allocator and `tenure status` read them there.

## Why the rule has five parts

These simpler rules were rejected by argument, and not built. The cases in `crates/sim/tests/cases/sick.rs` pin most of the arguments.

| Simpler rule | What defeats it |
|---|---|
| Exclude after some failures in a row | A bug that fails everywhere excludes every node in turn. |
| ...if those tasks then succeed elsewhere | A job often has one node. If all its tasks crash once, every first try is there and every retry elsewhere. So first tries must succeed elsewhere too. |
| ...and keep sending it work until that is known | It takes the whole queue first, and no first try is left to compare. So five failures in a row keep work away for 2 s. |
| ...with a fixed threshold | Tasks that fail at random have long runs on healthy nodes. So the threshold grows with the longest run that another node has recovered from. |
| ...and exclude as soon as all that holds | If only a job's first dozen tasks crash once, its first node looks sick. So the node is offered work once more. |

A task with one retry can meet two sick nodes before either is known. Giving it an extra try would make a real bug run
more often than `max_retries` says. So its error is held back instead, while other tasks' retries may still settle the matter.

## What we got wrong

- **Any success ended a run of failures.** A node that is short of memory kills one worker every 100 ms, and tasks end
  between the kills. With 60 tasks of 0.5 s, 45 runs were lost on it and it was never excluded. Now a success within a
  second of such a kill is ignored: 11 runs were lost, and it was excluded.
- **A retry waited for a silent node that it preferred.** With no head, that could be for ever. Our first remedy ignored
  nodes that had been silent for 3 s, and sent rebuilds round and round on a platform that they had ruled out (seeds
  2068 and 5545). Long silence is now one more drawback, which ranks after that one.

- **Every retry went back to its node if the others stayed busy.** With one sick node of three, and another job on the other
  two for 90 s, one task used all four tries on the sick node, and failed after 11 s. Making every retry wait would be
  simpler, but one chance crash would then hold a task for as long as another job's tasks run, beside an idle CPU. A bug
  would also have to fail on every busy node before its error came. So only the last try waits without limit, and only
  while a single node has failed the task. With one idle node and the rest busy, a bug cannot be told from that, and waits too.
- **The head lent each waiting job the same idle node in every round.** With three jobs and three nodes, each job was only ever
  offered one, and a retry may be avoiding that one. Now a node is offered to every job before it is offered to any again.

## Measured

Real processes on one machine, one run each. No task failed in any of them.

| Nodes | Sick | Tasks | `max_retries` | Runs lost | Excluded |
|---|---|---|---|---|---|
| 20 | 1, stale mount | 5,000 of 20 ms | 3 | 8 | that one |
| 20 | 1, SIGILL | 3,000 of 20 ms | 1 | 8 | that one |
| 3 | 1, stale mount | 5,000 empty | 1 | 45 to 118, in three runs | that one |
| 9 | 3, stale mount | 2,000 of 10 ms | 1 | 23 | those three |
| 6 | 2, no free memory | 900 of 50 ms | 1 | 12 | those two |
| 3 | 1, fails half of its tasks | 2,000 of 5 ms | 1 | 65 | that one |
| 4 | none; 30% of all runs fail | 5,000 of 1 ms | 20 | 2,145 | none |

`laggards.py` ran twice before and twice after, alternately, with a slow CPU, a stutter and a slow link. The counts of runs
on the slow node and of extra runs were within 4 of each other in all but two of the 14 pairs. Those two had a slow link:
68 extra runs became 60 in one, and 9 became 15 in the other.

## Limits

- A job whose tasks all have `max_retries=0` gives no evidence. A node on which they crash is avoided for 2 s at a time.
- An exception that is not retried says nothing, so a stale mount needs `retry_exceptions`.
- Exclusion takes as long as a task does, since some must succeed elsewhere first.
- One task alone that fails on as many sick nodes as it has tries cannot be told from a bug.

## A bad night

`acceptance/bad_night.py` on 32 real machines of 4 cores, with 428,000 tasks of 50 ms. One run. The healthy night took 151 s, and the
bad one 168 s: 1.11 times as long, or 0.99 without the driver's stall and the capacity that was taken away. Both answers were right.

| Fault | What it cost |
|---|---|
| A node failed every task for 150 s | 170 attempts, and no task |
| The driver was stopped for 10 s | that time |
| Another job's task killed its nodes | 4 nodes in 3.6 s, and then `NodeCrashedError` |
| A worker froze | it was replaced after 1.9 s |
| The head's machine was cut off for 15 s | its node's results; with the killed nodes', 14,800 tasks were rebuilt |
| A task stalled for 60 s | it was ended after 13 s |
