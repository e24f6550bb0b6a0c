# operator-1, system-8, leads-15, resume-19, resume-20 and resume-33: pruning deleted what was not abandoned

## How it showed

Testers of the operator's commands and of saved runs found this. `tenure runs --prune` deleted a user's `launch-1/`, and a folder named by a date and an id. It deleted the run of a live driver whose claim was damaged, a submitted job between two launches, and the claim of a driver that had started meanwhile. On a full disk it freed nothing.

## Cause

It went by names, listed the folder again as it deleted, and took anything that it could not read for old and dead.

## Fix

`_resume/contents.py` lists what claims and leases show to be the run's. `_resume/pruning.py` checks every lease, closes the run, and deletes only that list. A damaged claim is judged by its lease. A submitted job with no outcome is watched for 40 s if it was active in the last hour, which is the cost. On a full disk the values go before the closing claim is written.

A driver that is paused on another machine cannot be told from a dead one, and is still pruned.

## Tests

See `test_pruning_leaves_a_folder_that_never_had_a_run`, and the other tests whose names start with `test_pruning_`.
