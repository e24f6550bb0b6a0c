# known-4: a `put` with no mirror is lost with its owner's disk

Found by the check of the promises, as [K40](K40-put-on-a-damaged-disk.md) tells.

**How it showed.** A driver put values in a burst, and its disk was damaged just then. Reads of some raised `ObjectLostError`.

**Cause.** Only a quarter of the store stayed in memory until its mirrors had been fetched. The rest of a burst was on the disk alone meanwhile.

**Fix.** Each value that is spilled for a waiting driver stays in memory until it has its mirror, and the driver waits for that room. The wait ends at once if no node will take a mirror, and otherwise after 15 s.

**Cost.** A driver that puts more than its store holds goes no faster than its link and the mirrors' nodes.

**Test.** The simulator's `puts_outlast_damage_while_their_mirrors_are_on_their_way`.

## What is left

- **No other node has room.** That has no fix. Values that exceed the memory of all nodes must be on some disk, and if only one disk takes them, its damage destroys the only bytes.
  `put` could raise instead, but that would fail every program that spills on one machine. `a_put_that_has_returned_outlives_damage_to_its_owners_disk` shows it.
- **Nothing waits** for the mirror of a worker's value, of one that was spilled for a download or for small values, or of one that went straight to the disk.
- **Dropped inputs and packed recipes have no mirror.** [A patch](../patches/known-4-mirrors-of-dropped-values.patch) keeps a mirror for as long as a recipe needs the value. Its own case passes, and so do 1,500 seeds.
  But it also mirrors values that are kept only for their names, and `a_name_keeps_nothing_alive_for_a_load_that_reaches_its_owner_after_a_drivers_verdict` fails on its count of spills, probably for that reason.
  Two of those seeds still needed `RecipesDamaged`. It was not run on real processes.
