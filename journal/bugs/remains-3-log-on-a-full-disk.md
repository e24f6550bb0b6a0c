# remains-3: a log on a full disk fails every later task

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** Calls that wrote nothing failed too.

**Cause.** The unwritten bytes stay in the buffer, so each flush raised.

**Fix.** A handler's file is left to `logging`. Any other failure is raised once, and the worker takes no more tasks.

**Test.** The tester's cases with this id.
