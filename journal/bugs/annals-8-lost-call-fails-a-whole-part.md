# annals-8: Lost call fails a whole part

A tester of the core under faults found it. Its kind is "error in a sound program" (model-labelled).

**How it showed.** One item of a batch raises because its call was lost with an actor's node. All the other items of its part then fail for good too.

**The cause, from reading.** `_run` in `_batches/running.py` lets a fault's error leave the part, and such a task is not run again. The page on batches names only a crash and `StateError` as failing a whole part. 0.2.0 fails too.

**A proposed fix.** Record the item's failure, and hand the remaining items to other workers, as after a read that has timed out.

**The test.** `pytest --runxfail tests -k an_item_whose_call_is_lost_fails_alone`.
