# known-4: a `put` with no mirror is lost with its owner's disk

The parts that could be mended [have been](../needed-copies.md), and the rest is [a limit](../limits-of-the-core.md#one-disk-has-the-only-bytes).

Found by the check of the promises, as [K40](K40-put-on-a-damaged-disk.md) tells.

**How it showed.** A driver put values in a burst, and its disk was damaged just then. Reads of some raised `ObjectLostError`.

**Cause.** Only a quarter of the store stayed in memory until its mirrors had been fetched. The rest of a burst was on the disk alone meanwhile.

**Fix.** Each value that is spilled for a waiting driver stays in memory until it has its mirror, and the driver waits for that room. The wait ends at once if no node will take a mirror, and otherwise after 15 s.

**Cost.** A driver that puts more than its store holds goes no faster than its link and the mirrors' nodes.

**Test.** The simulator's `puts_outlast_damage_while_their_mirrors_are_on_their_way`.

## The second fix

**Any value that is spilled for an applicant now stays in memory until it has its mirror**, whether a worker or the driver owns it. Its owner's next values wait, and so does a restore.
Downloads pass those that wait, or two busy nodes would not take each other's mirrors.

**A dropped input or a pack of recipes has a mirror** for as long as a task that names it may run again. An earlier patch mirrored all that was retained, which included values that are kept only for a name or for a dead driver.

**Cost.** Each large argument that a recipe retains for over 3 s crosses its owner's link once more, unless a node still has it, and takes room on that node's disk. That was not measured.

**Tests.** Four cases in the simulator's `cases/mirrors.rs` failed without it: `a_dropped_put`, `packed_recipes`, `a_workers_puts` and `spilled_for_a_download`.

The new timing made seed 134 with doubts fail. A full store refused a small output, and the attempt's child was rightly stopped. The oracle saw only the refusals that a worker reports, so it now also looks at whether that node's disk was full.

That fix could make a node spin for ever. On a failing disk, an applicant that awaited mirrors and one that awaited the disk each let the other go first. Nobody now awaits mirrors while the disk refuses writes. Seed 37 with `--small-drivers` showed it, and is among the tested seeds.

## What is left

- **No other node has room.** That has no fix. Values that exceed the memory of all nodes must be on some disk, and if only one disk takes them, its damage destroys the only bytes.
  `put` could raise instead, but that would fail every program that spills on one machine. `a_put_that_has_returned_outlives_damage_to_its_owners_disk` shows it.
- **Some values are only on the disk while their mirrors are on their way.** That is so for a `put` that goes straight there because views fill the store, and for any whose mirror takes over 15 s.
  Beyond a quarter of the store, it is also so for dropped values, and for those that are spilled for small values, which cannot wait. Nothing was built for these.
- **A dropped value that is only inside another dropped value** has no mirror, nor has one that is kept only for a name or a silent driver.
