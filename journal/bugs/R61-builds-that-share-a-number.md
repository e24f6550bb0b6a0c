# R61: builds that misread each other can share a protocol number (open)

Found by a tester, in the review of e9aff426.

## How it showed

Builds that misread each other share protocol 22. One such driver has every node declared dead.

## Cause

Files and lines are those of e9aff426.

- [machines 8](../finds/machines.md#8-builds-that-misread-each-other-share-protocol-22-and-one-such-driver-has-every-node-declared-dead): messages 23 to 25 in crates/link/tests/protocol.txt were renumbered while crates/link/PROTOCOL was kept at, or set back to, 22. The main line has three different pins under 22. The pins also leave out what Python sends: `Setup` and `Source` changed their fields under it.

## Fix

The protocol's number has been raised, so this build refuses those two. It is still kept by hand, and does not cover what Python sends. No fix for that has been tried.
The test is skipped unless `OTHER_BUILD` names the Python of another build.

## Tests

`pytest --runxfail tests/bugs -k "driver_of_another_build"` runs its cases.
