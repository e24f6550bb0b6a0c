# aftermath-4: `metadata.json` is dropped beside the draft of `data.csv`

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** The file was not published.

**Cause.** Any name that contained the draft's stem counted as named after it.

**Fix.** The name must begin with the stem as a whole word.

**Test.** `tests/attempts/test_files_that_workers_tidy.py`.
