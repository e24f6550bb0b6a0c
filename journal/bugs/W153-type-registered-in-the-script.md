# W153: tasks missed a type that the script registered between calls (open)

## How it showed

The script registered a type with its own `singledispatch` function after the first call of a remote function that uses it. Later tasks
used the default, with no error.

## Cause

A function is sent again when what it was pickled with has changed, and the registry was not among what is watched.

## Fix

It is watched (`_sending.py`). A module's function is another case: [W113](W113-type-registered-again.md).

## Tests

"a type that the script registers between calls" in `tests/test_one_process.py`.

## Cost

Each call compares the registry's entries.

## Still open

An `Executor`'s running workers miss such a registration, as those of the standard pool do. `after_a_pool_has_begun` in `tests/bugs/test_leftover_cases.py` is expected to fail.

## Review

It held for a type that is registered again and again, a `singledispatchmethod`, and a dispatcher that is itself the remote function.

## Outcome

Tried. Each call of a pool carried the registrations that the job's modules had gained since its first. `after_a_pool_has_begun` passed, which compares with a pool of threads.
The same program then disagreed with `ProcessPoolExecutor`, as it does not today. No answer suits both, and the process pool is an Executor's reference, so it was undone.
