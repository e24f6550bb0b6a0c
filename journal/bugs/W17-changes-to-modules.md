# W17: a task does not see what the driver changed in a module

## How it showed

After `market.VOLATILITY = 0.5` in the driver, a task that reads it, or calls a function of `market` that does, gets the
value that importing gives. After `from market import CURVE` and a change to it, the task sees the change and the
module's functions do not. A pool that spawns does the same. One process, and a pool that forks, do not.

## Cause

A module travels as its source. Only the globals that a function pickled by value names itself travel as values.

## Fix

A variable of the job's modules travels with each function if it has changed since the import (`_modules.py`), and the code
that the job has sent can reach it by name (`_reach.py`). Tasks with different changes run in different groups of workers, and
a new worker makes the changes once, in place where the driver did (`_changes.py`). A call's arguments may bring code that
reaches further, so the call is made again if pickling them finds more.

Putting the values in place for each task, in shared workers, was built first. It failed: a curve that a base run had cached
in the module was still there in the stressed run.

A worker keeps its own locks, connections and generators ([W38](W38-generators-of-modules.md)), and some of what the task's own
code would load ([W42](W42-left-to-the-worker.md)). Using a new value that could not be pickled raises. As after a fork, whatever
else the driver has made lazily, such as a temporary path, is now the same in all workers. Changes that `_modules.py` cannot see
([W5g](W5g-changes-that-are-not-seen.md)) do not travel here either.

## Tests

`test_a_task_sees_what_the_driver_changed_in_a_module`, and in `tests/test_one_process.py` "each call has the driver's modules as they
are then", "a module has what it copied from one that the driver had changed", "a module's object is changed in place", "a
module's nested class is changed" and "what the driver loaded for itself does no harm".

## Cost

Each new value needs new workers: about 9 ms on a busy machine, plus their imports. A program that changes such a variable
100 times is warned. A log or a cache that both the driver's loop and its tasks fill costs a worker for each call, until it has
about 1,000 parts. With 100 variables in reach, a call takes about 4 µs more, and a function's first call about 0.3 ms more.
With all of scikit-learn as the job's own code, 1,400 were in reach: a call took 0.36 ms in all, and a first call 15 ms.
By reasoning, that first call also reads up to 64 MiB of each large variable in reach, and every function carries the changed
values. A handle among them stays held for as long as the group's workers live, so a registry of handles that the tasks'
code also fills is not sent. What the driver drops from a changed variable is let go up to 5 s later.

## Review

An independent review broke it in ordinary programs. [W80](W80-stale-changes-in-a-thread.md),
[W81](W81-state-of-one-process.md), [W82](W82-imports-after-a-change.md), [W83](W83-objects-that-were-passed-over.md) and
[W88](W88-a-worker-for-each-call.md) mend that, and replace what is said above of temporary paths and logs.
It also found [W86](W86-effects-that-ran-once.md) and [W87](W87-changes-read-through-another-module.md). Rebuilds after a node was
killed gave equal values.
