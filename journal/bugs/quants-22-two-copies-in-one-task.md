# quants-22: Two copies of a generator repeated within one task or actor

A tester of clients and connectors found it at e592424b. Its kind is "wrong answer" (model-labelled).

**How it showed.** Two `put` values whose methods draw from the script's generator gave one task the same number. So did each call of an actor.

**The cause.** The driver let one task draw from any number of copies.

**The fix.** A second copy with the same origin and state counts as another task's, and raises.

**The test.** Run `pytest tests -k one_process_does_not_repeat_its_own_draws`.
