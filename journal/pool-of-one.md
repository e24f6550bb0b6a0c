# The only worker of an `Executor(1)`

**Problem.** A program may treat an `Executor(1)` as one process, so that each call goes on from the last. To survive the loss of that
worker, every result carried a checkpoint of what the calls had changed, and a new worker restored it. No survey of a Python process is
complete. After several rounds of mending, 1,050 lines still left 7 test cases with a wrong answer and no error, among them an XML parser
that came back empty and an initializer whose command emptied the file that earlier calls had written. Another 7 cases raised needlessly.

| Option | Result |
|---|---|
| Keep the checkpoints, and survey more kinds of object | Each round found more kinds. State behind a native pointer cannot be seen at all. |
| Run all earlier calls again in the new worker | It repeats their side effects, and keeps every argument for as long as the pool lives. Not built. |
| Claim a worker with an empty task first, so that even the first call names one | It costs a round trip, and gives up the retry of the first call, which is safe. Not built. |
| **Each call names the worker of the call before, and any other worker refuses it** | 80 lines. No wrong answer is possible, and the standard pool does the same. |

**Details that matter.**

- The refusal comes before the initializer and before any import, since either may destroy what the calls wrote.
- A worker also refuses a call that it has run already. That happens when the outcome was lost on its way, and a second run would count twice.
  A retry that the program has asked for with `retry_exceptions` is allowed.
- An exception with a pickle of its own loses the report of its worker. The next call then names the last known worker. If there is none, it
  accepts only a worker that has run a call of this pool.
- Such a call can succeed on one node only. The scheduler used to move it from a node that had been silent for about 6 s, after any failed
  attempt, and when the node was short of room. Each move would now break a pool whose worker is well, so a task with a home stays there until
  the node leaves or is declared dead. With no head, it waits until the node or a head is back.
- `backup=True` is ignored, since the backup would be refused, and its error could win.

**Cost.** A drain or a verdict now breaks such a pool, where simple state used to move.

## A result in passing trouble

The owner took such a call's result for any task's. If its node was silent for 3.5 s ([tape-3](bugs/tape-3-pool-of-one-and-a-paused-node.md)), or had no room ([strain-4](bugs/strain-4-full-store-breaks-an-only-worker.md)), the owner ran the call again. The worker refused that, and the pool took the refusal for the worker's loss.

**The result of a task with a home is now treated as an actor's answer, by the same code.** The worker waits for room, and the owner fetches the value before it is ready and waits for a silent node.
A repeat that still reaches the live worker fails that call alone, with `ObjectLostError`. Only another worker's refusal breaks the pool.

| Option | Result |
|---|---|
| `keep=True`, or `max_retries=0` | Tried. A download that fails still starts the task again. |
| The worker keeps its last result, and answers a repeat with that | Not built. An idle worker would hold a large result, and the handles in it, until the next call. |

**Cost.** A result of 1 to 64 KiB now goes through the store, since only there can it wait for room. A result must also fit the store of the owner's node, as an actor's must.

## Tests

| Removed or changed | Now |
|---|---|
| The tables of `test_pool_of_one.py` and `test_pool_moves.py`, which demanded an exact move or an error | One table with all their programs. Four calls must equal the standard pool's, and the call after a kill must raise. |
| `test_exact_moves.py`, on which initializers and threads allow a move | No move is allowed. The rows that calls wrote must outlast the three destructive initializers, and a count shows that the initializer runs once. |
| The moves in `test_pools.py` | The same programs kill the worker under both pools, and must print the same, including `BrokenProcessPool`. The loss of a node is in `test_pool_of_one.py`. |
| A call that raised in a second worker while the first was paused | `test_calls_wait_for_a_silent_node_that_nobody_has_declared_dead`: the call never leaves. |
| A large variable and a text file's position in a checkpoint, and `test_collected_pieces.py`, on the list of pieces that a checkpoint read | Gone with the checkpoints. |
| Two tests of `test_connectors.py` that accepted the right value or an error | They demand the error after a kill, and the right value otherwise. |

The known issues R157, R51 and W4d are closed.
