# R23: an obsolete attempt submits a child that leaves a finished file short (open)

Found by a tester, in the review of e9aff426.

## How it showed

After a pause of 4 s, an obsolete attempt submits a child that leaves a finished file short.

## Cause

Files and lines are those of e9aff426.

- [attempts 3](../finds/attempts.md#3-after-a-4-s-pause-of-a-node-a-job-that-ends-well-leaves-its-finished-file-cut-short): runner/long_runs.rs:37 `allows_submit` lets an attempt that is already `Halt::Obsolete` submit. The child's lease comes from the parent's own node, and owner/repeats.rs `on_job_ending` counts only the parent as a repeat.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R23 in `tests/bugs/open.txt`, from `test_attempts.py`. `pytest --runxfail tests/bugs -k "late_attempt_leaves_a_finished_file"` runs those and their controls.
