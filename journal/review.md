# Reading the core as its next maintainer

A reader who had written none of it followed the three paths of [architecture.md](../docs/architecture.md): a
task, a handle and a death. That covered most of `crates/core` and the node's loop. It did not cover the
Python package, `crates/python`, `link`, `head` or `insight`.

## What was found

- The three paths led to the right files, but left out securing, failing, gates and the locator.
- Six files had several subjects each, and some state had no type: the head's five fields of pending news,
  a pair of maps indexed by 0 and 1, three hand-written queues of deadlines.
- Meanings were hidden in `Option<bool>`, `Result<(), Stop>`, pairs of booleans and tuples. Who is blamed for
  a worker's death, and when a lost value is rebuilt, could be read only by working through the combinators.
- *Settled* had four meanings, and *rank*, *horizon*, *stirred* and *hurry* had two each.
- Two of the 30 planted bugs no longer matched the core's text, and nothing would have said so.
- No bug in behaviour was found.

## What changed

| Was | Lines | Now | Split off |
|---|---|---|---|
| `runner/mod.rs` | 490 | 247 | `lives`, `running`, `halting` |
| `runner/slots.rs` | 431 | 281 | `slot`, and `Recent` and `Unsettled` with their own state |
| `owner/ending.rs` | 442 | 257 | `securing`, `failing` |
| `owner/results.rs` | 412 | 218 | `values` with its `CopyIndex`, `containers` |
| `owner/table.rs` | 442 | 412 | `copies`, and `Estates` with its own state |
| `cluster/head.rs` | 369 | 354 | `Bulletin`, with its own state |
| `borrows.rs` | 349 | 294 | `gates` |

`Cancellation`, `Definition`, `Departure`, `RunKind`, `RunEnd`, `Recency` and `Changed` name what was
hidden, and `Timers` replaces the three queues. The longer arms of the match on messages became methods.
The roster, the queue, paces, ready lines and `SeqMap` gained 17 unit tests, each of which was seen to fail
with a bug put in. `make lint` now checks that every planted bug's text is there, and
all 30 were compiled. Six of the simulator's were planted
again, and all six were found. The rest, and the model checker's, were not run.

## That nothing else changed

The simulator is deterministic, and counts some 70 kinds of event. Over 4,000 seeds every count was the same
before and after.

| | Before | After |
|---|---|---|
| Instructions in 100 simulator seeds, without LTO | 3.620 G | 3.653 G |
| Empty tasks a second, median of 10 alternating runs | 58k (49k to 75k) | 65k (47k to 82k) |

The machine was heavily loaded. The later build was the slower in 7 of the 10 pairs, and has the higher
median, so the second row shows only that there was no large change.

## What was left

- `Runner`, `Results` and `Node` each have methods in several files. The files have one subject each, but
  these are still single types.
- `owner/table.rs` and `store/mod.rs` are just over 400 lines, mostly of delegation.
- *Line* means a roster's entry, a worker's assignments, a queue of like tasks, and a line of source.
  *Listed* is said of both holders and copies. `Node::explain` serves the simulator, not `tenure explain`.
- A few boolean parameters remain: `commit`'s `are_kept`, `Shelf::spill`'s `for_room`, `Gate::Reply`'s
  `by_name`. `Lanes::end` returns a triple.
- The shell decides when memory is low, and blames a `SIGKILL` on the kernel (`workers/pressure.rs`). Both
  rest on reading `/proc`, and the core chooses the victim, so they stayed.
