# R134: the cluster of `up` keeps its caller's descriptors

Found by a tester, in the review of fb957a63.

## How it showed

After `flock LOCK tenure up` the lock stays held for as long as the cluster lives, so `flock LOCK tenure down` would wait for ever. An earlier tester
saw this once, and left no test.

It breaks O1.

## Cause

Files and lines are those of fb957a63.

`Launch::start` (crates/cli/src/local/mod.rs:132) replaces only the three standard streams.

## Fix

`tenure up` marks every descriptor but the standard streams close-on-exec, before it starts anything.

## Tests

`test_the_cluster_of_up_does_not_keep_its_callers_descriptors` in `tests/bugs/test_operators_procedures.py`.

## Review

The change was read, and nothing was found.
