# leads-16: a plain cancel kills an attempt that has a backup

**Found by** a tester of known bugs and leads.

**How it showed.** The attempt did not finish its handler of `KeyboardInterrupt`, and left half a file.

**Cause.** That of [leads-2](leads-2-writer-killed-for-the-winner.md): a backup counted as a confined attempt that waits.

**Fix.** Only the backup is given up.

**Test.** `test_a_plain_cancel_does_not_kill_an_attempt_that_has_a_backup`.
