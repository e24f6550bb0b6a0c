# pinned-7: Some modules on a task's own path are still not compared (open)

A tester of packages and saved runs found it at 28793943. Its kind is "wrong answer" (model-labelled). It is no regression: 0.2.0 fails too.

**What it takes.** A task imports a module from a path that it adds. The module first appears between two launches, or it differs and the first launch
wrote or touched it after `init`.

**How it showed.** Saved and new names come from different code.

**The promise.** `docs/overnight.md` compares the "modules that tasks find on a path of their own, or import only if they exist".

**The cause**, from reading the code. `TaskImports` in `_resume/task_imports.py` looks for an absent module only on the driver's path, and records no
file that has changed since `init`. It is what the fix of resume-9 left.

**A way round it.** Import the module in the driver too.

**A proposed fix.** Record the folders in which a module was missed, and compare a late file's checksum when a task first finds it.

**The test.** Run `pytest --runxfail tests/resuming/test_restorations_against_unbroken_runs.py -k a_change_on_a_tasks_own_path`.
