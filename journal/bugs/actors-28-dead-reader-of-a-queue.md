# actors-28: A dead reader took a queue's next item

Found while looking for more of the kind of [actors-25](actors-25-cancelled-read-of-a-queue.md). A task was killed while it waited in `get`, and the next item vanished.

**Cause.** Its call went on waiting in the actor.

**Fix.** A call that has waited takes nothing, and its reader asks again. One reader is told for each item, and another after a second if that one does not come. A reader that dies just as it takes an item still takes it along.

**Cost.** A `get` that has to wait makes one more call, and a new reader may overtake it.

**Tests.** `test_a_queue_loses_no_item_to_a_reader_that_was_killed`, `test_readers_that_wait_together_get_each_item_once`.
