# A job's own packages

## The problem

A team that needed another version of a package had to unpack wheels into `py_modules` by hand, with their dependencies.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| What travels | Pins; requirements with every hash; a `pylock.toml` for the driver's platform | The lock. Pins let an index serve other bytes under one version, or a node use another index. Requirements list the hashes of every platform's wheels. The lock names only the files that fit, with their addresses. |
| Who builds | The first worker; the fork server | The fork server. A worker could fetch the lock from the driver, but its task's `timeout` and the watch for hung tasks would count the build, and killing it would start the build again. So the lock travels in `Job`, compressed, and has a limit. |
| Isolated, or on top of the node's packages | | On top, as in Ray. Isolation would need tenure's own build to be on an index. The price is that a missing package falls back to the node's, so each worker checks that every package is still there. That check does not read every file. |
| Entering it | `exec` of its interpreter; changing `sys.path` and `sys.prefix` | In place, which saves starting Python twice. If the fork server had already imported a package that the job replaces, each worker does an `exec`. |
| Power loss | Sync every file; record the boot id | The boot id. |

A failed build fails the tasks that went to that node, even if other nodes have built it. Handing them back would hide the message until every node had failed.
A rebuild that meets it is tried again, as for any error in a rebuild.

## What went wrong

- uv ignores the `--hash` options of the requirements that it resolves. The driver compares them with the lock.
- An array from a driver with NumPy 2 did not load under NumPy 1.26, whose aliases omit `numpy._core.numeric`. The build adds that one.
- The first version raised the build's failure before a task had begun, which ended the worker and used up the retries.

## Figures

From `init` to the first result, with NumPy 1.26 for tasks and 2.4 in the driver, on one node of a busy machine, with an index on the local network. Each figure is one run.

| | `init` | First result |
|---|---|---|
| No environment | 0.03 to 0.05 s | 0.04 to 0.13 s |
| Built now | 0.22 s | 1.15 s |
| Cached, with its fork server alive | 0.18 s | 0.04 and 0.05 s |
| Cached, after its fork server has exited | 0.19 s | 0.30 s |
