# tools-23: A submission with many arguments blames a sound node (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "other promise" (model-labelled).

**What it takes.** Plain use: 7,000 arguments of 8 characters each.

**How it showed.** `tenure submit` fails with "node ... does not answer".

**The promise.** `docs/api.md` has errors say what failed and why, and no limit on arguments is stated.

**The cause**, from reading the code. `Commands._store` in `_submit/command.py` sends the arguments in one request, which exceeds the largest inquiry.

**A way round it.** Put the list in a file.

**A proposed fix.** Send the job's fields in pieces, as the folder is, or refuse them with the reason.

**The test.** Run `pytest --runxfail tests/resuming/test_folders_of_submissions.py -k "many_arguments"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
