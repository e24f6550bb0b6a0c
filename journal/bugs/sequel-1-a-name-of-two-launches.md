# sequel-1: a finished name is computed again because its own task has rewritten its file

## How it showed

`a_night_that_is_stopped_twice_has_one_run_of_each_task[6]` failed once in CI, and so a whole stage's work was refused. It then failed 11 of 60 runs under load. The test deletes a file of values, and which one depends on the files' random names.

## Cause

A name's first stage was loaded from launch 1, and its last stage ran in launch 2 and wrote a file that launch 1 had written too. Launch 3 judged the first stage by launch 1's record of that file, and took the name's own write for a loss. So it computed the name again, with all that stems from it, which repeats whatever those tasks append.

## Fix

A launch that loads some of a name's values and runs its other tasks says so in the name's record. If it has replaced or removed a file, its record then counts in place of the earlier launch's. Reads, rows and appended bytes are still judged for each launch, so a name whose later stage has appended is still computed again. [eddy-1](eddy-1-a-repeated-stage-appends-again.md) says why.

The first try merged the records of all the launches that a value's parts came from. That did nothing, since each stage is judged alone. Taking any later launch's record would be wrong: a launch may have computed the first stage afresh and not have saved it.

The mark is one more key with no state, as version 6 of the format has for other facts. A run without it opens as before.

## Test

`a_name_of_two_launches_is_judged_by_how_the_later_one_left_its_file` fails without the fix.
