# tools-18: The history loses most lines when over 16 jobs print on one node (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "lost data" (model-labelled).

**What it takes.** Plain use: 18 jobs each print 20 short lines on one node, over about 2 s.

**How it showed.** The history had 39 of the 360 lines, and once the node had gone `lost_bytes` was 0. With 16 jobs it has all.

**The promise.** `docs/history.md`: the head records "every job and what its tasks printed". The bound of 16 jobs is stated only for a node's own logs.

**The cause**, from reading the code. `Shelf::append` in `crates/node/src/logs.rs` drops the whole log of the job that has been quiet for longest, saved or not, so jobs that take turns evict each other. `Survey::new_lines` discards the count of lost bytes, as in operator-6.

**A way round it.** Keep the driver's own output.

**A proposed fix.** Bound a node's logs by bytes, evict ended jobs first, and save the count of what was lost.

**The test.** Run `pytest --runxfail tests/operations/test_records_of_endings.py -k "jobs_that_share_a_node"`.

**Since then.** Its test passes since 84d9fb62, which was written for other bugs.
