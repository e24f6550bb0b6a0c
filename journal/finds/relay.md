# A test of the core's changes since 0da81b0d

A tester read most of the changes to the core and to workers, and ran small programs on real processes, on both this code and 0.2.0. The finds have the prefix `relay` in [the known issues](../../docs/known-issues.md).

## What held

- A task that made 3,000 calls and then raised lost none, since they fitted the window.
- A job ended within a second though its actor had SQLite open and had used Arrow and Polars.
- A task's exit handler that replaces a file did so at the job's end.
- An argument's function kept the actor's value of a global when the actor passed it on to a task.

## Seen, and not filed

- Forty tasks that each caught a read's timeout used forty workers and took 4 s. In 0.2.0 they used one, and took 1 s. Their `put` values stayed readable.
- A dropped actor's own actors die 6 s after it. Seven of twelve queued calls were lost, and a task of the dropped actor's failed. In 0.2.0 none of that work was done.

## A failed run

The first test of relay-5 cached a lambda, and passed. That cannot be pickled, which makes the handler run. A named function shows the bug.

## Leads

- A later task that raises may cancel the waiting calls of a finished task's thread.
- A module's `weakref.finalize` did not run in a worker, and the guide's table does not mention those.
- Second copies, drains, leases, caps and lending were only read, and not put under load.
