# Programs of a trading desk, against one process

A tester of the clients and connectors wrote small programs such as a bank's engineers would. Each ran in one process, on the release e24b8baa, and on the newest code. The 34 finds are `desk-1` to `desk-34` in `journal/bugs/`, and their kinds are model-labelled. None needs a fault.

## What held

- About 30 subclasses of libraries' classes were right as arguments, results, items and fixed arguments, and in an Executor. So were 24 layouts of overlapping arrays.
- Twenty-four ways to change the script's state each went through 30 ways to make a call. Apart from the finds and one lead below, each gave one process's answer or raised `StateError`.
- `map` agreed with the built-in for 26 kinds of iterable. No item saw another's change to any of 28 kinds of fixed argument, and none ran twice beside 16 kinds of frame.
- `tenure.output` published the files of pandas, Polars, NumPy, HDF5, SQLite and Excel, also from threads that wrote one path.
- Threads with different decimal contexts shared functions, batches, streams and pools. scikit-learn and SciPy gave their own answers through joblib and an Executor.
- Handles behind builders, items, pools and failed items were freed within 31 s.
- Four runs of about two minutes on three nodes had 56 kills and 25 pauses. All 741 rounds of batches, streams, awaited handles, per-worker curves, drafts, an Executor, joblib and Dask were right.

## Runs that failed for other reasons

The first two runs of the subclasses failed, for a missing import and for the first lead below. The second run under faults did not start at first, because its harness had lost its temporary folder.

## Leads

- Tasks raise `StateError` once the driver has made an instance of a module's pydantic model that has a private attribute. So they do for a module's `ArgumentParser`, a used `numpy.vectorize`, and the loggers of loguru and structlog. The release does too.
- A module with 10,000 seed sequences made 1,000 tasks take 53 s, and 7 s in the release. A log that each task opens beside a large per-worker object took 32 s for 3.5 s. Two functions of an Executor that each set QuantLib's date took 21 s for 2 s. Each is one run on a busy machine.
- A fixed frame with 50,000 lists in a column kept 2,000 items from ending within 70 s, in the release too.
- In a task, a module's NumPy generator shows the runtime's mark as its state's `uinteger`.
- An Executor that a task has made misses the script's subclasses in `__subclasses__()`.
- Dask's `store` into a target that only adds to a number loses the sum, with no error.
- An import's header was discarded from a worker's own file, if a command had just made that file.
- A nested `tenure.output(draft.with_suffix(".sha"))` is dropped with the outer draft, though the warning advises a `tenure.output` of its own.
- After nodes were killed, four hidden folders of drafts stayed, each with only its lock, though their files had been written again. No test shows it.
- Submitted jobs, other versions of Python and network file systems were not tried.
