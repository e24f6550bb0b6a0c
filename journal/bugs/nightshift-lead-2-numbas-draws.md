# nightshift-lead-2: A resumed run repeats Numba's draws (open)

A tester of the operator's tools suspected it, and a developer showed it. Its kind is "wrong answer" (model-labelled).

**How it showed.** A checkpoint's function drew in the driver from compiled code, after a seed. The new names got the draws of the skipped ones.

**The cause.** Numba has its own generators, and only those of `random` and NumPy are restored.

**A fix.** There was no time to try one. Numba's `_helperlib` can read and set those states.

**The test.** Run `pytest tests/resuming/test_draws_inside_libraries.py`. The case `numba` is expected to fail.

**Since then.** Numba's generators are now read like the others, so a function that draws is called in every launch. See [calling functions again](../calling-functions-again.md).
