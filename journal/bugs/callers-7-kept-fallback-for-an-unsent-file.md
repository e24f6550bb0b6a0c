# callers-7: the fallback for an unsent file is kept, and later tasks use it

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

A loader returns 0 if `rate.txt` does not exist, and only the driver has that file. It is a per-worker builder, or a module's function under `functools.cache`. The first task raised, as it should. A task of another function then returned 0 for 5, with no error.

`docs/guide.md` says that "A task that needs a file which its node lacks raises a `RuntimeError`" (P39).

## Cause

`confirm_so_far` in `_functions/loaded.py` remembers the missed files for one loaded function. The worker lives on, with the per-worker object or the module's cache. This comes from reading the code.

## Proposed fix

Retire the worker when `check_missed` raises, as after a `StateError`. That would mend callers-18 too, except in a pool of one worker.

Until then, send the file with `working_dir`.

## Test

The test is `test_a_fallback_that_was_refused_is_not_kept_for_the_next_task` in `tests/code/test_fallbacks_for_unsent_files.py`.
