# T6: memory was kept after its last reference had gone (partly fixed)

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

**Still open:** two or more values that contain each other stay in memory for as long as their owners live. Only pickled handles
can make such a cycle. No edge of it can be left uncounted, since a reader of either value needs the other, and the values may have
different owners. That needs a search for cycles across owners, which was not tried.

## Tests

- `…dropped_after_shutdown…`, `…inside_another_owners_value…` and `…contains_its_own_handle…`, which first showed it.
- `tests/bugs/test_leftovers.py`: hundreds of small views that are dropped in any order; a child that was forked before or after
  `shutdown`; a value inside the values of two other owners. `test_two_values_that_contain_each_other_are_reclaimed` is expected to fail.

No test was replaced.

## Cost

Protocol: the new message `HeldForSilent`, which is sent only while a holder is silent. A value may move to disk up to 20 s after
its silent holder has come back. Neither was measured.

## Independent review

A developer who had not written the fix read it, and found no way for a live view to lose its bytes. No new program was run.
