# annals-9: Consumer of a paused driver

A tester of the core under faults found it. Its kind is "lost data" (model-labelled).

**How it showed.** A driver is paused for 12 s while a task that has used an actor reads one of its handles. The task silently runs again, even with `max_retries=0`. A queue's consumer loses the items that it had taken, and returns a short total.

**The cause, from reading.** `doubt` and `void` in `runner/doubts.rs` discard an attempt after 8 s of its driver's silence, whether or not it `has_used_actors`. Only an actor's reads wait for their driver. The actors' page gives a lost node as the cause of repeated calls, and a pause of 15 s is promised to cost only time. 0.2.0 is wrong too.

**A proposed fix.** Let the reads of an attempt that has used an actor wait, as an actor's do.

**The test.** `pytest --runxfail tests -k keeps_its_items_through_a_pause_of_its_driver`.
