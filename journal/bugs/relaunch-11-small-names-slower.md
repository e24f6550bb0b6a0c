# relaunch-11: each small name costs five times as much (open)

Found by a tester of version 2 of saved runs. It is a cost in speed (model-labelled). The release does not have it.

## How it showed

A first launch of 20,000 small names with NumPy imported took 8.5 to 9.2 s, and the release 1.6 to 1.9 s. The resumed launch took twice as long as the release's.

## Cause

It is probably `draws.states_of`, which pickles both global generators twice for each call. No profile was taken.

## Proposed fix

Compare the states without pickling them, or record the cost.

## Test

There is none, since a limit on time would not be steady on a busy machine.
