# W86: a task skips a set-up that the driver has run (partly open)

## How it showed

A module registers something with a library once, and remembers that in an instance, a list or a dict. The driver runs it, and
then the task skips it. This was right at d808c23.

## Cause

That object has changed, so it travels ([W17](W17-changes-to-modules.md)). The effect inside the library does not.

## Fix

The object still travels, but the worker keeps its own flag in it (`_set_ups.py`). An attribute, an entry or a collection of names is
a flag if all of these hold:

- The tasks' code reads it only to skip the block that sets it, and the script does not mention it.
- The function returns the same way whether or not the block runs.
- Nothing else that the block may fill has changed. The worker compares the other parts of the object with its own.

Such a block can only be there for its effect elsewhere. Flags that are globals or class attributes were recognised already
([W81](W81-state-of-one-process.md)), and so were global sets ([K10](K10-marks-of-one-process.md)).

**Still open:** a set-up that also loads data or makes an object, or whose flag is used in any other way. With this module:

```python
def rates():
    global RATES
    if RATES is None:
        RATES = load()  # It also registers a format with a library.
    return RATES
```

a driver that calls `rates()` needs its tasks to run `load`. A driver that calls `rates().update(usd=0.05)` needs them not to, or they
lose that rate. Both leave a dict where the import left `None`, and nothing records what `load` returned. Leaving every such
variable to the worker is d808c23, where the second program was wrong.

## Tests

`test_a_task_runs_a_set_up_whose_flag_only_the_driver_has_set` has nine kinds of flag, and five that look like one and must travel.
`test_a_task_runs_a_set_up_that_has_also_loaded_data_in_the_driver` is expected to fail.

## Cost

If a module's variable has changed, the caller parses the script and the modules whose code mentions a part of it, once each.
With all of scikit-learn as the job's own code and one setting changed, a function's first call takes 0.25 s, and took 0.11 s.
A block whose effect is outside the process, such as writing a file, runs again in each worker, as at d808c23.
