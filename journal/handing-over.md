# Handing over returned handles

A handle that a task made died with the task's worker, even after it was returned (known-14). On machines that come and go, that lost whole jobs.
Now the caller makes its own *twin* of each returned handle, with a copy of its recipe. [The design](../docs/design/handing-over.md) has the steps.

## What else was considered

| Option | Why not |
|---|---|
| Move ownership | A result's name contains its owner, and every borrower, store and recipe has that name. All of them would need a forwarding address, which dies with the machine too. |
| The worker writes the caller's names into its output, from a block of numbers | It cannot rename what a pending child's arguments or a stored `put` already contain. |
| The core rewrites the bytes | The core does not know the encoding, and a changed value has another checksum, so it could not share its copies. |
| The task is ready only when its children are | A task that returns a pending graph would hold up its caller, and one that returns a gate's handle would never end. |
| A twin that loses its lender gives up the parent's attempt | That would also cancel the children that nobody was handed. |
| A twin of a pending twin asks the first original directly | The twin in the middle and the last could both stray, and run the task twice. So each asks the one before it, and falls back along the chain. |

So bytes never change, and a reader gets a list of renamed handles beside them.

## Why it cannot be the default

This is what stays of known-14: without `hand_over` and off a `--spot` node, a returned handle dies with its worker.

The brief says that the process which creates a handle owns it, and that reads fail within 10 s of the owner's death. The frozen scenarios `owner_worker_killed`,
`owner_node_restarted` and `owner_node_silent` hold the runtime to that. In each, a plain task on a plain node returns a `put`, finished results and a pending task.
The driver reads that output, the worker is lost, and every read of those handles must raise `OwnerLostError`. A read that still gives the value after 10 s fails the scenario.

Take a program that makes the same calls and meets the same fault, and whose author wants the values. Up to the read, the runtime sees the same in both. So it gives
both the same answer, and the scenarios fix that answer. Only something that the scenarios do not say can tell them apart, and `hand_over=True` and `--spot` are that.

The same holds for a task's children that it has not returned: they are its worker's, by the same rule. Their loss costs only time, since the task's retry submits them again.
A handle that a task gives to an actor or another task, and does not return, is lost to that borrower as the scenario `owner_worker_killed` demands of its "blocked task".

The test is `a_handle_that_a_task_has_returned_outlives_the_tasks_worker`.

## What was measured

`churn.py` ran its `handles` and `nested` jobs on 20 nodes with `--spot`, on a busy machine, and one node was lost in each job of 17 s. Each case ran once. All 39 books were right in all eight.

| Time against the ideal | No loss | Silent | Killed | 5 s of notice |
|---|---|---|---|---|
| `handles` | 1.14 | 1.21 | 1.14 | 1.16 |
| `nested` | 1.18 | 1.21 | 1.14 | 1.27 |

The simulator's first seeds found four bugs: a late answer for an original that had been given up, an output that waited for a twin which had been dropped, a task with several outputs that got two twins,
and an audit that freed one output's copy while another's was still being listed.

## What is left

- **An unfinished call of an actor has no recipe** (twins-51). Its answer is addressed to the worker, so the twin fails if that one's machine is lost first. The end of a generator fails if even the worker is. See below.
- **The caller waits out the originals' leases** if the lender's whole node is lost. Otherwise it [asks that node](hand-over-at-any-size.md#a-family-ends-by-an-answer).
- **A twin and its original are rebuilt apart** (twins-53). Each owner sees only its own attempts.

### Why twins-51 is still open

If only the worker dies, its node can often [keep the call](bugs/twins-51-a-handed-over-call-dies-with-its-worker.md). The rest of this section is about the loss of its machine.

A runtime could do better, so it is no limit. Four mends were worked out on paper, and none was built.

| Option | What stands in the way |
|---|---|
| The output waits for the call, as it does for a finished handle. | It is ten lines, and covers generators too. But a task that returns `queue.get.remote()` to a caller that then fills the queue would hang with no fault, and on a `--spot` node that program has asked for nothing. |
| The same for only a few seconds | The chance of a loss grows with the call's length, so this removes the part that matters least. |
| Run the parent again, and take the answer of its new call. | The actor would act twice for a parent that its caller has already seen finish. That turns an error into a wrong total. |
| The twin gets the call as its recipe, and the actor's host runs it once under either name. | This is the right design. The list below is what it takes. |

- The host must keep each answer of a task that hands over, until the lender or the caller lets it go. Otherwise the answer can be lost on its way through the lender.
- Such an answer may be large or hold handles. Promise 3 then needs the caller to register with the host, or it is dropped while a paused caller still wants it.
- The lender's *earlier* calls to that actor must be handed over too, with their inputs. After `account.add.remote(x); return account.total.remote()`, a twin of the second call alone would give a wrong total.
- If the actor has restarted, nobody knows whether the call ran, so the twin needs the call's retries and its epoch.
- A generator's end needs the same for its items.

The last stage looked at it again, and left it. Waiting only where that cannot deadlock is no mend: a call that waits for its caller's next step looks exactly like a slow one, and the row's own test is such a call.
