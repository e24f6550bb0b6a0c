# relaunch-16: a map over many objects is ten times as slow inside a checkpoint (open)

Found by a tester of version 2 of saved runs. It is a cost in speed (model-labelled). The release does not have it.

## How it showed

One first launch mapped over 500,000 small dataclasses in 28 s, with 877 MB in the driver. The release took 2.5 s and 167 MB. It was timed once.

## Cause

`Maps.note` digests in Python what the map has already pickled.

## Proposed fix

Digest the pickles, or record the cost.

## Test

There is none, since a limit on time would not be steady on a busy machine.
