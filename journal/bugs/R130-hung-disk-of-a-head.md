# R130: a hung disk stops a head

Found by a tester, in the review of fb957a63.

## How it showed

Syncs in a single head's `--dir` stopped returning, and a node was then killed. The head announced nothing, and `tenure status` failed, for as long as
the disk hung. A head whose disk is full or failing carries on, since the nodes remember the roster too. The test holds `fdatasync` up with a
preloaded library.

It breaks F4 ("Nothing hangs ... for a hung disk"), and so B3.

## Cause

Files and lines are those of fb957a63.

The head's only loop saves each line before it tells anybody (crates/head/src/shell.rs:139), and waits for `sync_data` with no limit
(crates/head/src/folder.rs:59).

## Fix

The roster is written by a thread of its own (crates/head/src/scribe.rs). The head waits for a write for up to 1 s. It then warns and carries on, as after an error,
and waits for no other until the disk has caught up.

## Cost

While its disk is behind, a head announces lines that it has not saved. If it then dies, the next has an old folder, and catches up from the nodes.

## Tests

`test_a_head_whose_disk_hangs_still_says_that_a_node_has_died` in `tests/bugs/test_operators_procedures.py`.

## Review

Short jobs came and went while syncs took 0.5 s, 1.2 s, 3 s or for ever. None failed, a silent node had its verdict within 8 s, and SIGTERM ended the head. Nothing was found.
