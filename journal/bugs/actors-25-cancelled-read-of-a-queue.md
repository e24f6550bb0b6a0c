# actors-25: A cancelled read took a queue's next item

Found by a tester of actors. `wait_for` had cancelled a `get_async`, and the next item vanished.

**Cause.** The call went on waiting in the actor.

**Fix.** A wait that is interrupted withdraws its call. It then passes that call's result to another, which puts back whatever was taken. The process's later calls wait behind that one, so they see the items in order.
Cancelling the call would have lost an item that had just been taken.

**Cost.** An item that is put back can take a queue past its `maxsize`.

**Tests.** `test_a_queue_loses_no_item_to_a_read_that_was_cancelled`, `test_a_queue_gets_back_an_item_that_a_cancelled_read_has_taken`.
