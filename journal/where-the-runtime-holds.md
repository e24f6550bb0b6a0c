# Where the runtime keeps a handle or a view

Promise 3 counts from the program's last reference, so the runtime's own references must not outlast it by much. A new cache belongs in this
table, and needs a row in `HOLDERS` of `tests/bugs/test_letting_go.py`. A test in quotes is one of those rows.

| Place | What it keeps | When it lets go | Test |
|---|---|---|---|
| `_Function._pickled`: a function's pickle, watch and templates | The handles of its globals, closure and classes | At a call that sees a change, or 5 to 10 s after its last call | "a global", "a closure", "a script's class", "an array of objects" |
| `RemoteFunction._template` | The same, for each set of options | Every 5 s | "a function's other options" |
| The watch of a large function, and those of `_put_globals` | Views, and the variables' old values | 5 s after a change | Those of [W85](bugs/W85-dropped-views.md) |
| `Caller`: its patches, changes and watch | The handles in the modules' variables | 5 s after a change, or 5 to 10 s after the last call | "a module's variable", "a module's table", "a module's class" |
| `_patching.found`, the patches that imports found | No handle: such a patch is kept empty | | "a module's remote function" |
| A worker's `inherited` changes, `_patching`'s tables, and its patched modules | Its group's handles, and what tasks have cached from them | When it is retired, after 10 s of idleness | "a cache in an old group's worker", "an old group's worker that has pickled it", "a parent in an old group" |
| A task's own `Caller`, and the functions that it has called | The handles that it has put in variables | When it ends, or by the same timer | "a task's own change" |
| A worker's loaded functions | Nothing: one with handles is loaded for each task | | "a global" |
| A worker's copy of the script's globals, which is a cycle | The function's handles | 5 s after the task, or after the next if that is running ([R68](bugs/R68-handles-in-deleted-globals.md#still-open)) | `during_the_workers_next_task` |
| An error's traceback | Its readers' frames | With the error, since it is in no cycle | "a caught error", "a future's error", "an awaited error", `freed_after_an_error`, `has_caught_a_tasks_error` |
| `Resolver._pending` | A future's handle, and its answer's pins | When that is settled, cancelled or interrupted | "an interrupted future", `cancelled_tasks_that_were_reading` |
| `Completions` | The handles that it has yet to yield | As it yields them, or is dropped | "an abandoned as_completed" |
| `Heirs` | The pins of the views that a forked child has inherited | When the child exits | `forked_child_keeps_the_store` |
| A forked child's mappings and descriptors | The whole store | At the fork, unless it has a view | `forked_child_keeps_the_store`, `had_forked_a_pool` |

A pool's workers keep their state, with any handles in it, until the pool ends.

`make test-soak` runs such programs under faults for `SOAK_SECONDS`, and then compares the stores, disks, processes and descriptors with those at the start,
from outside the runtime.
