# R139: after one write error has passed, an owner takes no second copies for a minute

A loss. Found by a tester, in the review of 2abdb65e.

## How it showed

A driver's disk failed writes for 1 s, and was then sound and nearly empty. Its store's memory was full of `put`s. Seconds later the job made
doubted results, and plain ones from them, and dropped the former. One of two nodes was killed, and 10 of 20 plain results raised
`NondeterministicTaskError`. With one node, a doubted result that is held is lost too. The driver is warned that it has no room, which is not so.
Without the error, or after a hang of 12 s, nothing is lost.

## Cause

Files and lines are those of 2abdb65e.

`has_room_to_spare` (`store/mod.rs:679` to `:683`) takes any refusal in the last 60 s for a full disk, even an I/O error after which writes have succeeded.
So `fetch` (`owner/precautions.rs:66`) does not try. A held result has one copy until the minute is over, unless another node takes one.
One that is dropped meanwhile is only archived on other nodes (`owner/results/doubted.rs:72`), which drop it when they need memory.
The owner never fetches it afterwards (`owner/precautions.rs:209`), so the plain results that need it stay exposed for good.

## Fix

Only a disk that the store's own copies have filled is remembered for a minute. After any other refusal it is tried again in a second.
Outputs that no other node will take wait for the owner's disk while its fault [may pass](R140-copies-given-up-for-a-write-error.md#fix), and are not ready meanwhile.
The owner reviews a dropped doubted value every 3 s until it has a copy. Until then the other nodes' copies are spare and go to disk. They are archived only if the owner's disk is full.

## Tests

`test_a_result_that_is_made_after_a_write_error_has_passed_outlives_its_node`, in `tests/bugs/test_passing_faults.py`.
`not_ready_without_its_second_copy`, in `tests/bugs/test_passing_disk_errors.py`. In the simulator, `waits_for_its_owners_failing_disk` and `is_kept_afterwards`.

## Cost

If the owner's memory is full, its disk is failing or full of other files, and no other node has room, doubted results are late by up to 270 s. They are then ready with one copy.

## Review

A driver's disk was full of other files, and it made 24 doubted results of 2 MB with a store of 16 MiB. With two nodes nothing waited. With one, the job took 271 s where it had taken 0.6 s,
which is the cost above, paid once. It went on within 2 s when the files were removed. The only warning is that of `NoRoomToKeep`, which does not say that results wait. That was left.
