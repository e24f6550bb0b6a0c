# W22: a script's task had a copy of what it imported from a module

## How it showed

After `from market import CURVE, shift`, a task called `shift` and read the old `CURVE`. A module's generator ignored
the module's `seed`, and its sentinel was not itself.

## Cause

The script's function is pickled with copies of its globals, and the module's functions by name.

## Fix

The pickle says which of the job's modules hold each such object. When a task starts, a copy that equals the worker's
object as first seen gives way to it (`Imported` in `_globals.py`).

This is partial. The copy stays, as before, if the driver has changed it ([W17](W17-changes-to-modules.md)), if an
earlier task changed the worker's before it was first compared, if another of the script's objects refers to it, or if
only the task's body imports the module.

## Tests

"what a script takes from a module is the module's" in `tests/test_one_process.py`.

## Cost

By reasoning: pickling such a function looks through the job's modules, and loading it takes the object's digest. What a
task does to the object now stays in its worker, as in a pool's process. A second global that is a part of the object
stays a copy.
