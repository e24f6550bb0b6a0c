# nightshift-4: A loaded set has another order

A tester of the operator's tools found it at 0b8efb89. Its kind is "wrong answer" (model-labelled). It is no regression.

**How it showed.** Tasks took every fourth member of a checkpointed set. After a restart, 988 of 4,800 trades were priced twice, and as many not at all.

**The cause.** Saving and loading each build the set again, which moves members whose hashes collide.

**The fix.** A value is not saved if building one of its sets again changes the order. That covers numbers, tuples, and strings under a fixed hash
seed. The order of any other set already differs between workers. The cost is that such a name is computed in every launch, with a warning, even if
nothing depends on the order. A set of four numbers can be enough.

**The test.** Run `pytest tests/resuming -k shards_of_a_loaded_set`.
