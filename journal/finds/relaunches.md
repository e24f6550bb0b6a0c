# A test of version 2 of saved runs

A tester who did not write [the change](../saved-runs-2.md) read it, and ran about forty small programs on real processes.
Most were launched two or three times with the new code and with the release, and some with the release first and the new code after it.
The finds are relaunch-1 to relaunch-18 in `journal/bugs/`. Their tests were also run on the release.

## The change's edits to older tests

They loosen nothing.

- Seven files only lose entries of `OPEN_CASES` or `EXPECTED_ERRORS`, and one more test loses its `xfail`. Those cases must now pass.
- The test of a later format moves from 2 to 3, with the same assertion.
- `test_annotations_and_type_variables.py` gains an expected error, `TaskError(TypeError)`, for one case on Python 3.14. That lets this error count as the open bug outside-3, for which the case
  was already listed. No assertion changes. It has nothing to do with saved runs, and was not run here.

## What held

- Classes of attrs, msgspec and dataclasses, enums, frames, a fitted model, actors' classes, options of tasks, handlers and queues were read alike in both launches.
- Names from eight threads, a lazily assigned global, a module that only tasks import, and empty batches resumed.
- Two chained, half-saved batches ran only their missing items.
- Seven odd errors of tasks, such as `SystemExit`, did not stop saving.
- Every run that the release saved opened.

## Costs that were seen, and are not listed as bugs

- If one failed item of a batch succeeds later, all of a batch that maps over it is computed again.
- A half-saved batch of version 1 is computed again in full.
- A name that stems from a task which raised `SystemExit`, or an error that holds a lock, is computed again.
- Another seed for a global generator mixes two sequences, as in the release. The manual says that it is not compared.

## Failed runs

The first test of relaunch-6 failed in its control too, since it also counted the reads that sending a task makes. It now counts only those for digests.
The first test of relaunch-17 passed, since it imported `connect` before `init`. It now has the program that showed the bug.

## Leads that were not tried

- All launches had one node and a local folder. Buckets, `tenure submit`, and the loss of a node during a load were not tried.
- The driver reads each saved `put` by itself, which may be slow with a bucket.
- An error with deeply nested arguments may end the saver's thread, as in relaunch-5.
- `Comparer.compare` looks only at the first reordered input, so exempting that one may hide a second.
