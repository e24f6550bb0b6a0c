# quants-10: A table of seed sequences was read after each task

A tester of clients and connectors found it at e592424b. It is a regression. Its kind is "other promise" (model-labelled).

**How it showed.** With 3,000 spawned seeds in a global, the tester's job took 29 s, and 1.5 s in 0.2.0.

**The cause.** Each sequence was pickled and hashed after each task.

**The fix.** Only their counts of children are compared, in one pass of native code.

**The test.** Run `pytest tests -k a_table_of_seeds_is_not_read`.
