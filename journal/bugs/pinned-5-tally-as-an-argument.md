# pinned-5: A checkpoint is given a total that lacks the skipped calls (open)

A tester of packages and saved runs found it at 28793943. Its kind is "wrong answer" (model-labelled). It is no regression: 0.2.0 fails too.

**What it takes.** Checkpoints' functions do `count += 1` or `priced.append(name)`, a later checkpoint has `count` or `sorted(priced)` as its
argument, and the job is resumed.

**How it showed.** That checkpoint gets, and saves, only what this launch added: 2 in place of 4.

**The promise.** `docs/overnight.md`: "If another checkpoint reads that, those calls are not skipped."

**The cause**, from reading the code. `_is_read` in `_resume/tallies.py` sees only the list itself, or a number's variable by its name. If the later
name was saved, the next launch is refused for its argument instead.

**A way round it.** Mention the variable in a lambda, and do not pass it to `checkpoint`.

**A proposed fix.** Restore tallies like any other change. Failing that, count as read each tally that the caller of `checkpoint` mentions in its
arguments.

**The test.** Run `pytest --runxfail tests/resuming/test_restorations_against_unbroken_runs.py -k a_total_that_lacks_the_skipped_calls`.
