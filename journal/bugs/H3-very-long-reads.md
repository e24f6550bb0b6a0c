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

## Tests

`half_a_million_small_results` in `tests/bugs/test_store.py`, and `long_reads_exceed_the_store` and `repeated_with_a_timeout` in `tests/bugs/test_full_stores.py`.
None was replaced.

## Cost

Reasoned, not measured. No message changed.

- A read that times out leaves at most 32,768 downloads running, where it left all. Each further try gets that much further.
- A task that reads over 8,192 results counts as blocked meanwhile, even if all are at hand.
- The answer to a `get` is still made in one step, which takes time in proportion to its length.
