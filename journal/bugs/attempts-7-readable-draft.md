# attempts-7: every user can read the draft of a private file

**Found by** a tester of attempts and workers.

**How it showed.** The draft of a file of mode 600 had mode 644 while it was written.

**Cause.** The mode was narrowed only after the block.

**Fix.** The draft is in a folder of mode 0700. See [attempts-4](attempts-4-draft-is-counted.md).

**Test.** `test_others_cannot_read_the_draft_of_a_private_file`.
