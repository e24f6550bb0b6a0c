# leads-12: An actor's answer was lost to a store that was full for a while

Found by a tester who followed up earlier leads. The method had taken an item from its state, and the call failed for good after 3 s.

**Cause.** A task runs again when there is no room. A call cannot, and gave up at the first refusal.

**Fix.** The value waits for room wherever it needs some: an answer or a method's item on the host, an input on the host, and an answer or any item on the caller's node. `StoreFull::patience` gives each about as long as a task's tries last.

**Cost.** An answer of 1 KiB or more now always asks for its room first, which is a round trip to the actor's node. While an answer waits, so does an async actor's loop.

**Tests.** `test_an_actors_answer_waits_for_room`.
