# R150: `Executor.shutdown` returns before its workers have ended

Found by a tester, in the review of 2abdb65e.

## How it showed

An initializer sets `sys.stdout` to a file for each worker. After the `with` block those files are empty, and if the script then ends they stay so: 0 lines of 20, with status 0.

A lock or an exclusive database that an initializer has opened is still held after `shutdown`, in 10 runs of 10, so the script's next step fails with `database is locked`. The standard pool joins its workers.

No fault is needed. It breaks D30, N1.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

`_wait_for_workers` (`_executor.py:202`) waits only for nodes where `node_if_unfinished` (`:390`) has seen threads, finalizers or calls. Other workers end later, and are killed if the job ends first, before `_worker.py:99` flushes their streams.

## Fix

Every call reports its node, so `shutdown(wait=True)` waits for the pool's workers on all of them. The node asks at once, and no longer only at its next tick.

The cost: `shutdown` takes a round trip, and waits up to 8 s if nodes are silent.

## Tests

They are in `test_everyday_scripts.py`. `pytest tests/bugs -k "print_to_their_own_files or database_is_free"` runs those and their controls.

## Review

Each `shutdown` took 0.4 to 1 s, since an idle node ticks only with its heartbeat, both to retire the workers and to ask again. The workers are now retired when their node is asked,
and the asking node ticks while it waits. It takes 0.05 s.

`shutdown` returned after a node was killed, restarted or paused, and with no head. Two more faults are mended, and their tests are in `test_pool_endings.py`:

- The waits for silent nodes added up while no head could declare them dead: three of four took 16 to 24 s. All the nodes are now asked before any is waited for.
- It did not return while an idle worker was stopped by `SIGSTOP`. Once its pool has ended, such a worker is now retired and continued, as in a drain.
