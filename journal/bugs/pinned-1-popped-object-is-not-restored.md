# pinned-1: A skipped call's change to an object that it took from a queue is lost

A tester of packages and saved runs found it at 28793943. Its kind is "wrong answer" (model-labelled). It is no regression: 0.2.0 fails too.

**What it takes.** A checkpoint's function pops a trade from a queue and changes it, another list has that trade too, and the job is resumed.

**How it showed.** The queue is restored and the trade is not, so a later total was 10 in place of 60.

**The promise.** `docs/overnight.md`: "A skipped call leaves your variables as the real one did."

**The cause**, from reading the code. `_changed_objects` in `_resume/changes.py` looks only at objects that the function can still reach after the
call, and so does the check of the restoration.

**The fix.** A call that has changed an object which it can no longer reach is made again, at the cost of its tasks.

**The test.** Run `pytest tests/resuming/test_restorations_against_unbroken_runs.py -k popped_trade`.
