# cron-28: A driver that is killed while it is paused can still close its run

A tester of the operator's tools found it at 652fb6c0. Its kind is "lost data" (model-labelled). 0.2.0 has it too. It is what the fix of tools-3 left.

**What it takes.** `tenure kill` succeeds on a paused driver, which calls `finish_run()` as soon as it goes on.

**How it showed.** Its checkpoints are deleted and it exits with 0, while the history says `killed`. A submitted script on its last launch did the
same, after `tenure wait` had given 137.

**The promise.** `docs/overnight.md`: after a kill, "Its run stays open, whatever its status".

**The cause**, from reading the code. `Launch.finish` in `_resume/launch.py` looks only at what the driver has heard so far.

It is a race, which the driver won in most tries.

**The fix.** `finish_run` asks the head whether it has killed the job. That costs one request, or up to 5 s if no head answers. The run is then closed all the same, since a job must be able to end without a head.

**Why the rest is left.** Only the head has the record of the kill. A driver that wakes and finds no head sees the same whether or not it was killed. If it waited or raised, so would every sound job that is paused while there is no head. If it left the run open, the next job would get its values. The script has also done all its work by then, so the checkpoints that go are those of a finished computation. Closing the run but keeping its values until a head has answered was not tried, nor was recording the kill in the run.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k killed_while_it_is_paused`. Its case with no head is marked as a race: on a machine with five times more work than cores, the driver once exited with 1 and kept its run.

**Since then.** With no head the run is now closed with its values kept, and `tenure runs --reopen` resumes it. See [calling functions again](../calling-functions-again.md).
