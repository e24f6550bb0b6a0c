# relaunch-7: a resumed launch runs its sources one at a time

Found by a tester of version 2 of saved runs. It is another promise (model-labelled). The release does not have it.

## How it showed

A loop named eight curves that cannot be saved, each with a price after it. The first launch took 2.9 s and the resumed one 17 s. With plain handles as the arguments of names of version 1, it took 9.1 s, and the release 2.4 s. The manual mentions the wait, but not that it takes the job's parallelism.

## Cause

`Comparer._awaited` blocks inside `checkpoint`, so the next source is not submitted.

## Fix

The wait is now bounded by what it can save. A launch waits for such sources no longer in all than the run went on after the source had been ready,
plus 8 s for two rounds of saving. It then computes the name again, and the script goes on. The bound was the length of a whole launch, and at least a
minute.

Some wait is the price of a right answer that keeps saved work. Only the source's value shows whether the function must be called, and a call after
`checkpoint` has returned would see other variables.

## Test

See `still_run_side_by_side` in `tests/resuming/test_sound_relaunches.py`.
