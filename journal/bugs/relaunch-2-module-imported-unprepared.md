# relaunch-2: a module is imported before the function has prepared it

Found by a tester of version 2 of saved runs. It is a wrong answer (model-labelled). The release does not have it.

## How it showed

A function loaded some settings and then imported a module that reads them. The resumed launch printed `[0, 1, 2, 3]`, where an unbroken one gives `[5, 6, 7, 8]`. If the function adds a folder to the search path instead, its first name is computed again.

## Cause

`Checkpoints.load_or_call` imports the modules that the saved call imported, without the code that came before the import. The wrong module then stays for all later calls.

## Fix

A skipped call's imports are no longer repeated. The variables of such a module are left out until it is imported, if the manifest has compared its file. Otherwise the name is computed again.

## Test

See `is_not_imported_unprepared` in `tests/resuming/test_sound_relaunches.py`.
