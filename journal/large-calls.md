# Large functions, large exceptions and wide calls

A store has a budget, and a node's private memory has none. Two things of any size still bypassed the store.

## Functions

A template was copied into each worker's outbox, so a function with a global of 100 MB cost its node that for each worker. A
function over 256 KiB is now an unnamed `put`, and the last input of each call. It gets one copy for each node, tree
distribution, spilling and lineage with no change to the core. Sharing one buffer among the outboxes would have been less
work, but would have left each large function in the private memory of its owner and of every node.

Equal templates used to be recognised by their hash. A process now remembers where it stored each pickle, so that a loop
that calls `remote(f)` each time stores it once. Workers bound their cache of large functions themselves.

## Exceptions

An exception rode in its `Failure` as opaque bytes. So its owner kept it in private memory, and the handles inside it were
only names. An exception with handles, or over 8 KiB, is now a result that no process has a handle for
(`owner/exceptions.rs`). It is secured like an output that cannot be rebuilt, and each failed result contains it. The
rules for handles inside values then give promises 2 and 3 with no new message.

Letting the worker `put` the exception would have needed less code, but its arguments would have died with that worker
while the failed result's owner lived. The failure keeps an abridged report for when the value cannot be had: see
[the limits](../docs/guarantees.md#the-exceptions). Half of the simulator's exceptions are values, which its readers fetch.

Deep recursion crashed the worker because a traceback was pickled as nested dictionaries, one for each frame. Only the
innermost 64 are now kept as frames. The text has all of them.

The tests of this found an older leak. A rebuilt traceback referred to its reader's stack, which referred to the exception,
so every handle on that stack was held until Python's collector ran. The traceback is now made inside a generator.

## Quadratic work

We read the owner's and the reader's code for loops inside loops, and ran 20 wide or deep uses of `get`, `wait`, `cancel`,
`num_returns`, arguments and nested handles, of up to 300,000 each, while another reader watched the node for stalls.

| Input | The cause | The change |
|---|---|---|
| A `get` of one handle many times, abandoned | Each withdrawal searched a list of askers | A set |
| A task that takes all of another's results | Each output was searched for among the inputs | Sorted inputs |
| Many tasks behind one with many handles | Each looked through those handles for a borrowed one | Noted once for the run |
| Many tasks that carry one deeply nested handle | A search that found a borrowed or unfinished handle was not remembered | Where it stopped is |

**Wrong guess: that linear is enough.** With the set, a `get` of one handle 20 million times still took its node to
2,517 MiB and a verdict, because a request is one step. Such a list is now asked for in parts, and the node stays at 20 MiB.
Distinct handles still go in one step. A value with a million inside takes seconds, which is listed as a limit.
