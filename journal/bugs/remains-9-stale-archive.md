# remains-9: a failed try's archive is closed over the retry's

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** A tar file had 3 of its 10 members.

**Cause.** That of [remains-2](remains-2-worker-closes-an-archive.md).

**Fix.** The same.

**Test.** The tester's case with this id.
