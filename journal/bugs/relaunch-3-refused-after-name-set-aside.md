# relaunch-3: a run is refused after a launch that computed a name again and died

Found by a tester of version 2 of saved runs. It is a crash (model-labelled). The release resumes that sequence, but with a stale total (resume-7).

## How it showed

A download failed in the first launch. The second computed a total again, and died before the report that takes the total by value. The third got `ResumeError` for the report's argument.

## Cause

`Comparer.has_set_aside` knows only of the present launch.

## Fix

The index says which launches have replaced values, so a name that was saved before such a launch is computed again and not refused.

## Test

See `computed_a_name_again_and_died` in `tests/resuming/test_sound_relaunches.py`.
