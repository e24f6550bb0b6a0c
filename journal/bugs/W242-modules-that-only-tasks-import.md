# W242: a module that only tasks import misses the driver's settings

[Patches](R41-routes-to-a-modules-setting.md#fix) have since mended the rest, and its tests pass. What follows describes the earlier state.

## How it showed

The driver sets `config.RATE`. A task runs `from lib.bond import price` inside a function, and `price` reads that rate. The driver has never imported `lib.bond`. The task has the default rate, with no error.
The same happens if a job's description names the pricer by a dotted path, or if a package imports its modules on first use. An Executor is right, and so is the first program once the script imports `lib.bond`.

## Cause

A changed variable travels only if the code that the caller has sent can reach it, and that is judged by the functions that the caller has loaded. It has none of that module.

## Fix

Where the code in reach has an import statement for a module of the job's that is not loaded, the caller compiles that module's source and runs none of it (`_unimported.py`).
It takes the names of the definitions that the code mentions, of the decorated ones, and of the other statements, and goes on through their imports. It leaves out what only a script or a type checker runs.

## Still open

A module that is imported by a string, as with a dotted path or a package that imports on first use. For a computed name all the changed variables would have to travel, with the costs of
[W86](W86-effects-that-ran-once.md) and [W88](W88-a-worker-for-each-call.md). By its design the search also misses a module that is not on the caller's `sys.path`, and a variable that such a module looks up by a computed name.

Import the module in the script, and with a statement in the task's code.

## Tests

`test_a_module_that_only_tasks_import_sees_the_drivers_settings` in `tests/test_risk_programs.py` has four cases, which fail without the fix. The case `W242` there is expected to fail.

## Cost

Each search looks for the files of those modules and reads them. Each is compiled once.

Of 14 programs that were compared with one process, nine were wrong and are now right, and three were right and still are. Two had been right only because nothing travelled:

- The module calls another's function that sets up a library once and notes that in a dict, and the driver has called it. Tasks now skip the set-up, **with no error**.
  That is [W86](W86-effects-that-ran-once.md), which the same program meets if the script imports the module.
- The module has `from config import RATE`, a task imports it, and only then does the driver set the rate. Later tasks now have the new rate, since their worker imports the module afresh. One process keeps the old one.

We kept the fix, since a module that reads a setting is far more common than the first, and the second has the rate that the driver asked for.

## Review

Seventeen programs with an import inside a task's function were compared with one process, with and without the fix: set-ups, loggers, caches, a connection, registries, imports that assign, a missing module, and loops.
One was wrong and is now right. Only the two above went wrong. They are open as [W258](W258-set-ups-behind-a-late-import.md) and [W259](W259-late-import-that-runs-again.md), and the fix stays.

With 60 unimported modules, 2,000 calls took 4.2 s, against 4.5 s before. But a large value that such a module reads now costs at each call, as one does that the task's own code names.
On a busy machine, 500 calls that read an array of 8 MB took 4.8 s instead of 1.6 s. With one that the driver had loaded into a dict, they took 17 s instead of 1 s.
