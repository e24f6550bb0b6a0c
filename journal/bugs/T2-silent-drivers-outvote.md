# T2: dead drivers put the head in a minority

## How it showed

One machine with four drivers lost power. Their tasks kept their memory and CPUs for over five minutes.

## Cause

Each silent driver counted against the head's quorum, so it withheld its verdicts though it heard every node.

## Fix

A machine's silent drivers count once. Those that are heard each count, as before.

## Tests

`outnumber_the_other_members`.

## Cost

A head that is cut off with half of the other members, from a machine with many drivers, now gives verdicts.

## Review

An independent search read the change, ran nothing against it, and found no mistake.

On real processes, five drivers of one machine outlasted its cut of 12 s, and the cut of the head for 25 s. They had their verdicts 19 s after it lost power.
