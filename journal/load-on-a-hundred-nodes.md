# A load on 100 nodes, with small disks and slow links

A tester's load and its checker ran on two new seeds. Each run had 100 nodes in 25 network namespaces on one busy machine, a disk of 96 MiB for each node, and 100 Mbit/s into each driver. Faults struck for 90 s.

| Theme | Seed | Build | Tasks submitted | Reads | Faults | Drains that succeeded | Errors | Rules broken |
|---|---|---|---|---|---|---|---|---|
| `own`, with 25 s between losses | 71093 | e592424b | 21,903 | 6,134 | 13 | 10 of 10 | 0 | 0 |
| `mix` | 71094 | See below | 31,045 | 8,919 | 28 | 10 of 10 | 220 | 0 |

Every error in `mix` was an `OwnerLostError` for which the checker found a cause. That theme kills owners. The longest read took 11.7 s.

The second build had the new fixes for [known-4](bugs/known-4-put-with-no-mirror.md), [known-5](bugs/known-5-names-behind-a-cut.md), R185 and known-50. It also had [K50's patch](bugs/K50-repeat-after-a-stall.md#a-second-fix-that-was-not-kept), which was later taken out.
