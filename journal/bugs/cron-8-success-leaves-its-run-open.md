# cron-8: A success leaves its run open if a library has handled an error

A tester of the operator's tools found it at 0da81b0d. Its kind is "wrong answer" (model-labelled). It is a regression: the test passes on 0.2.0.

**What it takes.** A submitted script exits with 0 after something has set `sys.last_value`, as `pytest.main` does for an expected failure and `code`
for any error.

**How it showed.** Its run stays open, so the next job at that address gets its saved values. Tuesday's job used Monday's curve, and succeeded.

**The promise.** `docs/overnight.md`: exit status 0 under `tenure submit` closes a run, and the next launch at that address starts afresh.

**The cause**, from reading the code. `_leave_alone_after_an_error` in `_api/job_notes.py`, which came with the fix of outcome-6, takes
`sys.last_value` for proof that the process has failed. It does so in the script's own process too.

**A way round it.** Call `tenure.finish_run()`.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k success_that_handled_an_error`.

**The fix.** The process's real exit status decides, from a handler of the C library's. A success is not launched again for an error that it has handled, either.
