# tools-10: A kill by the submission's name never reaches the head (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "wrong answer" (model-labelled).

**What it takes.** Plain use: `tenure submit --name nightly` of a script that has `init(name="rates")`, and then `tenure kill nightly`.

**How it showed.** The history says `lost`, and not who killed it. By the code, the driver also gets no `JobKilledError`, and its tasks' daemons are left.

**The promise.** `docs/history.md`: `killed`, and "The record says who did it".

**The cause**, from reading the code. `run` in `crates/cli/src/kill.rs` finds no driver of that name, and tells only the agents.

**A way round it.** Kill by id.

**A proposed fix.** Resolve the name to the submission's id first, and kill its drivers through the head.

**The test.** Run `pytest --runxfail tests/operations/test_submissions_under_maintenance.py -k "name_of_its_submission"`.

**Since then.** Its test passes since 9fc8d58d, which was written for other bugs.
