# known-5: a value is freed under a handle that `pickle.loads` returned behind a cut

Found by the check of the promises. [K13](K13-load-that-gives-up.md) tells how it showed, and what was fixed first.

**Cause.** An owner did not keep a named value if other owners' handles were two levels down in it, or if a recipe retained it. Nor did it keep a large one once held values had used its share of room.

**Fix.** Each such value is now kept, and is withheld until its node is listed again for all the handles that it leads to. If one of those has gone, the value reads as freed, unless a rebuild or another value may still need it.
Dropped values are weighed against the share by themselves.

**Cost.** During a silence, names may take a further quarter of the owner's disk. A rebuild that reads such a value may wait for up to 8 s.

**Tests.** The simulator's `two_levels_down` was expected to fail, and passes. `though_held_values_fill` fails without the fix. `though_a_recipe_retains_it` passes without it too, so no test proves that part.

## What is left has no fix

The owner cannot tell a loader behind a cut from one that has lost power. It must free for the dead, so some cut is too long. And it must free a dropped value that it has no room for, so some value is too large.
`pickle.loads` could raise when it gives up. That would turn the rare late error into a certain one for every load behind a silence of 8 s, and would save no value.
