# R138: a read error that passes drops both copies of a doubted result

A loss. Found by a tester, in the review of 2abdb65e.

## How it showed

A driver and its nodes were on one machine, whose disk failed reads for 2 s and damaged nothing. No process died. The driver read its
doubted results meanwhile, and 18 of 30 raised `NondeterministicTaskError` from then on. `put`s of the same size lose nothing, and
nor do the results if only the driver's disk fails. D15 says that a passing disk error loses nothing.

## Cause

Files and lines are those of 2abdb65e.

A store waits out an I/O error only for a copy that `is_kept` (`store/shelf.rs:415`, `store/health.rs:59`). Neither of a doubted result's
two copies is. The owner's is dropped after two failed checks, the reader turns to the runner's, and that is dropped likewise, within
milliseconds. Neither store knows that its copy may be the last. [R120's review](R120-last-copy-in-reach.md#review) notes the first half.

## Fix

No copy is dropped for an I/O error, of whatever kind the copy is, until the errors have lasted 5 minutes (`store/health.rs`). After two errors a copy that is
not kept is reported as `Stuck`, like one on a disk that hangs. Its owner names another, or tries a rebuild, or has readers wait. The store checks it again each second,
and says `Unstuck` when that succeeds. Errors no longer count towards the two checks that must find wrong bytes.

## Tests

`test_a_read_error_that_passes_loses_no_result_on_a_disk_that_a_node_and_its_driver_share`, in `tests/bugs/test_passing_faults.py`.
`both_copies_outlast_read_errors_that_pass`, in the simulator's `cases/doubted.rs`. The unit test in `store/health.rs` pinned the drop, and now pins the report and the limit.

## Cost

A copy on a disk that never recovers takes its room for 5 minutes, and a drain of its node may wait for it. The readers of a value that has no other copy and no matching
rebuild wait that long for their error. A node with a stuck copy is shunned for a while, as after a hang.

## Review

Plain results are rebuilt at once on a cluster's only node, though its disk reads nothing and it has their stuck copies.

A regression, since mended: a node with 4,000 results drained while its disk failed to read 1,924 of them. It used to drop those, and hand over the rest in 0.2 s.
With the fix their offers filled the window (`store/handover.rs`), and the same ones were made again until the drain ran out of time. So 3,468 tasks ran again.
A stuck copy's offer no longer counts towards the window. The drain still waits for those until its time runs out. Nobody else has read that mend. The test is `though_its_disk_reads_nothing` in `tests/bugs/test_waits_and_drains.py`.
