# outcome-8: `tenure wait NAME --run LINK` finds no job

A tester of the fixes to submitted jobs and storage found it at 496f4405. Its kind is "other promise" (model-labelled). It is a regression: the test
passes on 0.2.0, which ignored `--run` there.

**What it takes.** `--run` leads to the job's run by another path than `submit` was given, such as a link `latest`.

**How it showed.** `wait` exits with 1 for a job that succeeds: "no node knows of a submitted job".

**The promise.** `docs/overnight.md`: `wait` exits with the job's status.

**The cause**, from reading the code. `Commands._find_now` in `_submit/command.py` compares the two addresses as text.

**The fix.** Real paths are compared.

**The test.** Run `pytest tests/operations/test_aftermath_of_jobs.py -k another_path`.
