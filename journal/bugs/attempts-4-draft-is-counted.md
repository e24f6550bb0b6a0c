# attempts-4: a reader counts a killed worker's draft

**Found by** a tester of attempts and workers.

**How it showed.** The draft matched Polars's `*.csv`, and a later task's sum was 10 for 5.

**Cause.** A draft lay beside its file, with the same suffix, and nothing removed it.

**Fix.** A draft has its file's name, in a hidden folder of mode 0700. Some readers search hidden folders too, so lost drafts are removed:

- A worker records its unfinished drafts. Its node or fork server removes them before its exit is reported.
- Whoever publishes a file removes the drafts of it that other attempts of the same task have left, and any others whose locks are free.
- A confined attempt that finds another attempt's draft is ended. Removing that could make the first attempt raise, and leaving it would let a reader count it.

Files that a writer makes beside its draft are published with it, unless [they are named after it](remains-4-scratch-file-is-published.md). Raising was proposed, but would have broken programs that write to `draft.parent`.

**Cost.** Each output makes and removes two folders and a lock file. A task whose node goes silent after it has begun its draft waits for the lease.

**What is left.** A reader that searches hidden folders still sees a draft while it is being written, as by a rebuild. No fix exists for every reader. A rename needs a named file on the same file system, and a search from that system's root finds any such file. Its name cannot hide it, since writers choose their formats by the suffix. A file with no name (`O_TMPFILE`) is not to be had on NFS. A draft on the node's own disk could be copied under a neutral name, but an output that fits today might not fit there.

**Test.** `tests/attempts/test_drafts.py`.

**A second reading** agreed, and considered one more way: a draft outside the folder that is a link to a file with no suffix. Writers that create with `"x"` fail on such a link, and a search for `**/*` still finds the file.
