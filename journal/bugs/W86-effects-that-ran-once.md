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

A task still skips the set-up, but it now has the settings that travel with a call, such as the precision of `decimal` ([W112](W112-what-a-child-misses.md)).

## Tests

`test_a_task_runs_a_set_up_that_the_driver_has_run` is expected to fail, as is `W86-pool` in `tests/test_sent_state.py`.
A set-up of `decimal` is now right in a task, which has its caller's context. That is a case of `makes_what_the_callers_did_of`.
`tests/test_set_ups.py` has programs that a fix must leave right.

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

We built a second fix, and undid that too. The flag travelled, and the caller cut each such block down to its assignments inside a library and its calls with names like
`register`, `add_type` or `set_option`. A worker whose guard the changes had closed ran what was left, and the function raised if that failed. It mended 15 forms of flag, and
programs like the eight above stayed right. An independent review then wrote programs against it. The fix made 27 of them, which are right without it, wrong or refused:

| The block | With the fix |
|---|---|
| Has `library.set_output(open(path, "w"))` or `library.init(path)`, or begins a file in an argument or a condition (five programs) | The task erased the driver's rows, with no error. |
| Writes a header with `library.add_row` | The header was there twice. |
| Sets a library, which the driver then sets back or sets otherwise, or which the block itself undoes (seven) | The task had the old setting: 0.33333 in place of 28 digits. |
| Is a loader that calls a set-up with a flag or a cache of its own (three) | A hook was added two or three times, or registering raised. |
| Fills a cache, and the driver filled that by hand | The task had a setting that the driver never made. |
| Sets `decimal`'s precision | A module that the driver had imported earlier computed its constant as 0.0027778 in the worker. |
| Reads an argument or a file, loops, makes a folder or shares its cache (nine) | The function raised in every task, though no result depended on the set-up. |

A list of known calls, and no other call in their arguments, would mend the first two rows, but would leave out every other library, and would not mend the third or the sixth. We did not build that. To run no
code again, and to send the caller's own settings, has since been done for `decimal`, NumPy, pandas and scikit-learn. It has not been tried for other libraries.

## A third attempt

We built a check that only raises, and undid it. It refused a function if a variable that travels is tested and written by a block that calls a library and drops the result.
That refused `logging.basicConfig()` behind a flag, a folder that is made once, and a program of `tests/test_set_ups.py`. All are right today. The caller cannot see whether a result will depend on the effect.

Undoing W17, which caused this, would lose every change to a module's dict or instance, such as `SETTINGS["rate"] = 0.05`. That is silent too, and far more common.

## A fourth attempt

This one ran no code again. It found the numbers that a guarded function assigns in an installed package, such as `mp.dps = 50`, and sent each while the driver's library had it.
It left out a number that the job reads, and a function whose guard mentions a library. Imports got the value of their time, as they do with the script's own assignments.

Of 38 programs with `mpmath`, it mended set-ups that are noted in a dict or in a list of the script's, also behind a late import. It could not mend one that calls the library. We undid it, since it made three right programs wrong, with no error:

| The program | With the fix |
|---|---|
| An import sets `mp.prec = 200`, another module computes a constant, and the set-up then sets `mp.dps` (two forms of flag) | The constant had other bits. Putting `dps` back for that import does not restore `prec`. |
| `if mp.prec < 100:` calls the set-up, and then registers a file type | The task had the number, and so skipped the registration. |

A library's state can be sent safely only by code that knows the library. That is left to try for each further library, and mends the bug for no other.

## A fifth attempt

[Patches](R41-routes-to-a-modules-setting.md#fix) could carry the effect along with the note, if a library's modules were patched as the job's are. That runs no code again.
We tried it by putting a library's source into the job's folder, with the same program for each: `if not S.get("done"): set_up(); S["done"] = True`.

| `set_up` | The task | Each call, on a busy machine |
|---|---|---|
| `mimetypes.add_type`, whose state is in Python | Right | 175 µs |
| `csv.register_dialect`, whose state is native | Still wrong | 30 µs |

So it mends only libraries in pure Python, and we did not build it. Every call would read all that every imported library holds, and each cache that a library fills in the driver would start new workers.

For a native library there is no fix. These two leave the same Python objects behind, and differ only in what native code has done:

| `set_up` | The worker skips it | The worker repeats it |
|---|---|---|
| Sets a static variable, as `csv.register_dialect` does | Wrong | Right |
| Begins a report, to which the driver then adds rows | Right | The rows are lost |

Runtimes that carry no state always repeat it. Today's behaviour stays, also for [W106](W106-set-ups-in-other-forms.md), [W258](W258-set-ups-behind-a-late-import.md) and [W224](W224-a-librarys-flag.md).

## With patches for pools

[Pools now get patches too](R41-patches-for-pools.md). A singleton without data now stays behind. A global flag still travels to a pool, since [leaving it broke right programs](R41-patches-for-pools.md#tried-and-undone).

## Outcome

None, for the class as a whole. One job was run with each of two native libraries, which have the same two functions. Its Python is the same to the byte, and so are the objects that it leaves:

```python
LIB, STATE = ctypes.CDLL(PATH), {}


def work():
    if not STATE:
        LIB.begin()
        STATE["done"] = True
    return LIB.check()
```

In the first library `begin` sets a static variable, and `check` returns it. In the second `begin` empties a report, and `check` adds a row and returns their number.
The driver calls `work`, and then a worker does. One process gives 1 with the first library, and 2 with the second.

| The note is in | The worker | First library | Second library |
|---|---|---|---|
| A dict, also behind a late import; a default; an object with a lock; a singleton with data; a library's flag that the script has reset; for a pool, a global flag | Skips the set-up | **0** | 2 |
| A `once` decorator's list; `functools.cache`; for a task, a global flag | Repeats it | 1 | **1** |

Each form was run as a task and in a pool, and is right with just one library. To raise would refuse the one that is right. So the advice to use `functools.cache` holds only for a set-up that may be repeated.

A sixth attempt covered libraries in Python, and was not kept. It noted the globals of each library that a module names as its import ended. A call raised if that module had a change to send, and a function of it that writes a variable named a library whose globals had changed.

| The driver has run | With the check |
|---|---|
| A set-up that calls `mimetypes.add_type` | An error in place of the wrong answer |
| One that calls `csv.register_dialect`, or sets a logger's level | Still wrong, with no error |
| A memo that calls `re.split` or `mimetypes.guess_type` | An error in place of the right answer, since those libraries fill caches of their own |
| `control_settings`, and the programs of `tests/test_set_ups.py` | They fail |
