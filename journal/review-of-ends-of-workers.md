# A review of the ends of workers, drafts and the head's own records

**This is a model's review.** The model wrote none of the changes: 765e2896, ecb172d3 and d10e8c92.

## Tests

Every changed test was read. None got looser without a reason in the design. `a_workers_own_thread_finishes_its_file` is a fault test, and keeps its assertions and its timing.
In `what_a_task_has_left_is_finished`, a thread or a pool's call now ends inside its task, so those cases no longer test the worker's ending. The cases that start a thread in a per-worker object's builder do.

## Proofs

| Row | Verdict |
|---|---|
| known-19, known-34, leads-8, the server's half of system-1, desk-31, the rest of user-3, shocks-9, traders-3, the rest of known-13 | No refutation was found. |
| known-36 | Refuted. A retry is always allowed, and nobody needs half an output. A runtime that traced a task's descendants could retry whenever a signal from outside the task ends one. The task's own `timeout` is inside it. That is too hard, but not impossible. |
| attempts-4 | It holds only where the file system lacks `O_TMPFILE`, as NFS does. |

## Programs

Twelve modules were each called three times: in one process, in tasks, and in tasks at b2aa64cc. None gave a wrong result with no error.

| The module | Outcome |
|---|---|
| Writes its rows to one file in an exit handler, by a rename there, or in `__del__` | The job fails and names the remedy. At b2aa64cc it lost the rows, printed an error and exited with 0. |
| Uses joblib, a kept process pool, `asyncio.to_thread`, a `QueueListener`, a `MemoryHandler`, a zip file in memory, or a gzip file that it drops | Right |
| Opens SQLite or a temporary folder as it is imported | It raises and asks for a declaration, as at b2aa64cc. |

One loss was found by reading. With a single task, its worker could create that file, and the driver's own handler then replaced it, with status 0. The author mended that in 83416298, and such a job now fails too.
The reviewer ran that program only after the mend.

Drafts and the head's own records were only read. No node or worker was killed.
