# oncall-16: A node's own disk was taken for the submitter's

A tester of the operator's tools found it at e592424b. It is a regression. Its kind is "wrong answer" (model-labelled).

**How it showed.** Each machine had a disk at `/data`, and a submitted script read the node's stale file through a link.

**The cause.** An equal inode counted as proof, and the roots of all file systems of one type have the same.

**The fix.** The volume must be the same too, as for shared code. A mount point does not count as a part of the folder above it.

**The test.** Run `pytest tests -k nodes_own_disk`.
