# T6: memory was kept after its last reference had gone (open)

It is fixed, but for a cycle of values through two owners.

## How it showed

In three ways, 64 MiB stayed in shared memory for longer than promise 3's 30 s.

1. A view was dropped after `shutdown`, while another view of that session lived.
2. With no head, the last holder of a container died. The container moved to disk, but another owner's value inside it did not.
3. A task loaded the pickled handle of its own result, and returned it inside that result.

## Cause

1. The node gave back all but the viewed extents as it stopped, and after that nobody was left to give back more.
2. The inner value's owner saw only that a live node was listed for it.
3. The value held itself.

## Fix

1. The node hands its count of the driver's pins to the views (`crates/store/src/views/backing.rs`), and the last view of each
   extent gives it back. A view that is older than a fork does not, because the child would then read zeros.
2. A node whose holds on a result all serve silent nodes tells its owner so (`HeldForSilent`), at each sweep. The owner counts that
   listing as a silent one, and so on through any number of owners. Nothing is freed. The same goes for a runner's holds
   on the handles inside outputs that a silent submitter has yet to settle. The simulator's `ReclaimAwaitsHead` no
   longer excuses a result that is inside another owner's value.
3. A value does not hold itself. Whoever reads it holds it already.

4. One owner's values that contain each other are found by trial deletion (`owner/results/cycles.rs`). Only a result that was put inside another
   before it was finished can close a cycle, so no other is searched from.

**Still open:** a cycle through two owners stays in memory for as long as both live. No edge of it can be left uncounted, since a reader of either value
needs the other. Each owner sees only that another node is listed, so it needs a trace across nodes that is safe under cuts and pauses. That was not built: a mistake
there would free a held value. To avoid it, do not return a handle that was unpickled before its task had finished.

A safe half of that was built and undone. An owner moved to disk each value that had been pickled, had other owners' handles inside and was held only by other nodes, with all that only it held.
The cycle then left shared memory in time, but stayed on disk, so its test still failed. And a sound program, whose task held such a value by its name, had 80 MB inside it moved to disk
while it was in use. That program is the more common one. No data is lost by this bug. The trace across nodes is the one fix that is left, and it is a new protocol.

## Tests

- `…dropped_after_shutdown…`, `…inside_another_owners_value…` and `…contains_its_own_handle…`, which first showed it.
- `tests/bugs/test_leftovers.py`: hundreds of small views that are dropped in any order; a child that was forked before or after
  `shutdown`; a value inside the values of two other owners. `test_two_values_that_contain_each_other_are_reclaimed`, which also reads through a cycle that is still held. Its case of two owners is expected to fail.

No test was replaced.

## Cost

Protocol: the new message `HeldForSilent`, which is sent only while a holder is silent. A value may move to disk up to 20 s after
its silent holder has come back. An owner that has a cycle walks what that leads to every 2 s. None of this was measured.

## Independent review

A developer who had not written the fix read it, and found no way for a live view to lose its bytes. No new program was run.

## Review

Somebody else read `cycles.rs`, and found no way for it to free a held value. It could take quadratic time, which is [S10](S10-search-for-cycles.md).
