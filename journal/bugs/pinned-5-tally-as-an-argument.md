# pinned-5: A checkpoint is given a total that lacks the skipped calls

A tester of packages and saved runs found it at 28793943. Its kind is "wrong answer" (model-labelled). It is no regression: 0.2.0 fails too.

**What it takes.** Checkpoints' functions do `count += 1` or `priced.append(name)`, a later checkpoint has `count` or `sorted(priced)` as its
argument, and the job is resumed.

**How it showed.** That checkpoint gets, and saves, only what this launch added: 2 in place of 4.

**The promise.** `docs/overnight.md`: "If another checkpoint reads that, those calls are not skipped."

**The cause**, from reading the code. `_is_read` in `_resume/tallies.py` sees only the list itself, or a number's variable by its name. If the later
name was saved, the next launch is refused for its argument instead.

**The fix.** An entry now has what its call added, and a launch that skips the call adds that too. The variable is still no input, so names may come
in any order. A set is an ordinary variable, since it does not show that a call added a member which it already had. A float that starts from another
value gets the saved difference, so it has the first launch's rounding.

The example of 0.2.0 counts its skipped calls with such a list. So `progress.py` finds the variables that the script only prints, and those are left
alone. Any use that it does not recognise has the variable restored.

**The cost.** A call whose addition has no pickle, such as a handle other than its own result, is made again in each launch. The first launch warns of
that.

**The test.** Run `pytest tests/resuming/test_tallies.py`.
