# R136: `tenure down` does not find its cluster after a cleaner has emptied the temporary folder

Found by a tester, in the review of fb957a63.

## How it showed

`tenure down` said `No cluster was up.` and exited with 0, and the cluster ran on.

It breaks O1.

## Cause

Files and lines are those of fb957a63.

The only record of the processes is a file in the temporary folder (crates/cli/src/local/record.rs:88), which nothing touches or locks after `up`. R63
has the same result from another trigger.

## Fix

`up` and `down` also look among this user's processes, with the same mounts, for those that have the arguments of `up` and a `--dir` in its folder.

## Tests

`test_down_stops_the_cluster_of_up_after_a_cleaner_has_emptied_the_temporary_folder` in `tests/bugs/test_operators_procedures.py`.

## Review

Found and mended, a regression: a chroot has its host's mount namespace, so `down` in one with a temporary folder of its own stopped the host's cluster, and `up` was refused.
A process now counts only if that path leads it to the same folder. The test is `down_in_a_chroot` in `tests/bugs/test_neighbouring_clusters.py`.
