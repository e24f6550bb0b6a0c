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
- A small output cannot wait for running downloads, so their room does not count against it.

Evicting from the disk made it likelier that the *last* copy of a value would go, after the node that made it had died. So when an owner
loses the first copy that it lists, it now has the next one's node adopt that copy, which is then never dropped for room
(`owner/copies.rs`). That protects cached copies in memory too. Until the verdict on a silent node its copies still count, so a copy
that is evicted in those 6 s is rebuilt.

A related fault: a disk that granted blocks and then failed to write them was taken for a broken connection, and the download was
tried again every 50 ms for ever. It now counts as a refusal by the disk, so a task moves elsewhere and a `get` raises after 3 s.

## Tests

- `tests/bugs/test_store.py`: `give_way_on_its_disk`, `leaves_a_driver_room`.
- `tests/bugs/test_full_stores.py`: outputs that need the disk, spare copies behind 10,000 pinned ones, a `get` that really is too large,
  and the failing disk.
- `crates/sim/tests/cases/spares.rs`: puts after a `wait`, a put behind slow downloads, and a last copy.
- Every simulator seed now checks that each cached copy can be found by a search (`validate_lines`).

None was replaced.

## Cost

All reasoned, not measured. No message changed.

- A value that was evicted from a disk is downloaded again if it is read again.
- `ObjectStoreFullError` comes only once the running downloads have ended.
- While downloads run and the disk is full, small outputs can overdraw memory by as much as those downloads take.
- A node's death costs an `Adopt` and its answer for each held value that it made and that has a copy elsewhere. Those copies are then
  spilled rather than dropped.
