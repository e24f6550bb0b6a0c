# L1: a rebuild needed far more room than the first run

## How it showed

A chain of 40 steps, each with a side input of 8 MiB, ran in a 64 MiB store without spilling. After its node was killed,
every read of its end raised `ObjectStoreFullError`, though the owner was alive and the disk had 128 MiB.

## Cause

Wanting a lost result began a run for every lost ancestor, and each started as soon as its own inputs were there. All 40
side inputs have no inputs, so all were made at once, and each was held by a step that could not run yet.

Asking for the deepest input first cures this chain, but not the bug. Two chains that share their side inputs would still
hold all of them, and so would many short histories that are read together.

## Fix

Every lost ancestor still gets its run at once, which is what merges duplicates. But a rebuild now waits for its turn
(`crates/core/src/owner/pacing/`, and "The order of rebuilds" in `docs/protocol.md`).

- A recipe remembers when its first run ended, how long it ran and how large its outputs were. Rebuilds go in that order,
  which is the one order that is known to fit. Tasks whose first runs overlapped may overlap again.
- Others run ahead within a budget, so a graph that first ran one task at a time is still rebuilt side by side.
- If a store and its disk fill up all the same, what was made ahead is dropped, and the attempt does not count.
- The first in line needs no budget, and inherits the rank of whoever is blocked on those behind it. If it cannot run, or
  runs for long, unrelated rebuilds go round it. Its own side inputs are not made meanwhile.

Pacing made a second fault likely. A rebuild that waited for one input did not see another fail. A failure lasts only 10 s,
so with slow side inputs each step of a chain tried all the earlier ones again. A rebuild now watches all its missing inputs.

## Tests

- `test_rebuild_of_a_chain_needs_no_more_room_than_its_first_run`, which first showed it.
- `tests/bugs/test_rebuilds.py`: a chain, a tree, a stencil and diamonds in a store of seven values and no disk; a rebuild
  whose node is away; a task that holds the resource that an earlier rebuild needs.
- `crates/sim/tests/cases/pacing.rs`: those shapes and others, in stores with no room to spare, with four ways to link
  tasks; packed histories; a store that is nearly full of other values; wide graphs; a failure behind slow side inputs.

The simulator's check for idle nodes took every rebuild whose inputs exist to be ready, which is the bug itself: it demanded
that all the side inputs be made while a chain's first step could not run. It now passes over a rebuild that is kept in line, but only
while another of the same owner, whose first run ended no later, is ahead of it and is subject to the check. So the check is weaker than it was,
and takes the owner's word for the order. The `pacing` cases pin how parallel rebuilds must be.

## Cost

- Each recipe has 20 more bytes of fields, and packs carry them too. Packs never leave their owner's process.
- A rebuild may now wait beside an idle CPU. By reasoning, it is still as parallel as its first run was, until a store has
  been full. `docs/guarantees.md` says that a rebuild is ready only once it has its turn.
- While the budget is used up, a later rebuild of several steps waits for the earlier ones of the same owner. It goes round
  only one that has no node, or that has been running for a second or two.
- Giving way costs the store's 3 s of patience, and the runs of what is dropped.
- Measured: `rebuild_storm` makes 40 runs for 40 lost steps and spills nothing.
- The budget counts only a task's outputs. Tasks with small outputs that use much room inside, in children or `put`s, all run ahead.
  The review saw up to 1.5 times the runs for that, and as many processes as the tasks' own needs allow.
- Archived values use idle room in the store and on the disk. If results that share a history are read one by one *backwards*, and
  the states do not all fit, the history is replayed once for each storeful.

## Independent review

A developer who had not written the fix read it, and ran 30 other shapes on real processes, with no wrong value, error or hang. One
finding was a bug. Snapshots of a chain of 25 steps that were read one by one took 675 runs to rebuild, against 75, since each read
replayed the chain. Now, while other held results are still lost, a rebuilt value that other recipes name is archived like a replica
(`on_rebuilt`, in `owner/replicas.rs`). `…read_one_by_one…` shows that, in the simulator and on real processes. The review also found that the
changed check for idle nodes excused a rebuild behind a *later* one, which it no longer does.
