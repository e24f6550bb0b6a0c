# tools-5: A submitted script with a relative address never resumes (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "lost data" (model-labelled).

**What it takes.** One death of a submitted driver whose script has `init(resume="runs/2027-01-01")`, as the manual's first example does.

**How it showed.** The next launch computes every name again.

**The promise.** `docs/overnight.md`: a script that is launched again "skips what was saved".

**The cause**, from reading the code. `absolute` in `_storage/__init__.py` resolves the address inside the launch's copy of the folder, which `Supervisor.abandon` removes.

**A way round it.** Use `resume=True`, or an absolute address.

**A proposed fix.** Have `init` refuse an address inside a launch's scratch folder, or resolve it against the submitter's folder.

**The test.** Run `pytest --runxfail tests/resuming/test_folders_of_submissions.py -k "at_the_address_that_it_names"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
