# R114: An Executor's worker keeps a variable that the script has deleted or set back to its base's value

Found by a tester, in the review of fb957a63.

## How it showed

The script bumps `Swap.shock`, and then deletes it or sets it back to the value of the base class. An Executor's later calls still have the bump: 101 for 100. A deleted global stays too.

No fault is needed. `remote` sees the value that was set back. So does the Executor if it is another object than the base's, such as `0.0`.

## Cause

Files and lines are those of fb957a63.

`Copy.update` in `_script_copy.py` only assigns the variables that a call brings, and never removes one. A value that is the base's own is not brought, as in [R113](R113-attribute-that-a-base-has-too.md).

## Fix

A call lists the script's globals and classes' attributes that earlier calls had and that are gone (`State.deleted`). A worker deletes those that it has not assigned itself.
A value that is set back to the base's is sent since [R113](R113-attribute-that-a-base-has-too.md).

## Tests

In `test_client_programs.py`. `pytest tests/bugs -k "has_undone_a_bump"` runs the cases, which failed before, and their controls.

## Review

A loop that assigns a global, submits and deletes it was right with one worker and with three, and so was a global that only the initializer had brought.

**A regression was found.** A call keeps a function in its worker, the script deletes a global that this reads, and a later call that uses the function raises `NameError`. The standard pool and the earlier build go on.
The test is `script_then_deletes` in `tests/bugs/test_small_mends.py`.

## Outcome

Fixed. A call lists a deleted global only if its own code mentions that name, or may look names up as `globals()` does. So a function that a worker has kept goes on with the old value, as in the standard pool.
The tests are `script_then_deletes`, and `misses_a_deleted_global` in `tests/bugs/test_globals_and_values.py`, which guards the first fix.

## Review of the outcome

Tried: a deleted global that is read through a property, a lambda in a table, a `partial`, `getattr(__main__, name)` and `vars` of the module. Nothing was found.
