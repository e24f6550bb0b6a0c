# pinned-7: Some modules on a task's own path are still not compared

A tester of packages and saved runs found it at 28793943. Its kind is "wrong answer" (model-labelled). It is no regression: 0.2.0 fails too.

**What it takes.** A task imports a module from a path that it adds. The module first appears between two launches, or it differs and the first launch
wrote or touched it after `init`.

**How it showed.** Saved and new names come from different code.

**The promise.** `docs/overnight.md` compares the "modules that tasks find on a path of their own, or import only if they exist".

**The cause**, from reading the code. `TaskImports` in `_resume/task_imports.py` looks for an absent module only on the driver's path, and records no
file that has changed since `init`. It is what the fix of resume-9 left.

**The fix.** The manifest has the modules in each folder that tasks have searched, and a launch is refused if one has gained a module that a task had
asked for. A file that was written after `init` is compared once the next launch has written it, or before a task gets it. So what a refused launch
has left does not refuse the next. Comments do not count, since a generated module often has a time in one. A module that a task has written is a
result, and is not compared.

**The test.** Run `pytest tests/resuming/test_restorations_against_unbroken_runs.py -k "own_path or generate"`.
