# handover-9: A script that had written many files lost its last names

A tester of the fixes to saved runs and submitted jobs found it at 5c1b9575. It is a regression, from the fix of [known-11](known-11-a-scripts-last-files.md). Its kind is "lost data" (model-labelled).

**How it showed.** A script wrote 10,000 small files, made five names, and failed. None was saved.

**The cause.** The names waited for the files, and a driver that is leaving gave up after 15 s.

**The fix.** It waits for as long as its supervisor goes on saving files. Names still lag behind a long upload. The test takes minutes on a busy disk, so CI leaves it out.

**The test.** Run `pytest tests -k has_written_many_files`.
