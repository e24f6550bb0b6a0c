# Shipping code

cloudpickle sends a function of an imported module by name. Until now a worker found that module only because it
was given the driver's `sys.path`, which works on one machine. Even there, a rebuild ran whatever the file had
become, so an edit in mid-job could break promise 1.

## The options

Only the last was built. The others were ruled out on paper.

| Option | Against it |
|---|---|
| Pickle local modules by value | It misses an `import` inside a function, and a package's data. Each class arrives as a new class in each pickle. |
| Pack every local folder at `init` | Start-up would cost as much as the working directory is large, and a notebook's is often a home folder. It misses what is written or put on `sys.path` later. |
| `put` a bundle, and hold it for the job | It would sit in shared memory all night. A worker that read it would be a borrower, so the outputs of its task would have to be kept, and it is not known in time which modules the bundle needs. |
| Workers ask their driver | It adds a request to the core, and an import may have to wait for the driver. |

The request is a relay with no state: `Want` and `Supply`. It needs no retry, because it can be lost only with a
verdict on the worker's node or the driver's, and either kills the worker. It touches no handle, so the holding
protocol never hears of code.

## The choices within it

- **The unit is a top-level module or package**, as a zip named by its hash. Jobs that differ in one module share
  the others.
- **What the driver has imported is frozen at once, and the rest on demand.** On demand alone would miss an edit
  between the submission and the first import. At once alone would miss an import inside a task.
- **What is frozen is served on the node's thread.** A driver may keep the GIL for minutes, and a test has one do
  so while its first task starts.
- **A worker asks for the list of local names** at most once a task, and only if the task imports something new.
  So importing pandas costs one round trip, not one for each module that it tries.
- **The cache is in the node's folder**, not the user's home. A node that stops leaves nothing, and one that
  starts trusts nothing. The price is one more fetch after a restart.
- **`env_vars` start a new interpreter.** The template has loaded NumPy and its BLAS, which have read their
  variables by then. The worker keeps its descriptors across the `exec`, so its node sees no difference.

## What it costs

From the first `remote` call of a job to its result, on a warm node with no cache. Each is the median of nine, with
the best in brackets, on a machine with a load of 140 on 32 cores.

| The job has | ms |
|---|---|
| No local module | 10 (7) |
| One small module | 32 (24) |
| A package of 375 files and 5.9 MB | 202 (181) |
| `env_vars`, which cost this for each worker | 103 (65) |

## A wrong guess

A fetched module's folder first went at the end of `sys.path`, since the importer finds it anyway. But a package
with no `__init__.py` searches `sys.path` for its parts again whenever that changes. On the driver's own machine it
then found the live files ahead of the frozen ones. The folder now goes first.

## Limits

- Every node fetches from the driver, over the control link, 256 KiB at a time. That suits code. A working
  directory of hundreds of megabytes on a thousand nodes would want the store's trees of copies.
- Unpacked files were not checked again. [Now they are](verifying-code.md).
- If a node's disk was full, a module was imported from an archive in memory. That [gave wrong answers](bugs/R19-an-archive-for-a-folder.md).
