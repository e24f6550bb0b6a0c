# H1: nested tasks stop beside a long task

H2, H6, H8 and P1 are holes in the same mechanism. This file has the rule that they share.

## How it showed

With no fault, `fib(19)` made of nested tasks stopped with three CPUs of four idle, for as long as one unrelated task ran.
A linear recursion stopped beside a task that took no CPU, beside a deeper blocked task, and after 65,535 resubmissions.

## Cause

A job at its limit of workers could start only a task that outranked *all* its blocked ones. Tasks that could not start
were handed back only if the job ran *nothing* on that node, and until then they filled their submitter's window. So
progress depended on unrelated tasks ending. Depth was also a `u16`.

## Fix

The rule, which opens `runner/worker_limit.rs`: **the limit delays an attempt and never refuses it for good, and the delay
does not depend on any other task ending.** A program then finishes because every step on a task's way has an end:

1. *It reaches a runner.* What a blocked task waits for inherits a higher rank, and leaves its queue first. An attempt
   that the limit delays is handed back, whatever else runs. Queues take turns for the room that this makes
   (`policy/scheduler/rotation.rs`), and a submitter that is crowded out is told to prefer other nodes.
2. *It gets a worker.* At once if it is deeper than its job's **newest** blocked task, and otherwise after a pause. The
   pause doubles with each extra task at the same depth, so processes grow with the logarithm of the time.
3. *It gets its CPU and resources*, which every waiting task lends (`runner/lending.rs`, H2 and H6).
4. *Its waiter goes on.* A held answer waits only for tasks that are not blocked (P1).

The limit now also covers idle workers. Before, a flood of tasks that each ran a child and then blocked had no bound.
Depth is a `u32`.

What remains: a task that is queued behind a flood of blocked tasks *at its own depth* waits for one pause for each of
them, which in practice means until they end. The node cannot tell it from the flood. An attempt that is void for lack of
a verdict doubles the pause too, since each leaves a worker behind.

## Tests

- `tests/bugs/test_core.py`: `tree_of_tasks_finishes` and the three `linear_recursion` tests.
- `tests/test_waiting.py`: a recursion beside a deeper one, the bound under a flood, and random nested programs.
- The simulator's `cases/nesting.rs` runs random programs that pass the limit, with polling, licences held while waiting,
  fractions of a CPU and long neighbours (`plan/nesting.rs`). They have no faults, and are not among the seeds of
  `make test-sim`. Only a job that is alone floods, since the oracle knows a node's limit and not each job's part of it.
  They found four more holes while this was built: three in H2's file, and the need for turns between queues.

No test was replaced. An independent review ran 10 random nested programs, a recursion of callbacks 70 deep, and wide trees,
beside long tasks and with nodes killed or paused. It found no hang in the limit. P1's and H2's files have what it did find.

## Cost

- Protocol: `Rank.depth` is wider.
- The number of workers no longer has a fixed ceiling. Reasoned: a flood that stays blocked gains 8 in an hour.
- Measured once on a loaded machine, for `fib(19)` on one node of 4 CPUs: 2.3 s and 75 processes, against 4.7 s and 127.

## Second review

Somebody who wrote none of this ran 45 random programs of 90 to 360 tasks on one to three nodes, some with two jobs, and some
with a node killed or paused. Their tasks poll, wait in threads and on futures, wait for their elders'
results, hold licences, memory and up to three GPUs, and ask for 0 to 2 CPUs, beside long tasks. With no fault, all finished, and no
resource had too many holders. With a fault only the answer was checked.

One program with a paused node did not end in 4 runs of 12. It retried `OwnerLostError` without limit. The lost owner's descendants
are not cancelled, so one was retried for ever while its waiter kept the licence. With 4 retries it finished 12 times of 12.

`wait_for_each_other` in `tests/test_waiting.py` is a short version. Reading the code found one hang, [H36](H36-the-last-of-many.md).
