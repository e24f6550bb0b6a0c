# relaunch-11: each small name costs five times as much (open)

Found by a tester of version 2 of saved runs. It is a cost in speed (model-labelled). The release does not have it.

## How it showed

A first launch of 20,000 small names with NumPy imported took 8.5 to 9.2 s, and the release 1.6 to 1.9 s. The resumed launch took twice as long as the release's.

## Cause

A profile on a busy machine put 37% of the time in copying the states of the two global generators, and 20% in reading the settings. Both happen
before and after each call. A name takes about 360 calls of Python's, and took 93 in 0.2.0.

## Why it stays

It is the price of right answers. Any library may draw from those generators (resume-5), a reducer included, and the script may draw between two
names, so neither copy can be left out. A call may also change a setting. Native code could copy the states more quickly. That was not tried.

## Test

`at_most_twice_the_calls` in `tests/resuming/test_costs_of_checkpoints.py` is expected to fail.
