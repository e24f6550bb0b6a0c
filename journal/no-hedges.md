# No task runs again because its result is slow to fetch

A hedge rebuilt a finished task's result on another node when a download had taken 3.5 s. Nothing had failed, so promise 5 did not allow its side effects to repeat.
Hedges were [confined](confined-attempts.md) for that reason, but their children were not (known-18). [One attempt](bugs/known-18-rows-of-a-hedge.md) to stop those made the hedge run without end.

Hedges are now deleted. A source that has been stuck for 20 s counts as a failed node, as it did before. [That part is a limit](limits-of-the-core.md#a-stuck-source).
Another design would end a hedge for good once it submits a task. It keeps the speed, and was not built.

## Cost

This is a loss of speed. The simulator ran 12 rounds of 40 tasks on 5 nodes, which take 6 s with no fault. One node's link was slowed.

| Slowed by | Each task reads one neighbour | Each reads two |
|---|---|---|
| 300 | 7.8 s | 9.7 s |
| 2,000 | 22.5 s | 24.9 s |
| 10,000 | 22.5 s | 25.0 s |
| 10,000, with hedges | under 6.5 s | under 9.5 s |

Once the source counted as stuck, 13 to 96 tasks ran again, unconfined. So on such a link more side effects may repeat than with hedges, though only after a fault that the contract names.

At first a reader with no other source took 43 to 63 s, since each download waited its own 20 s. An owner now remembers a stuck source, and that case takes under 25 s.

## Tests that changed

All are in the simulator's `cases/laggards.rs`. **The first three are looser than before.** They pinned the speed of hedges, which has been given up.

| Test | Change |
|---|---|
| `a_very_slow_link_…`, `by_default_a_slow_link_…` and `a_reader_with_no_other_source_…` | Each limit is 20 s longer. The cases of a slow CPU keep theirs. |
| `…comes_out_differently…` | The link is slowed 10,000 times, not 2,000, so that it is stuck and a rebuild still happens. |
| `a_value_that_is_only_slow_to_fetch_…` | It required confined hedges. It now requires no rebuild in 18 s of slowness. |
| `a_task_that_writes_is_ended_…` | With a slow link it now requires that every task runs once. |
| `a_value_whose_download_is_stuck_…` | It was expected to panic on the rebuild. It now requires the rebuild, as the limit says. |
