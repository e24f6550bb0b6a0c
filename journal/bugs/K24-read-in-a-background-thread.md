# K24: a read in a background thread lent the CPU of a task that ran on (open)

## How it showed

`check.py --theme partitions --seed 27071` broke D29: a node with 2 CPUs ran three tasks for 0.1 s, just after a background thread of one had begun a read.
The link is inferred from the times. Cut down, two tasks run at once on one CPU.

## Cause

The node could not tell a worker's threads apart, so every read that had to wait blocked the running task.

## Fix

A worker marks the reads of every thread but the one that runs tasks (`SideRead`). Never lending for those would deadlock a task that joins
such a thread. So while there are any, a native thread asks the kernel what the task's own thread is doing, and tells the node
(`channel/side_reads.rs`). They block the task only while its process is nearly idle, and its own thread waits on a lock, a queue or
`asyncio`, or keeps waking and sleeping again. When it runs again, the task has its CPU back (`runner/side_reads.rs`).

That made a thread's `get` time out while its task kept the only CPU, where it used to succeed. So such a `get` blocks its task once half its timeout has passed, and at least 0.4 s,
whatever the task is doing, unless it holds memory or a named resource. For the rest of that read, the task may share its CPU with a borrower, as it did before the fix. A timeout in a sound program is worse.

## What is left

A task may also wait for its thread by spinning on a flag, or through a pipe. That looks just like work, and never lending would hang it. So once
such a read has waited for 4 s, they all block that task, as [a task's own polls](H2-tasks-that-poll.md) do. A single long `sleep` is exempt, since it ends by itself.

On an overloaded machine, a thread that waits for the GIL can pass for one that waits for a lock, until the next sample.

## Tests

In `tests/bugs/test_checked.py`: `does_not_lend_a_running`, which was expected to fail, and `does_not_lend_a_sleeping`.
`waits_for_its_reading_thread` tries eight ways to wait, none of which may hang. The simulator's workers do not make side reads.

## Cost

If no CPU is free, the child of a task that waits for its reading thread starts 1 to 32 ms later, by reasoning. If the task polls, it starts one more
poll later, and if it spins or waits through a pipe, 4 s later. Such a worker has one more thread, which wakes every 1 to 16 ms. A worker has two new requests to its node.
Two tasks that each read 300 children in turn through a thread took 0.74 s and not 0.32 s.

## Review

Fourteen programs were run before and after the fix, on an overloaded machine: recursion through thread pools, `asyncio.to_thread`, joblib's threads, a prefetching
queue, pipes and named resources. None hung.

One had two running holders of one licence, where it had one before. The task had lent it, and then one of its threads computed, so the node no longer held
back the answers of the others. A task now stays blocked while a borrower has its named resources. The test is `beside_a_borrower_because`.

If the child needs what its parent holds, and the parent works or sleeps meanwhile, the child now has to wait. That is the purpose, and these are its costs:

- A thread's `get` times out where it succeeded, if its task computes or is in one `sleep` for that long, and no other CPU is free.
  That takes a timeout of under half a second, or a task that holds memory or a named resource.
- Sixteen holders of one licence that each computed between short waits for a thread took 40 s and not 8 s. Three tasks that waited through a pipe took 14 s and not 1 s.

Lending after 4 s still breaks the promise that no more tasks run than there are CPUs. Nothing tells a task that spins on a flag from one that works, and a hang is worse.
`does_not_lend_a_computing` shows it, and is expected to fail.

A second review kept those costs. A task that waits on a pipe may be running a subprocess that uses its CPU or its licence, so lending there would bring the bug back.
`keeps_the_only_cpu` passes with a timeout of 3 s, and is expected to fail with one of 0.3 s. Lending for so short a read would lend at once for every thread that polls. Three holders of one licence that each read four children through threads took 6.5 s, against 5.5 s at 69e2c57.

A third review attacked the lending at half a timeout. A task held the only licence and ran a subprocess for 2 s, while its thread polled for a child with `get(timeout=1)`.
The child took the licence after 0.5 s, so there were two holders, where there had been one. Now only a task that holds nothing but CPUs lends in that way.
Test: `a_licence_that_is_in_use`. A holder's thread times out as it did before, and `keeps_the_only_cpu` has that case, which is expected to fail. A task whose thread polls
with a timeout of over 0.4 s still shares its CPU sooner than it did.

A fourth review ran nine programs on one CPU. A parent held a CPU, a licence or memory that its four children needed too, and waited for threads with `get(timeout=3)` by `result`, by polling or in `asyncio`. None timed out.
