# The Python packages as layers

## The problem

Once `python/tenure` was in packages, more than 30 imports still went against the best order that we found. Many were inside functions.
`_values`, `_code`, `_state`, `_script_globals`, `_api`, `_batches`, `_actors` and `_connectors` were all in one cycle.

## What was done

| Cycle | Remedy |
|---|---|
| Pickling needed the job's modules, declarations and digests, and `_state` needed pickling. | Those parts only read. They became `_inspection`, below both. |
| Pickling needed `references`, `torch_generator`, `watch` and `cached_results`. | They make or check pickles, so they moved into `_values`. |
| `remote` made actors and `f.map` made batches, while both were built on remote functions. | `TaskFunction` submits tasks. `_decorator.py`, above them all, has `remote` and the public subclass. |
| `_code` packed an error, refused a stub and answered a question about preloading. | Its callers pass those three functions. |
| `init` and exit called the connectors. | The session has a list of steps for each. |
| `TaskError.__reduce__` imported its maker. | The facts that an error keeps have that method. |

Saved runs are unaffected, since a saved value names nothing of tenure's.

## Options that were dropped

- Joining `_values`, `_state` and `_script_globals` would have ended their cycle by hiding it in a package of about 100 files.
- Counting only imports at the top of a file would have passed with far fewer changes. The test counts those in functions, those under
  `TYPE_CHECKING` and names given to `import_module`. It does not see what the native module imports.

Modules within one package may still import each other. No test was removed or replaced. The fixture `driver_that_accepts_preloading` patches the same answer in its new place.

## The cycle that is left in the core

The folders of `owner/` still form one cycle. `OwnerState` has a table from most of them, and their functions take all of it. Moving the types
down would not be enough, since the calls go both ways too: `tasks/starting.rs` fails a task through `retries/failing.rs`, which
restarts it, and `copies/securing.rs` and `tasks/ending.rs` call each other. There are two ways to end it, and neither was built:

- One flat folder of about 75 files would meet the rule, and lose the listing that shows where a task is retried or a result freed.
- Turning the upward calls into queued events would change the order of effects. That is a redesign, which needs long simulator runs.
