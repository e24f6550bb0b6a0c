# clerk-6: a script that clears its output folder may not list it

## How it showed

A tester of the operator's tools found it. A submitted script removes its ignored output folder, fills it afresh, and lists it. That raises `UnsentDataError` for an old output that the script itself would have removed, after the job's work is done.

From reading, 1acf5991 did not have it. It came with the fix of steward-2 (45a185cf).

## Cause

`_check_listing` asks only whether each left-out name exists now, and no removal is noted. A name that the job has written again and then removed raises too.

## Fix

What the script removes with `os.remove`, `Path.unlink` or `shutil.rmtree` is also removed from the names that were left out (`left_out.forget`).

**What is left.** A script that looks before it removes, as with `os.path.exists`, finds nothing in its copy and removes nothing, so its listing still raises. Removals by tasks and commands are not noted either.

## Tests

Run `pytest tests/operations/test_ordinary_submitted_scripts.py -k made_afresh`.
