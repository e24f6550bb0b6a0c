# H3: a `get` of 400,000 small results did not end

## How it showed

200,000 results of 1 KiB were read in 5 s, and 400,000 not in two minutes. A driver is meant to own 2 million.

## Cause

A read started all its downloads at once, and every tick looked at every running download. Once that took longer than a tick, the
loop did little else. The read itself was also opened in one step, however long it was.

## Fix

- At most 2,048 small downloads run from each of 8 sources, and the rest wait their turn (`store/sources.rs`). That bounds a tick,
  whoever wants the copies: one read, many reads, or a task's inputs.
- A read takes 8,192 steps in a turn of the loop, and has at most 32,768 results on their way (`reads.rs`). It still looks at every result
  and asks every owner without waiting for downloads, so an error at the end of the list is reported early. A timeout takes
  effect once every result has been looked at, so `wait(timeout=0)` still sees all that are ready.
- The results of so long a `wait` go to the disk once memory is full. The first version of this fix let them evict each other, and a `wait`
  that was repeated with a short timeout then never had them all.
- A worker sends its holds, releases and unpins in lists of 4,096. Two million in one request kept its node from answering for seconds.

## At full size

One read of results of 1,040 bytes that were all on another node, over loopback. Each row is one run on four cores of a busy machine (a load
of 30 to 60 on 32 cores), built without link-time optimisation. Meanwhile another driver read a value from the reading node every 20 ms,
and its longest wait is given if that was over 0.3 s. Peak memory is that of the process with the node. For a driver it includes the values, and
the store once for each mapping.

| Results | Read | Reader's store | Seconds | Peak memory | Longest silence |
|---|---|---|---|---|---|
| 500,000 | `get` in the driver | 256 MiB | 4.6 | 1.5 GiB | |
| 2,000,000 | `get` in the driver | 256 MiB | 23.1 | 4.3 GiB | 0.34 s |
| 2,000,000 | `get` in the driver | 4 GiB | 15.3 | 7.4 GiB | 0.43 s |
| 2,000,000 | `wait` in the driver | 256 MiB | 14.9 | 1.7 GiB | |
| 500,000 | `get` in a task | 256 MiB | 5.2 | 0.8 GiB | |
| 2,000,000 | `get` in a task | 256 MiB | 25.4 | 2.1 GiB | 0.63 s |
| 2,000,000 | the same, from the source's disk | 256 MiB | 26.9 | 2.2 GiB | 0.65 s |
| 2,000,000 | `wait` in a task | 256 MiB | 17.7 | 1.8 GiB | |

No node was declared dead, and nothing was rebuilt. The longest silence comes as the answer is made. At a load of 100 an earlier build took
92 s in a task, and that silence was 2 s, which is enough for suspicion but not for a verdict.

## Tests

`half_a_million_small_results` in `tests/bugs/test_store.py`, and `long_reads_exceed_the_store` and `repeated_with_a_timeout` in `tests/bugs/test_full_stores.py`.
None was replaced.

## Cost

Reasoned, not measured. No message changed.

- A read that times out leaves at most 32,768 downloads running, where it left all. Each further try gets that much further.
- A task that reads over 8,192 results counts as blocked meanwhile, even if all are at hand.
- The answer to a `get` is still made in one step, which takes time in proportion to its length.
