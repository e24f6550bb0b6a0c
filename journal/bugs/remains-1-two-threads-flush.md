# remains-1: a threaded actor's lines are torn

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** 246 of 600,000 lines were out of order, though the actor wrote under its own lock.

**Cause.** Two threads flushed one text file as their calls ended. One had taken its pending bytes and waited, and a writer overtook it.

**Fix.** One thread flushes at a time.

**Test.** The tester's case with this id.
