# R35: a long `get` never ends on a flaky disk, and many small results crash their worker

Found by a tester, in the review of e9aff426.

## How it showed

A long `get` never ends if one disk read in 500 fails. Small results of over 2 GiB in all crash their worker.

## Cause

Files and lines are those of e9aff426.

- [values 9](../finds/values.md#9-a-long-get-never-ends-on-a-disk-that-fails-one-read-in-500): crates/python/src/session.rs:117 drops every loaded value if one was unreadable, and reads.rs:55 asks for all again. A task's inputs take the same path.
- [values 7](../finds/values.md#7-a-task-whose-small-results-exceed-2-gib-in-all-can-never-finish): crates/python/src/worker/performer.rs:238 carries every output of up to 64 KiB in the one `Done`, and channel/socket.rs:88 exits at 2 GiB.

## Fix

- A process reads again the values that it could not read, for as long as each round gets some. Only then does it tell the node, and ask for all again. That covers a task's inputs too.
- After its first 1,024 outputs, a task writes those of over 1 KiB into the store, and no longer carries them in its last message.

## Tests

They are in `test_values.py`, and were expected failures. `pytest tests/bugs -k "one_disk_read_in_500 or together_exceed_2_gib"` runs those and their controls.
