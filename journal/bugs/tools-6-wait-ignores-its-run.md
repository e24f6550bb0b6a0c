# tools-6: `tenure wait` ignores `--run` while any node remembers the id or the name (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "wrong answer" (model-labelled).

**What it takes.** Plain use: two scripts are called `main.py`, or a finished run is moved.

**How it showed.** `tenure wait main.py --run A` exits with 0 for the job in run B, though that in A failed. After a move, `tenure wait ID --run NEW` reads the old address and gives no answer. By the code it exits with 1 after 5 minutes.

**The promise.** `docs/overnight.md`: "It exits with the job's status".

**The cause**, from reading the code. `Commands._find` in `_submit/command.py` prefers the agents' memory to `run`, and an agent never forgets a job.

**A way round it.** Wait by id. Restart the nodes after moving a run.

**A proposed fix.** With `--run`, consider only the submissions at that address.

**The test.** Run `pytest --runxfail tests/operations/test_submissions_under_maintenance.py -k "name_in_one_run or where_it_has_been_moved"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
