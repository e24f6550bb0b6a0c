# W86: a task skips a set-up that the driver has run (open)

## How it showed

A module registers something with a library once, and remembers that in an instance, a list or a dict. The driver runs it, and
then the task skips it. This was right at d808c23.

## Cause

That object has changed, so it travels ([W17](W17-changes-to-modules.md)). The effect inside the library does not.

## Fix

None. Flags that are globals or class attributes are recognised ([W81](W81-state-of-one-process.md)), and so are global sets
([K10](K10-marks-of-one-process.md)). A dict cannot be told from data, and leaving an instance's flag behind would have its loader
fill the driver's table a second time. Use a global flag or `functools.cache`, or do the set-up at import.

## Tests

`test_a_task_runs_a_set_up_that_the_driver_has_run` is expected to fail.

## Cost

None.

## Review

We built a fix, and undid it. It parsed the job's modules for blocks that run only until they set a flag in an instance, a list or a dict.
If nothing else that such a block may fill had changed, the worker kept its own flag and ran the block again. That mended nine kinds of
flag, but not a set-up that also loads data. An independent review then broke eight programs that are right without it:

| The block | With the fix |
|---|---|
| Begins a report with `open(path, "w")` | The task erased the driver's rows. |
| Makes a folder | `FileExistsError` |
| Sets a spread, or fills a list, which the driver then resets (two programs) | A price of 105 in place of 100, and fees of 3 in place of 0 |
| Seeds `random` | 40 tasks drew 20 different numbers. |
| Sets an environment variable, which the driver then changes | The task had the first value. |
| Turns on an option that the task reads through `vars` or `**` (two programs) | The option was off. |

More rules could mend some of these, but not the first two. `register(name)` must run in each process and `create(name)` must not, and
the job's code looks the same for both. `test_a_task_does_not_repeat_a_set_up_whose_effect_it_has` keeps three of these programs.
