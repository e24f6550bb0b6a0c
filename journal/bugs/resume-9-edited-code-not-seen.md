# resume-9: edited code was not seen

Found by a tester of saved runs.

## How it showed

Code that was loaded by its path or by `runpy` could be edited between launches unseen.

## Cause

The manifest covers only the modules that were sent.

## Fix

The code of every function that the driver can reach is now an input. The manifest also has the checksum of each file that a task has found on a path of its own, and whether each module that tasks asked for existed at `init`. That adds an entry for each top-level import of the workers.

The case in which the function adds the folder then failed once. The saving thread could find the edit first and end the session, so the script got a plain `TenureError`. `checkpoint` now looks after its call too, and raises `ResumeError` itself.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`edited_module` and `if_it_exists`, in `tests/resuming/`.
