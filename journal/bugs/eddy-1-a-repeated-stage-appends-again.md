# eddy-1: a stage that runs again adds its lines to an earlier stage's file twice

## How it showed

A tester of saved runs found it. A name's first stage writes a file, and its second stage appends to it or rewrites it. A relaunch loads the first stage and runs the second again, as when its argument has changed, and the file then has both runs' lines.

The file had `header;total 1;total 2;` where a fresh run gives `header;total 2;`. If the two stages ran in two launches, 1ee611c8 computed both again and was right, so that case is a regression of 67d8bb6f. If they ran in one launch, 1ee611c8 was wrong too.

## Cause

The first stage is judged by how the second left the file, even when the second is about to run again (`records_of` in `_resume/losses.py`). Once the later record has replaced the earlier, nothing checks the first stage's own bytes either: a changed header of the same length was trusted.

## Fix

An earlier launch's record now gives way only to a later one that has replaced or removed the file. That mends the append across two launches. **The case of one launch is open, and so is a second stage that reads the file and then writes it anew.** Across two launches, that last case is new since 1ee611c8. It stays, since undoing 67d8bb6f would run finished names again in every such run, with no change to the script.

A record says only how a name has left a file, and not which stage wrote it. The next thing to try is to give each stage's tasks their own number, and to mark a file that two stages have written. Such a name would load no stage unless its last one is saved. If that last one then turned out to differ, the launch would store the loss and raise, as `refuse_if_it_has_consumed_files` does.

## Test

`a_stage_that_runs_again_adds_its_line_once`, whose case of one launch is expected to fail.
