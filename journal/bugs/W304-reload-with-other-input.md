# W304: tasks miss a reload that has read other input (open)

## How it showed

In a review of [W152](W152-command-line-of-tasks.md). A module reads the command line or a file as it is imported. The script changes that for each scenario, and calls `importlib.reload`.
A worker that has imported the module gives the first scenario's numbers for all, with no error. With a file, it did so before W152's fix too. Each new pool was right with the command line.

A worker that has not imported it does so once, with the reload's command line. That is wrong in a pool that began before the reload, and for a module that keeps what its first import took out of `sys.argv`.
Both were right until the lines were offered after a reload. That stays, since without it each new pool has the first scenario's arguments.

## Cause

What a reload has made counts as the module's state at import, so no variable seems changed. The source is the same, so there is no warning either.

## What was tried

Tasks now follow a reload with other arguments, since [each command line has its own workers](R20-program-at-the-call.md). For a changed file, see [the outcome](#outcome).

## Tests

The other `W304` cases in `tests/test_files_of_imports.py` are expected to fail. `reloaded_for_each_command_line` passes.

## Outcome

Tried, and the case of a changed file is fixed. Calls carry the number of the driver's reloads (`_code/pins.py`), so tasks after a reload get new workers, which read the file again.
The test is `follow_a_reload_that_has_read_another_file` in `tests/test_updating_imports.py`. Each reload now costs the start of workers.
By reading, a new worker reads the file as it is then. So a call that still waits when the file changes again has the later contents, and so has a module that copied a value and was not reloaded.

For the rest, workers were given the command line of the module's first import. `W304-kept` and `W304-older-pool` passed, but both cases of `reloaded_for_each_command_line` had the first scenario for all, with no error. It was undone.

## Review

An `Executor(1)` kept its state over a reload. Two things were found, and their tests are in `tests/bugs/test_review_of_imports.py`.

Each retry of an import that fails counted as a reload. So a script that tries an optional module before each call had a new worker for each. That is mended: only an import that ends counts (`optional_import`).

A file changes, and the script reloads a module that does not read it. The new workers read it again for the module that does, where the old ones had the driver's value (`another_is_reloaded`, which is expected to fail).
The fix stays, since that program was right only until any worker started, while a reload that reads a changed file was wrong in every worker that had the module.
