# Actors

Issue 64, item 1. [The design](../docs/design/actors.md) says how they work. The API is from Ray's documentation, with none of its code or tests.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is an actor? | A task that does not end | A new kind of thing would need its own placement, leases and reference counts. |
| What is a call? | A task with its own line and inbox | The scheduler and a node's queue reorder, steal and race tasks. Each would need an exception. |
| Who keeps names? | The drivers | The head would have to save them, and jobs would need it. A shared name costs a message to each driver. |
| When does an actor on a silent node restart? | When the lease has ended, after about 25 s | At the verdict it may still be answering callers on its side of a cut. |
| Where is an exception retried? | In the actor's worker | At the caller, later calls would overtake it. |
| The default of `num_cpus` | 0 | Ray's 1 to place and 0 to run needs a second kind of request. |

## Speed

`acceptance/actor_bench.py --local`, on 4 cores of a busy machine, without LTO, one run each. Ray did half as many calls. It has only a
single-node figure, because it refuses to form a cluster with the settings that keep it from looking for a route out.

| A second | tenure | Ray | Ratio | Target | tenure, two nodes |
|---|---|---|---|---|---|
| Single calls | 5,650 | 761 | 7 | 5 | 2,310 |
| Pipelined calls | 124,000 | 4,100 | 30 | 20 | 136,000 |
| 4 callers and 4 actors | 90,000 | 6,650 | 14 | | 145,000 |
| Actors started | 164 | 4.1 | 40 | 5 | 166 |

Before answers used the worker's ring, two nodes made 97,000 to 108,000 pipelined calls a second. Async and threaded actors manage a little over half a plain one's rate.

## What the tests found

All are mended. Each of the first four made a call wait for over 10 s in the simulation.

- A driver that is cut off suspects nobody.
- The host's verdict reset the time that a call had waited.
- A caller heard of that verdict before the owner, dropped the owner's answers as stale, and took the actor for one that had yet to start.
- A dead actor's finished call waited at the host for a handle's silent owner. So did its calls that had no handles at all.
- On real processes, a call that had been given its last retry counted as having none, and failed during a slow restart.

The check of 10 s was widened in two ways, which both follow waits that tasks have. A caller whose node has been declared dead counts as cut off from its driver. An answer
that has been sent may wait for the silent owner of a handle inside it.

Twelve bugs were planted by hand, and the simulation found eleven within 150 seeds. One of those, a retry that is not counted, needed calls that keep ending
their actor. It misses a line that sends again while later calls are still being handed back.

A review found silent wrong answers, since a life is one long task. A refusal of the creator's state did not stand, and arguments kept the classes and globals of the first call
that brought them. An actor's threads also lacked the options that libraries keep for each thread. All three are mended.

`tests/api/test_lacking.py` no longer expects actors to be refused. `test_typing.py` and `test_documents.py` know of the new names.

## Left

- The differences in [coming from Ray](../docs/coming-from-ray.md#actors).
- A drain waits for an actor, even one that could restart elsewhere.
- `tenure tasks` does not list calls that are at their actors, and `stack` and `replay` do not take a call.
- After each call, an actor checks only for a refusal and for a missed file. The rest of a task's final checks run once, after the constructor.
- The simulation has no generator methods, and no actor that runs several calls at once.
