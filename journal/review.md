# Reading the code as its next maintainer

There were two readings: of the core, and [of everything round it](#everything-round-the-core).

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

# Everything round the core

Another reader who had written none of it read all of `python/tenure`, and of the crates `python`, `node`, `link`,
`store`, `codec`, `cli` and `insight`, but for the dashboard's scripts. Of `head`, only its loop and lobby were read.
Each suspicion was then tried on a real build.

## Bugs

Each has a test, which failed before the fix.

| What happened | Why | Now |
|---|---|---|
| **`await` gave 5** for a task that raised `StopIteration(5)` | Python 3.11 takes a subclass of it for a return | A `RuntimeError`, as in any coroutine |
| **`future().result()` gave `None`** for an exception of length 0 | A `Future` tests its error for truth | A `TaskError` is always true |
| A callback that called `exit` left every later future waiting | It ended the one thread that resolves them | It is logged |
| A frozen exception lost its class, and one with a property `cause` became an `AttributeError` | Attributes were assigned | They go into its `__dict__` |
| A task that closed `sys.stdout` failed every later task that printed | Workers are reused | The streams cannot be closed |
| A driver with a blocked terminal grew to 2.9 GB | Its queue counted prints, not bytes | 64 MiB |
| A node whose driver did not read grew to 1.1 GB | A link's queue is bounded only by the core's windows, and output had none | A window of 64 MiB (`core/src/prints.rs`) |
| `tenure logs --lines 2` took 1.0 GB of a node | Every line was made before the last were chosen | Only those asked for are made |
| `tenure up` in a container sized its stores by the whole machine | A second copy of the 30% rule, which did not read limits | It asks the node's crate |
| An offer of 0.000001 could not run a need of 0.000001 | Two copies of the rounding | One, `to_units` |
| `init(num_cpus=2**44)` was accepted, and then overflowed | CPUs are multiplied as well as added | At most 65,536 |
| A driver killed before its first task left a traceback, or with a forked child its fork server | That began to watch its node only at the first order | It watches from the start |

The window could have been a test of the link's backlog in the shell, with no new message. But then the shell would
choose which messages to drop, and a link would no longer deliver all that it is given.

## Decisions that had leaked

- **When a driver waits to be listed** was written in the native module, again in the model, and *differently* in the
  simulator, whose driver always waited. So no seed had run the real rule. All three now call `Cover::must_wait`, and
  12,000 seeds pass with it. With the wait taken out the model check fails, but 20,000 seeds did not, since none has a
  driver refused. A scripted case now does, and the bug is among the planted ones.
- **Which outputs the next task may read directly** was written in the core, the worker and the simulator. It is now
  `Ending::followable`.
- The shape of `tenure status` lay in `link`, and its table in `cli`. Both are in `insight`, with the other commands.

## Words

| Was | Also meant | Is |
|---|---|---|
| the *template* that forks workers | a function with its options | the *fork server*. Older entries of this journal keep the old word |
| a `Listed` handle, in a value's *table* | a listed holder; an owner's table | a *mention* |
| the worker's `Runner` | the node that runs an attempt | `Performer` |
| `pack` and `unpack` of arguments | a pack of recipes | `encode` and `decode` |

The three paths of the architecture stopped at the edge of the core. They now pass through every layer, and a test
checks that the files which they name exist. The protocol gained *mention*, *pin* and *template*, and the exception to
its second invariant.

## What was left

- **No type outside the core needed splitting**: the longest file has about 320 lines. `Client` has some 30 short methods,
  some for one role only. An enum of the two roles was tried, and was longer and no plainer.
- **No library was brought in.** The metrics are 58 lines, the HTTP parser is already a library's, and the figures of
  control groups are a few files. `unsafe` is only in `store` and `python`.
- There are two framings and two lazy timers, in `node` and `link`. A worker's frame that is too large must be an
  error where a link's is an assertion, and one timer may ring early where the other may not. The search for
  duplicates showed nothing else outside the core but look-alike lists of fields.
- The queues with no bound of their own are a link's commands, a lane's pieces, an upload's grants and the disk's
  operations. The core's windows bound them, and each says so.
- Tests sleep only to watch for what must not happen, or where the delay is the fault or the task.
- *Turn*, *call*, *session* and *report* each name different private types in different crates.
- **Known, and small.** `nodes()` or `explain()` inside a task reads the secret again, so it fails if the job has changed
  `HOME` and `TENURE_TOKEN` is unset. An exception whose `args` raises ends its worker. By reading only: a view that
  another thread takes while `fork` is running its hooks is not kept for the child.
- Nothing was added to a task's path, and no speed was measured.
