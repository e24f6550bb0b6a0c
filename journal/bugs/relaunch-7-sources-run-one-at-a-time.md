# relaunch-7: a resumed launch runs its sources one at a time (open)

Found by a tester of version 2 of saved runs. It is another promise (model-labelled). The release does not have it.

## How it showed

A loop named eight curves that cannot be saved, each with a price after it. The first launch took 2.9 s and the resumed one 17 s. With plain handles as the arguments of names of version 1, it took 9.1 s, and the release 2.4 s. The manual mentions the wait, but not that it takes the job's parallelism.

## Cause

`Comparer._awaited` blocks inside `checkpoint`, so the next source is not submitted.

## Proposed fix

Decide after `checkpoint` has returned, or stop waiting much sooner and compute the name again.

## Test

See `still_run_side_by_side` in `tests/resuming/test_sound_relaunches.py`.
