# W112: a child misses some of what its parent has changed (partly open)

## How it showed

An independent review compared nested programs with one process. In each of these the child's answer differed, with no error:

- The parent sets an environment variable, the decimal context or NumPy's print options. The driver's context and options were missed too.
- The parent changes a module that the child names only in a string, as a default argument. That is close to [W101](W101-modules-named-by-chance.md).
- The child sets an attribute of a helper function, and the next parent clears its own copy's attributes. The next child still has it.
  The same went for a global that each parent set to 0.

## Cause

No setting travelled with a call. The search for the modules that code can reach read the strings in the code, but not those among its defaults.
And a parent that resets a value to what it already is makes the same pickle as the last parent did, so a worker used the function that it had loaded for that one.

## Fix

- Each call compares the decimal context, NumPy's settings and a worker's variables with those that its function was sent with (`_call_settings.py`).
  What differs from the default travels, and selects a group of workers. Making a setting for one task and then taking it back was rejected:
  a set-up that runs once may have made the same one meanwhile. What an import puts in a variable stays behind, since it is often a path on that machine.
- A function's default arguments count among its strings (`_reach.py`).
- If a parent's own code changes a global that its child's code changes too, workers load that child anew for each parent (`may_be_reset` in `_sending.py`).

## What is left

- The locale and a parent's options of other libraries do not travel. The directory and the options of pandas and scikit-learn do since [W169](W169-surroundings-of-the-driver.md).
- A variable that a recursive task sets does not reach its children. We built a version that sent it while its setter was still running. A recursive task that
  ran a set-up and marked it then had children that skipped it, with no error, so that was taken out.
- A set-up that a variable marks is skipped if it is a library's or in an argument. [W182](W182-variables-for-the-driver-alone.md) has a fix that was undone, and the attempt at fewer workers.
- A caller that sets the default sends nothing. Its task may run where an earlier task or an import has left another value.
- A worker makes its settings once. So a task has what an earlier one has left, even if its caller has made the same setting again since.
- A reset is not seen if it is made through another name, or by a function that the child has too. That looks just like a table which both load on first use, and which must not be loaded for each parent.

## Tests

In `tests/test_one_process.py`: "a child has its parent's environment variables", "a task has its caller's decimal context", "a module that its default argument names"
and "a parent resets". Each failed before. "A set-up that ran once is not undone" guards the choice of groups. So did "its parent's directory".
The `W112` cases there show what is left, and are expected to fail.

## Cost

A call took 3.6 to 5.9 µs of the driver's thread before and 4.8 to 7.1 µs after, on a loaded machine. Each new combination of settings costs the start of a worker, so a parent that puts its own id in a variable needs one for its children:
100 such parents took 1.35 s and not 0.18 s.
Threads with different settings that call one function in turn pickle it each time. A child that may be reset is pickled twice by each parent, and loses what it had cached in the script's globals.

## Review

About 40 programs were run in one process, at 69e2c57 and with the fix. These had been right, and the fix broke them. Each is mended, and has a test in `tests/test_one_process.py`:

- Imports ran under the caller's later settings. That is [W141](W141-imports-under-a-callers-settings.md), and a part of it is open.
- A set-up that ran once was undone, since a worker made the caller's setting again for each function or child. It now does so once. That leaves `W112-again` wrong, as it was before the fix.
- A child skipped a module's set-up, because it had the variable with which its parent had marked that as done. A variable now stays behind if a module's function that the parent's children can reach has set it.
- A child loaded its tables again for each parent that only read them, or if it called `np.append` and the parent used `np`. The parent must now change the global too.
- A node without NumPy failed tasks that do not use it, once the driver had set NumPy's options. It now ignores them.

Sticky flags, traps, a rebuild, threads and `mock.patch.dict` gave what one process gives.

These costs stay. They were measured once, on an overloaded machine, with one CPU:

| | Before | After |
|---|---|---|
| 145 calls, each with another precision, whose workers import NumPy | 1.9 s | over 60 s |
| 15 parents that put their id in a variable, whose children import SciPy | 6 s | 39 s |
| 80 calls of a function with 24 MB of globals, in and out of `np.errstate` in turn | 1.4 s | 12 s |

The fix had replaced two cases that were expected to fail, and the program of one, `W112-attribute`, was still wrong. A child with no state was not pickled again for the next parent.
It now is if it may be reset. Both old programs are back word for word, and pass: "each new value of its parent's variable" and "clears the attributes".

A second review found [W142](W142-default-decimal-context.md), and two more children that skipped a set-up: one of the script's, and one in a module's function that was an argument.
Both are mended. In return a recursive task's variable no longer reaches its children, as at 69e2c57 (`W112-recursion`). Two regressions stay, as expected failures: a set-up in a function of the script's
that is an argument (`W112-flag`; also a library's, `W112-parent`), and a worker for each new value (`W112-workers`). The fix stays, since a task that ignores its script's precision is more common, and silent.

## Outcome

Tried, in part. The attempts on a recursive task's variable, on a setting that is made again and on the number of workers are described above, and no other was made. The set-up that a variable marks is the case of [the two libraries of W86](W86-effects-that-ran-once.md#outcome).
Nothing was tried for a reset through a helper or for a caller that sets the default. Other libraries' settings are [W5g](W5g-changes-that-are-not-seen.md#outcome).
