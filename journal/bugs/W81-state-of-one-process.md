# W81: a task got state that belongs to the driver's process

## How it showed

These were right at d808c23, and the fix of [W17](W17-changes-to-modules.md) broke them, once the driver had used the module
itself. A table was filled twice. A flag said "connected" beside no connection. A logger had no handlers, an open file was a
string, and a temporary path was the driver's. A singleton's generator gave all workers the same draws. A pool of threads
hung. A sentinel was not itself, and a copy's `__del__` ran.

In the other direction, a setting stayed behind if it stood beside a counter or a lock, or was changed with `+=`. So did a
choice between two sentinels, and a change to an object with slots that a default argument refers to.

## Cause

A loader was taken to be one function, and all the globals that it mentions. And a value that could not be pickled was copied
part by part, also if it was a library's machinery.

## Fix

A loader (`_loaders.py`) now includes what its calls fill, the attributes that a class method sets, and the step in `if not
IS_READY: set_up()`. If it is left to the worker, the settings that it reads still travel. Only `+= 1` makes a counter.
Loggers, open files, a library's machinery, and a name that a loader made with `getpid`, `gethostname`, `mkdtemp` or
`mkstemp` are the worker's own. These rules go by appearances: see [W86](W86-effects-that-ran-once.md).

## Tests

`test_a_task_finds_in_each_module_what_the_driver_does` in `tests/test_module_state.py`.

## Cost

A setting that the driver changes inside a lazily made object is missed if that object has a generator, as at d808c23
([W42](W42-left-to-the-worker.md)).

## Review

An independent attack tried descriptors, temporary directories, unique prefixes, caches by `id` and databases that are made on first use:
see [W102](W102-more-values-of-one-process.md) and [W106](W106-set-ups-in-other-forms.md).
