# Sites

**The problem.** The runtime took every two machines to be equally far apart. With three data centres, a small job was spread over all of them,
a popular input crossed between them many times, and a value and its replica could be lost together.

## What was built

| Matter | Choice | Not chosen |
|---|---|---|
| A driver's site | `TENURE_SITE`, or that of the node with the nearest address | A required option. A wrong guess costs only time. |
| Where a job grows | One partition, which grows each job in its home site first | A partition for each site. Shares would then be fair only within a site. |
| A job's spare room | It counts only in the home site, and gives way to a job that would otherwise leave | With it counted everywhere, a job that needs 60% of its site would spill. |
| Popular inputs | One more level in the trees, and hubs within each site. An owner also names a copy in the reader's site. | The tree alone. It is forgotten after 2 s, and a later reader could cross again. |
| Windows | The shortest of three echoes, for nodes in a named site | A constant for all distant nodes. A fleet with no sites sends no echo. |
| Moving a task from its data | A byte between sites counts 64 times | The figure is a rough guess, and its gain was not measured by itself. |

## Measured, on real processes

`acceptance/three_sites.py` runs the main job on three nodes of one CPU, 80 ms apart. Each figure is one run, on a shared machine.

| Scenarios | No delay | 80 ms, with `--site` | 80 ms, without |
|---|---|---|---|
| 200, with packets of 60,000 bytes | 26.6 s | 30.8 s | 30.8 s |
| 400 | 27.6 s | 38.7 s and 39.1 s | not run |
| 400 again, a minute later | 44.3 s | 41.3 s | not run |

**The target of 10% has not been shown.** The pairs range from 7% faster to 42% slower, since other work shared the cores, so it needs a quiet machine.
A job that fills all three sites gained nothing from `--site` in the one comparison.
A trace of a shorter job showed CPUs idle for about 3 s in all, at its start and end. A distant worker's first task takes 1.15 s against 0.3, probably because it asks its driver for code one
question at a time. The desks and the last step each lose about a second to new connections and TCP's slow start. Longer jobs were not measured.

The kernel had no `netem`, so a process carries the packets between TUN devices. With packets of 60,000 bytes, a first transfer of 32 MiB took 4.9 s. With 9,000 it took 1.1 s.

## Tests

`tests/scheduling/test_three_sites.py` is new. The simulator's random plans have no sites.

One of its fault tests was changed after it had failed in CI. `test_a_costly_result_has_its_second_copy_in_another_site` took a store's bytes for a finished copy, though
they include a download that is under way. So it could kill the source too early. It now first runs a reader on each node that has those bytes. Its assertions are the same.
