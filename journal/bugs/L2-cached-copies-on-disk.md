# L2: cached copies filled the disk, and never left it

## How it showed

A plain `wait` for 384 MiB of results filled a driver's 128 MiB disk, and `put` then raised `ObjectStoreFullError`. A node that had
read three tasks' inputs failed the fourth in the same way. All that filled those disks was copies that another node had too.

## Cause

A download that finds no room in memory goes to the disk, and becomes a cached copy there. Only cached copies in memory were ever evicted.

Reading the code for other ways in which a spare copy could cause a refusal found five more:

- A search for a victim gave up after 4,096 pinned copies, and so could miss a spare one behind them.
- A small job's cached copies were spared even when the disk was full.
- Downloads that nobody would hold, such as those of a `wait` that had timed out, could take the room for longer than the 3 s of patience.
- Freed blocks stayed in the spill file for up to 0.8 s, and the disk counted as full for 1 s whatever was freed meanwhile.
- An applicant that the disk refused went to the back of the line, where smaller ones could overtake it again and again.

## Fix

**A store refuses a value only when it has no spare copy left to drop, and no download is running** (`store/room.rs`).

- When the disk refuses a write, its cached copies that nothing is reading are dropped, 4,096 at a time. All freed blocks are given
  back, and the disk is tried again at once (`free_disk`, in `store/shelf.rs`).
- The search misses nothing ([H4](H4-search-for-victims.md)), and spares no job while the disk is full.
- A refused applicant keeps its place, and applicants are tried one at a time until one succeeds.
- The refusal follows a try of the disk that was made after the 3 s of patience, and not one up to a second old. Simulator seed 2970 showed
  that gap: with the 4 s that a task then rests, it went untried for over 5 s.
- A small output cannot wait for running downloads, so their room does not count against it.

Evicting from the disk made it likelier that the *last* copy of a value would go, after the node that made it had died. So when an owner
loses the first copy that it lists, it now has the next one's node adopt that copy, which is then never dropped for room
(`owner/copies.rs`). That protects cached copies in memory too. Until the verdict on a silent node its copies still count, so a copy
that is evicted in those 6 s is rebuilt.

An independent review read the change and ran ten more programs on real processes. It found that a copy could be spare without being
cached: the original of a value that its owner's node keeps, and the older copy of one that was made twice, as after a pause. Both still
filled a disk and failed tasks. The owner now relies on one such copy, and tells the other's node that it is `Spare` (`add_lasting`). A spare
copy is still spilled rather than dropped, since it can repair a damaged one, and goes only when the disk is full.

A related fault: a disk that granted blocks and then failed to write them was taken for a broken connection, and the download was
tried again every 50 ms for ever. It now counts as a refusal by the disk, so a task moves elsewhere and a `get` raises after 3 s.

## Tests

- `tests/bugs/test_store.py`: `give_way_on_its_disk`, `leaves_a_driver_room`.
- `tests/bugs/test_full_stores.py`: outputs that need the disk, spare copies behind 10,000 pinned ones, a `get` that really is too large,
  the review's two cases, and the failing disk.
- `crates/sim/tests/cases/spares.rs`: puts after a `wait`, a put behind slow downloads, and a last copy.
- Every simulator seed now checks that each cached copy can be found by a search (`validate_lines`).

None was replaced.

## Cost

All reasoned, not measured.

- Protocol: a new message, `Spare`. One is sent for each output that its owner keeps, and for each duplicate.
- A value that was evicted from a disk is downloaded again if it is read again.
- `ObjectStoreFullError` comes up to 1 s later, and only once the running downloads have ended. With memory and disk both full, one crawling download
  therefore holds up every request for room on that node, for as long as it runs.
- While downloads run and the disk is full, small outputs can overdraw memory by as much as those downloads take.
- A node's death costs an `Adopt` and its answer for each held value that it made and that has a copy elsewhere. Those copies are then
  spilled rather than dropped.
