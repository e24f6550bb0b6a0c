# W232: a worker repeats a module's relative move (open)

## How it showed

In a review of [W169](W169-surroundings-of-the-driver.md), a module called `os.chdir("..")` as it was imported. Its tasks read the files of the folder above the driver's, with no error.
They had been right before tasks followed their caller. A pool's calls were wrong before that too.

## Cause

The worker follows its caller to the new directory, and then imports the module, which moves again from there.

## Fix

A task's worker imports such a module in the directory in which the caller's import began, and then returns to the caller's present one.
If its machine lacks the caller's directory, the module's own move lasts, as before.

The same holds for an Executor's calls, if just one module has moved, and its import came after tenure's (`moving_imports` in `_call_settings.py`).

## What is left

For tasks, an import that came before `init`. For an Executor, one that came before tenure's, which repeats an absolute move too, or two modules that move. For joblib and Dask, any.
These are older than W169's fix.
A fix for these was built and taken out: see the review. Left to try for tasks: give every import before `init` its own directory, as an Executor does. The same goes for joblib and Dask.
For two modules: let an outer import keep an inner one's move, though that has its own directory. Nobody saw where an import before tenure's began.

A module that reads a relative file, and then imports one that moves, reads it in the new directory in a worker (`W232-outer`). That is a regression. Only the innermost import that moves is given
its first directory, and its move is undone as it ends, so giving the outer one its own would spoil what it reads afterwards. Nothing was built. A fix is left to try: let the inner move last until the outer import ends.

## Tests

The cases about modules that move in `tests/test_drivers_surroundings.py`. The `W232` cases and `does_not_repeat_a_move` there are expected to fail.

## Cost

One pass over the job's modules as an Executor starts: 0.2 ms for 300. Tasks pay nothing more.

## Review

The fix at first also covered tasks, and any module from before tenure's import whose source has `chdir`. Six programs that were right then read another folder's file, with no error.
In each a module moves to an absolute path beside its own file, which is what the README advises.

- With a `working_dir`, tasks do not follow the driver, so they need the module's own move to last. It was taken back.
- A second module reads a relative path after the first has moved, and the script then moves on. The worker returned from the first one's move before the second had read.

In a pool, a module that moved and then imported another that moved read the wrong file, where it had failed.

So the fix was narrowed to an Executor, whose other imports have their own directories, and to a single move that tenure has seen. "A module reads where another has moved to" is the guard.
Then 34 programs with pools were compared: relative and absolute moves, nested and sibling imports, a later move, a `working_dir`, an initializer, children and a pool in a task.
None was worse than before, and nine that had failed or been wrong were right.

A third review ran 17 more, and kept the narrowed fix: eight are now right, and one is now wrong (`W232-once`). That module moves only if an environment variable is unset, sets it, and reads a relative path.
The worker has the variable, so it reads where the import began. A move with no such guard is likelier, and was as silently wrong.

## Outcome

Tried, and undone. A worker began each import, of the job's modules and of installed ones, in the directory in which the caller's began, and returned afterwards. An inner import's move lasted until the outer one ended.
That mended five `W232` cases, three of [W300](W300-packages-imported-before-a-move.md#outcome) and `W141-directory`. But it made right programs wrong, as the next section says.

Leaving an Executor's import in the present directory, if it also sets an environment variable, was tried too.
`W232-once` passed, but a module with no such guard then moved twice (`also_sets_a_variable` in `tests/test_import_guards.py`).

## Review of that attempt

Three programs that were right in a task became wrong, with no error. They are guards in `tests/bugs/test_review_of_imports.py`.

- A module is the first to import tenure, then imports one that moves to an absolute path, and reads a relative file. Nobody saw its import begin, so the inner move was taken back, and it read the old directory's file (`first_to_import_tenure`).
- Before `init`, a module moves to a folder that it makes with `mkdtemp`. Each worker made its own, and then returned to the driver's. So it wrote a relative file there, and read a stale one in its own (`each_process_its_own`).
- An import runs a command and begins a report at a relative path, and the script moves before `init`. A worker's import now reached the driver's report, and [emptied it](W91-imports-that-no-call-needs.md#still-open) (`moved_away_from`).

The attempt's own tests had a fourth: two modules call a function that moves only once, and a task imports them in the other order.
The second and third follow from the rule itself, so there was no small mend. The renamed cases have their old names again, and are expected to fail.
