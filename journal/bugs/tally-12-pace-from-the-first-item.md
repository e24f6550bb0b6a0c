# tally-12: A generator's rebuild is paced by the size of its first item

A tester of the core found it. Its kind is "other promise" (model-labelled). The release has it too.

**How it showed.** One ordinary fault: a node dies. A generator with `backpressure=2` had yielded a short header, and then 100 blocks of 4 MiB.
Its rebuild spills 344 MiB from a store of 64 MiB, as before the fix of record-8. With no header it spills nothing. The reverse is a regression: after a first item of 20 MiB, the results of 1,500 small ones took 27 s to rebuild, and 2 s in the release.

**The promise.** The brief: "the rebuild must not outrun memory".

**The cause.** `next` in `owner/streams/pace.rs` divides its 16 MiB by the size of the first item, which `add` in `items.rs` has recorded. Its limit also moves only at ticks.

**The fix.** The rebuild's lead follows the sizes of its latest items, and is never more items than it has made so far.
A reader that was 1.2 s late also ended the pacing for good, which a busy machine can cause. It now has 10 s, so a reader that needs what the generator holds waits that long.

**The test.** See `test_a_generators_rebuild_fits_its_store_whatever_its_first_item` in `tests/rebuilds/test_pace_of_generators.py`.
