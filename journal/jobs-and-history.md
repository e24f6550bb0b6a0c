# Outcomes, the history, killing a job, and single tasks

**The problem.** Successful, failed and killed jobs all read "ended", and were gone after 20 minutes. Nothing could stop a job.
A count could not say which trade had failed. A killed job's busy time fell to zero, because killing a worker reset the time at which its task had begun.

## Where the record comes from

| Option | Verdict |
|---|---|
| The driver writes its own record | A killed driver writes nothing, and every user needs the bucket's credentials. Not built. |
| The head polls the nodes, as `tenure jobs` does | One TLS handshake with each node at each poll, and 3 s for a silent one. Not built. |
| Counts in each heartbeat | The core would have to carry them, and the simulator and the model checker with it. Not built. |
| **Each node's shell sends the totals that have changed, every 2 s, on its connection to the head** | Chosen. No core reads them. Totals can be lost or repeated, so a new head needs no handover. |

Storage is reached through `tenure._storage` in a child process, from one thread. A call into Python from the head would have
been shorter, but a hung mount would then hold the head's exit. A file's name has the job's start, id and a hash of its name, so a search reads only what it returns.

**The exit status.** Python's `atexit` cannot see it, so `sys.exit(3)` would pass for success. Wrapping `sys.exit` misses `raise SystemExit`. So the
driver leaves as "exiting", and a handler of the C library's `on_exit` sends the status. If that never arrives the job is `lost`, and is never guessed to have succeeded.

## Killing

Asking the driver to stop does nothing if it is paused. So the head also gives the verdict that a driver's death would bring, and the nodes need no new rule.
A daemon leaves its process group and its parent, `env -i` drops a mark in the environment, and most nodes have no delegated control group.
The limit on file locks is inherited through all of that and is not enforced, so it carries the job's id.

## Arguments

They are described from their encoding, by the reader. Calling `repr` in the worker would have shown the values of handles too, but it runs the user's code, and
gives nothing for a task that crashed or has yet to run. A pickle is loaded with a stand-in for each class. A first limit of 2 KiB was too small: one dataclass of the script takes 3.3 KB.

A result under 1 KiB keeps no recipe, so a total had no lineage at all. A ring of 1 MiB now keeps those calls. That is soon washed out, so results with the bytes
of a NaN have their own table, and each points at the earliest that it descends from. `GetTimeoutError` asks only its own node, since a survey could outlast the timeout.

## Figures

Four cores of a shared machine, a build without LTO, one run each of `acceptance/operators.py`. Each includes the command's start.

| | Time |
|---|---|
| `kill`, of 10,000 nested tasks with daemons, 1 GiB and 200,000 results | CPUs free in 0.47 s, memory in 1.2 s |
| `jobs --past`, 102,000 jobs in a folder | 0.43 s, then 0.22 s; by name 0.23 s; 10,000 of them 2.7 s. The head had 57 MiB. |
| `tasks` and `stack`, behind 1,000,000 recipes | 0.41 s and 0.15 s |

The cost of observing was measured in turns against 4de46e82, at a load average of 70 on 32 cores. The later build also has six unrelated commits.

| | Before | After |
|---|---|---|
| CPU of all processes for an empty task, µs (6 runs) | 51.3 (46.1 to 57.9) | 52.4 (43.1 to 61.6) |
| `bench.py nightly --fault none --scale 0.15`, seconds (3 runs) | 5.0 (4.8 to 6.3) | 4.0 (3.6 to 4.2) |

The second row is too noisy to show a bound of 2%. The first is the better evidence: even its widest gap, 16 µs, is under 1% of the main job's task of 2 ms.
Neither was run with `--history`, or on more than four nodes.

## Tests that changed

No fault test was replaced, and no known issue was closed.

- `test_a_job_that_has_ended_is_listed_and_keeps_its_logs` expects `succeeded` and the job's counts, where it expected `ended` and none.
- The made-up dead nodes of `test_a_thousand_nodes_fit_on_a_screen_and_one_can_be_found` are now marked `missing`. Its assertions are the same.

## Limits

- A job that ends while no head can be reached is `lost`, whatever its outcome. Its driver could leave the outcome with the nodes that witness its leaving.
- A head that restarts forgets a kill, so a driver that was paused throughout can come back.
- A NaN is not followed through a result of 1 KiB or more, or through another node's results.
