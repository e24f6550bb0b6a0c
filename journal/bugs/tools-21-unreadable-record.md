# tools-21: One record that cannot be read hides the whole history (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "other promise" (model-labelled).

**What it takes.** One record is closed to the head's user, as after a restore by root. An earlier tester had this as a lead.

**How it showed.** `tenure jobs --past` lists no saved job. It does name the file.

**The promise.** `docs/history.md`: a damaged file "is named and left out".

**The cause**, from reading the code. `_read_text` in `_storage/__main__.py` catches only `FileNotFoundError`, so the whole request fails.

**A way round it.** Mend the file that is named.

**A proposed fix.** Return an error for each file, and put it among the troubles.

**The test.** Run `pytest --runxfail tests/operations/test_records_of_endings.py -k "may_not_read"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
