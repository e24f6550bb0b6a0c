# resume-9: edited code was not seen (narrowed)

Found by a tester of saved runs.

## How it showed

Code that was loaded by its path or by `runpy` could be edited between launches unseen.

## Cause

The manifest covers only the modules that were sent.

## Fix

The code of every function that the driver can reach is now an input. A module that only a task finds, on a path that it adds or if it exists, is still open.

The case in which the function adds the folder then failed once. The saving thread could find the edit first and end the session, so the script got a plain `TenureError`. `checkpoint` now looks after its call too, and raises `ResumeError` itself.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`edited_module` and `if_it_exists`, in `tests/resuming/`.
