# clerk-5: a task fails for a file in a shared folder to which it has moved

## How it showed

A tester of the operator's tools found it. A submitted script's task on another machine calls `os.chdir` with the absolute path of a shared folder that lies below its node's current folder, and writes a file. It raises `UnsentDataError`, though the script can see the file.

From reading, 1acf5991 did not have it. It came with the fix of steward-1 (45a185cf).

## Cause

`note_write` takes any current folder below the node's for a part of the script's folder, unless the node's is `/`.

## Fix

A worker notes the folders that the job enters by an absolute path. A relative path there no longer stands for one in the script's folder.

**What is left.** The move is not noted if the job's code has asked for its current folder before, since the path may have been resolved from a relative one, and then the file would be lost. Nor is it noted in a worker that only follows its caller there.

## Tests

Run `pytest tests/operations/test_ordinary_submitted_scripts.py -k to_which_it_has_moved`.
