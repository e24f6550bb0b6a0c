# W51: an Executor missed what imports had done to other modules

## How it showed

- After `import swap`, which registers itself in `registry`, a call found the registry empty.
- A module that read `config.RATE` through a helper, as it was imported, had the last rate and not the one of its time.
- After `config.MODE = config.FAST`, `MODE is FAST` was false in a worker.
- A change to an object that also has a lock was dropped.
- A function that the script had registered in a module had other globals than the calls and the initializer.
- All the globals of the module that first imported tenure passed for changes.

## Cause

W5b took a module's first values when the outermost import ended, repeated only the imports that named a changed module
themselves, pickled each value alone, and ignored what it could not pickle.

## Fix

A module's first values are taken when its own import ends. A worker repeats the imports of all modules that use a changed one,
directly or not (`_inheritance.py`). What only imports have changed is left to those imports, unless one fails. An object that an unchanged
global has too is sent by that name. The script's functions and classes are those of the pool's copy of the script. A dict or an object that cannot be pickled whole is sent entry by entry. Any other such value raises when a call uses it.

## Tests

`test_a_project_prints_what_it_does_with_the_standard_pool` and `cannot_be_sent`, in `tests/test_changed_modules.py`.

## Cost

In a project with a registry, a new worker imports most modules at once, as one that is spawned does.

## Review

Its imports at once destroyed a file: see W91. A value that is pickled but cannot be loaded, such as a local copy of Dask's filled dispatch table, still raises when it is used.
