# remains-12: a dead node's draft stays when another task publishes the file

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** A sum was 10 for 5.

**Cause.** Within one job, only the drafts of the same task were removed.

**Fix.** Any draft of the file whose lock is free is removed.

**Test.** The tester's case with this id.
