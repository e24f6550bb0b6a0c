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
- If a parent's own code mentions a global that its child's code changes, workers load that child anew for each parent (`may_be_reset` in `_sending.py`).

## What is left

- The current directory, the locale and the options of other libraries do not travel. Those of pandas and scikit-learn do since [W169](W169-surroundings-of-the-driver.md).
- A caller that sets the default sends nothing. Its task may run where an earlier task or an import has left another value.
- A reset is not seen if it is made by a function that the child has too. That looks just like a table which both load on first use, and which must not be loaded for each parent.

## Tests

In `tests/test_one_process.py`: "a child has its parent's environment variables", "a task has its caller's decimal context", "a module that its default argument names"
and "a parent resets". Each failed before. "A set-up that ran once is not undone" guards the choice of groups. The two `W112` cases there show the first and the last
of what is left, and are expected to fail.

## Cost

A call took 3.6 to 5.9 µs of the driver's thread before and 4.8 to 7.1 µs after, on a loaded machine. Each new combination of settings costs the start of a worker, so a parent that puts its own id in a variable needs one for its children:
100 such parents took 1.35 s and not 0.18 s.
Threads with different settings that call one function in turn pickle it each time. A child that may be reset is pickled twice by each parent, and loses what it had cached in the script's globals.
