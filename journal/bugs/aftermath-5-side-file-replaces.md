# aftermath-5: a row appended beside a draft replaces the whole file

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** An index kept only its new row.

**Cause.** The row went to a new file in the draft's folder, which then replaced the old one.

**Fix.** That raises `FileExistsError`. Such a program must use the file's own path.

**Test.** `tests/attempts/test_files_that_workers_tidy.py`.
