# W22: a script's task had a copy of what it imported from a module (open)

## How it showed

After `from market import CURVE, shift`, a task called `shift` and read the old `CURVE`. A module's generator ignored
the module's `seed`, and its sentinel was not itself.

## Cause

The script's function is pickled with copies of its globals, and the module's functions by name.

## Fix

If the job's code can reach a module that holds such an object, the function's pickle loads that object first, and exchanges it
for the worker's if the two are equal (`unite` in `_globals.py`). Every reference in the function then gets that one.

The copy stays if the worker's object differed when it was first compared: because each import gives another, or because an
earlier task had changed it.

## Tests

"what a script takes from a module is the module's" in `tests/test_one_process.py`.

## Cost

By reasoning: such a function is pickled twice, and loading it imports the module and takes the object's digest. What a
task does to the object now stays in its worker, as in a pool's process. A second global that is a part of the object
stays a copy.

## Review

The first fix counted references, and an independent review got the old value through a default argument, a second global and
an import in the task's body. That rule is deleted. The test is "a module's object is shared by any route".

It held against new programs in an independent review.

## Still open

A second global that is a part of the module's object stays a copy, so the module misses what a task does to it.
`part_of_an_imported_object` in `tests/bugs/test_leftover_cases.py` is expected to fail.

## Outcome

Tried. A global that is a part of a module's object was exchanged for the worker's part at the same keys, as a whole object is. `part_of_an_imported_object` passed.
But after one task had assigned `CURVE["points"] = [7]`, a program whose next function reads the script's `POINTS` gave a wrong sum, with no error. It is right today, so the fix was undone.
